#!/bin/bash
# Each call runs the next line of plan.txt.
here=$(dirname $0); n=$(( $(cat /tmp/plan-line 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/plan-line
one() { $here/one.sh "$@"; }
prof() { python3 $here/prof.py "$@"; }
warm() { python3 -c "
import os
for _ in range(16):
  if os.fork() == 0: b = bytes([1]) * (2 << 30); import time; time.sleep(6); os._exit(0)
for _ in range(16): os.wait()"; }
line=$(sed -n ${n}p $here/plan.txt); eval "$line"

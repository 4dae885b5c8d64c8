#!/bin/bash
# Each call runs the next line of plan.txt.
here=$(dirname $0); n=$(( $(cat /tmp/plan-line 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/plan-line
one() { $here/one.sh "$@"; }
prof() { python3 $here/prof.py "$@"; }
line=$(sed -n ${n}p $here/plan.txt); eval "$line"

#!/bin/bash
# turn.sh CMD1 CMD2 ...: each call runs the next of the commands.
n=$(( $(cat /tmp/turn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/turn; cd $(dirname $0); eval "${!n}"; exit 0

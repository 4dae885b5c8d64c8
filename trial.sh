#!/bin/bash
export PATH=$PATH:/usr/sbin:/sbin; [ $(basename $PWD) = start ] && exit 0; cd ..; C=$PWD/candidate; mkdir -p /tmp/o/so; cd /tmp/o; k=$RANDOM
s() { n=$1; cpus=$2; v=$3; shift 3; a=; mkdir -p d$n; for x in $v; do ln -f $C/target/shootout/lineside.so d$n/$x.so || cp $C/target/shootout/lineside.so d$n/$x.so; a="$a --adapter d$n/$x.so"; done
  timeout 70 $C/bench/shootout/run latency --cpus $cpus --offloads card --light --runs 1 --seconds 3 --drain 1 --build-dir /tmp/so$n --json $n-$k.s $a "$@" >/dev/null 2>>$n.err; }
s c0 0-4 new --desks 1 --layout 0/1/2/3/4 --rate 1500000,2000000 --conditions 0 --seconds 11 &
s c1 5-9 new --desks 1 --topics 2000 --per-desk 2000 --layout 0/1/2/3/4 --rate 1000000,1250000 --conditions 1 --seconds 11 &
s c2 12-19 new --desks 1 --publishers 2 --topics 2000 --per-desk 2000 --layout 0,1/2,3/4,5/6/7 --rate 1500000,2000000 --conditions 1 --seconds 11 &
timeout 70 taskset -c 20-25 $C/bench/interfaces/run --no-build --seconds 2 --sizes 240 --keys no --offloads card --interfaces rust record command --rates 200000 1000000 1500000 >> x.i 2>>i.err &
(timeout 70 taskset -c 26-31 $C/bench/interfaces/run --no-build --seconds 2 --sizes 240 --keys no --offloads card --interfaces c python java state members --rates 500000 >> y.i 2>>i.err
 timeout 45 taskset -c 26-31 $C/target/release/lineside-lab run $C/workloads/two-lans/desk-a-fails.toml --pin-desks > lab 2>&1) &
wait; python3 $C/trial.py; grep -E '^all |^cores:|BROKEN|broken' lab | tr -s ' ' | cut -c1-90; tail -1 lab | cut -c1-100; cat *.err | grep -v '^warning' | tail -c 150

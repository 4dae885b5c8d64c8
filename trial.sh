#!/bin/bash
export PATH=$PATH:/usr/sbin:/sbin; here=$(basename $PWD); cd ..; C=$PWD/candidate; S=$PWD/start; rm -rf /tmp/o; mkdir /tmp/o; cd /tmp/o
s() { n=$1; cpus=$2; v=$3; shift 3; a=; for x in $v; do [ $x = old ] && d=$S || d=$C; cp $d/target/shootout/lineside.so /tmp/o/$x.$n; mkdir -p $n; mv $x.$n $n/$x.so; a="$a --adapter $n/$x.so"; done
  timeout 80 $C/bench/shootout/run latency --cpus $cpus --offloads card --light --runs 1 --seconds 3 --drain 1 --build-dir /tmp/so$n --json $n.s $a "$@" >/dev/null 2>$n.err; }
i() { n=$1; cpus=$2; d=$3; shift 3; timeout 70 taskset -c $cpus $d/bench/interfaces/run --no-build --seconds 2 "$@" >>$n.i 2>>$n.err; }
if [ $here = candidate ]; then
  one="--desks 1 --layout 0/1/2/3/4"
  s a 0-4 "old new G F S R K" $one --rate 1000000 --conditions 0 &
  s b 5-9 "new U M P H N GFSRKUMPH" $one --rate 1000000 --conditions 0 &
  s c 10-18 "old new" --desks 1 --publishers 2 --topics 2000 --per-desk 2000 --layout 0,1/2,3/4,5/6/7 --rate 2000000,2500000,3000000 --conditions 1 &
  s d 19-23 "old new N" $one --rate 400000 --conditions 0,1 &
  s e 24-31 "new T" --desks 4 --per-desk 15 --rate 600000 --conditions 0 --tune COUNTERS=/tmp/o/c &
  wait; python3 $C/trial.py s; cat *.err | grep -v '^warning' | tail -c 200
else
  k=0; for d in $S $C; do n=$([ $k = 0 ] && echo old || echo new)
    (i $n-a $k-$((k+5)) $d --sizes 240 --keys no; i $n-a $k-$((k+5)) $d --sizes 240 --keys yes --interfaces rust;  i $n-a $k-$((k+5)) $d --sizes 240 --keys no --interfaces rust --offloads card --rates 800000) &
    (i $n-b $((k+6))-$((k+11)) $d --sizes 65536 --keys no --interfaces rust c python java command record; i $n-b $((k+6))-$((k+11)) $d --sizes 1048576 65536 --interfaces rust --offloads card --rates 100) &
    k=16; done
  (timeout 40 taskset -c 12-15,28-31 $S/target/release/lineside-lab run $C/two.toml --pin-desks > old.l 2>&1; timeout 40 taskset -c 12-15,28-31 $C/target/release/lineside-lab run $C/two.toml --pin-desks > new.l 2>&1) &
  wait; python3 $C/trial.py i; cat *.err | tail -c 300
fi

#!/bin/bash
# one.sh DESK_DIV [SECONDS]: one real run, in few words.
export PATH=$PATH:/usr/sbin:/sbin; here=$(dirname $0); t=$(mktemp -d)
sed "s/^duration_s = 20/duration_s = ${2:-20}/" $here/workloads/peak.toml > $t/w.toml
drops() { awk '{s+=("0x"$2)+0} END {print s}' /proc/net/softnet_stat; }
bin=${BIN:-$here/target/release/lineside-lab}
echo "== div $1 $TRIALS $DEEP $LAB_BARE"
if [ -n "$PERF" ]; then ( for i in $(seq 600); do grep -q 'census begins' $t/err 2>/dev/null && break; sleep 0.2; done; sleep $PERF; perf record -q -a -F 199 -o $t/perf -- sleep ${PERF_FOR:-4} ) >/dev/null 2>&1 & fi
LAB_CENSUS=1 timeout -k 5 130 $bin run $t/w.toml --net multicast --rate-div ${RATE_DIV:-1000} --desk-div $1 --seed $RANDOM > $t/out 2> $t/err
wait
if [ -n "$PERF" ]; then
  perf report -i $t/perf --sort dso --stdio 2>/dev/null | grep '%' | grep -v '^#' | head -4 | tr -s ' ' | tr -d '\n'; echo
  perf report -i $t/perf --sort sym --stdio 2>/dev/null | grep '%' | grep -v '^#' | head -${PERF_LINES:-48} | sed -E 's/ +/ /g; s/%//; s/\[.\] //; s/[a-z_]+:://g; s/ - -.*//' | cut -c1-38 | tr -d '\n'; echo
else
  sed '/END CENSUS/,$d' $t/out | grep . | grep -vE "${HIDE:-^$}"
fi
sed '1,/END CENSUS/d' $t/out > $t/rep; cp $t/rep /tmp/pace-last-report
grep -E "${SHOW:-^ *(all|Violations|FAILED|PASSED|LATE)}" $t/rep | tr -s ' ' | cut -c1-150 | head -8
grep -A8 "^Violations by" $t/rep | tr -s " " | cut -c1-30 | tr "\n" " "
[ -s $t/rep ] || tail -3 $t/err
[ -n "$KEEP" ] && cp $t/perf $KEEP; rm -rf $t

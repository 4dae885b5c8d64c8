#!/bin/bash
# [WRAP=..] [R=1000] one.sh DESK_DIV SECONDS: one real run, in few words.
export PATH=$PATH:/usr/sbin:/sbin LINESIDE_CLOSE_LINGER=100ms; here=$(dirname $0); t=$(mktemp -d)
sed "s/^duration_s = .*/duration_s = $2/" $here/workloads/${W:-peak}.toml > $t/w.toml
steal() { awk '/^cpu /{print $9}' /proc/stat; }; s=$(steal)
[ -n "$P" ] && WRAP="perf record -q ${CPUS:--a} ${G:--g} -F ${HZ:-199} -k mono -m 1024 -o $P --"
LAB_CENSUS=1 timeout -k 5 100 $WRAP ${BIN:-$here/target/release/lineside-lab} run $t/w.toml --net multicast --rate-div ${R:-1000} --desk-div $1 --seed $RANDOM > $t/out 2> $t/err
if [ -n "$BRIEF" ]; then sed -n '/^joiner/p; /^STEADY/,/END CENSUS/p' $t/out | grep -E '^(joiner|STEADY|desk|feed| in| work)' | sed -E 's/ (hello|welcome|greeting|beacon|catalog|replay) [0-9]+//g' | tr -d '\n'; echo
else sed '/END CENSUS/,$d' $t/out | grep . | tail -n +2 | sed -E 's/ d0\|/|/; s/ (greeting|located|locate|knock|digest|savems|tellms|tell|save|doubt|copies_sent|cheapest|s_redundant|opped_stale|oo_frequent) [0-9.]+//g' ; fi
sed '1,/END CENSUS/d' $t/out > $t/rep
grep -E "^(all|to the worst)" $t/rep | sed -E 's/to the worst, [^ ]* *[0-9,]+/w/; s/(\.[0-9])[0-9]+/\1/g' | tr -s ' ' | tr '\n' ' '
grep -oE "^(FAILED|PASSED|LATE)|lost [0-9]+ more|took [0-9]+" $t/rep | tr '\n' ' '
[ -n "$KEEP" ] && cp $t/rep $KEEP; grep -A8 "^Violations by" $t/rep | grep -E '^ +[A-Za-z]+: ' | tr -s ' ' | tr "\n" " "; echo "steal $(( ($(steal)-s)/100 ))s"
grep -E "^  (Early|Wrong|Resumed|Unsettled|FalseAl|Skip|Stale|TooY)[A-Za-z]* at" $t/rep | awk "!s[\$1]++" | cut -c1-130
grep -c TRACE $t/err | grep -v "^0"; grep TRACE $t/err | shuf -n 1
[ -s $t/rep ] || grep -v "^ " $t/err | tail -6
[ -n "$P" ] && cp $t/err $P.err; rm -rf $t

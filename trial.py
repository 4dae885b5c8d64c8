import json,sys,re,glob,os,statistics as st,collections
def rows(pattern):
    for f in sorted(glob.glob('/tmp/o/'+pattern)):
        yield f,[json.loads(l) for l in open(f)]
cpu=lambda r:r['cpu_desk_s']*(1+r['seconds'])/(.55+r['seconds'])/r['wanted']*1e9
g=lambda v:'inf' if v is None else f'{v:.3g}'
by=collections.defaultdict(list)
for f,rs in rows('a*.s'):
    mid=st.median(cpu(r) for r in rs)
    for r in rs: by[r['system']].append((cpu(r),cpu(r)/mid,r['p99_ms'] or 999))
for k,v in sorted(by.items()): print(k,len(v),round(st.median(x[0] for x in v)),*[f'{q:.2f}' for q in st.quantiles([x[1] for x in v])],g(st.median(x[2] for x in v)),end='; ')
by=collections.defaultdict(list)
for f,rs in rows('c*.s'):
    for r in rs: by[r['publishers'],r['rate']//1000].append(f"{round(cpu(r))}/{g(r['p99_ms']) if r['p99_ms'] else g(r['delivered_percent'])+'%'}")
print()
for k,v in sorted(by.items()): print(*k,*v)
t=collections.defaultdict(list)
for f,rs in rows('*.i'):
    for r in rs: t[r['rate']//1000,r['interface']].append(r.get('subscriber_ns') or 'x')
for k,v in sorted(t.items()): print(*k,*v)

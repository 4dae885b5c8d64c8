import json,sys,re,glob,os
if sys.argv[1]=='s':
    for f in sorted(glob.glob('/tmp/o/*.s')):
        print(os.path.basename(f))
        for l in open(f):
            r=json.loads(l); g=lambda k:'inf' if r[k] is None else f'{r[k]:.3g}'
            print(r['system'],r['rate']//1000,r['condition'],round(r['cpu_desk_s']*(1+r['seconds'])/(.55+r['seconds'])/r['wanted']*1e9),g('desk_ns'),g('p50_ms'),g('p99_ms'),*([g('delivered_percent')+'%','un',r['unsent']] if r['delivered']!=r['wanted'] else []),*([f"fab{r['busiest_fabric_cpu']:.2f} pub{r['publisher_ns']*r['rate']/r['publishers']/1e9:.2f}"] if r['rate']>1.5e6 else []))
    print(*[' '.join(re.findall(r'(?:packets_missed|datagrams_coalesced|naks_sent)=(\d+)',l)) for l in open('/tmp/o/c') if l.startswith('desk')],sep='|')
else:
    t={}
    for f in sorted(glob.glob('/tmp/o/*.i'),reverse=True):
        for l in open(f):
            r=json.loads(l); t.setdefault((r['size'],r['key'],r['rate'],r['interface']),[]).append(r.get('subscriber_ns') or r['failure'][-40:])
    for k,v in sorted(t.items()): print(*k,*v)
    for f in sorted(glob.glob('/tmp/o/*.l')):
        print(os.path.basename(f),*[' '.join(l.split()[1:7]) for l in open(f) if l.startswith(('all ','cores:'))])

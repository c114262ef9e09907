#!/usr/bin/python3
"""Follows each block back from the member that stored it last. usage: ways.py FOLDER FROM_S TO_S LATE"""
import sys,glob,bisect,collections as C,statistics as S
ev=C.defaultdict(list)
for f in glob.glob(sys.argv[1]+'/*'):
    for l in open(f):
        p=l.split()
        if len(p)==8 and l.endswith('\n'): ev[p[0].replace('w','W').replace('X','W'),int(p[1]),int(p[2])].append((int(p[4]),int(p[3]),int(p[5]),int(p[6]),int(p[7]),p[0]))
late=set(map(int,sys.argv[4].split(','))); sites=sorted({k[1] for k in ev})
t0=min(v[0][4] for k,v in ev.items() if k[0]=='P')
for k,v in ev.items(): v.sort(key=lambda e:(e[0],e[4]))
def first(k,end):
    v=ev.get(k,[]); i=bisect.bisect_left(v,(end,)); return v[i] if i<len(v) else None
def cover(k,off):
    v=ev.get(k,[]); i=bisect.bisect_left(v,(off+1,)); return sorted((e for e in v[i:i+12] if e[1]<=off),key=lambda e:e[4])
rows=[]
for (k,o,_),ps in list(ev.items()):
    if k!='P': continue
    for n,(end,beg,_,_,t,_) in enumerate(ps):
        if not float(sys.argv[2])<(t-t0)/1e6<float(sys.argv[3]): continue
        st={s:first(('S',s,o),end) for s in sites if s!=o}
        if None in st.values(): continue
        r=max(st,key=lambda s:st[s][4]); w=first(('W',r,o),end); off=w[1]; relay=w[2]
        ts=sorted(e[4]-t for e in st.values()); ws=sorted(first(('W',s,o),end)[4]-t for s in st)
        row=dict(total=ts[-1],whole50=ws[len(ws)//2],whole90=ws[len(ws)*9//10],whole100=ws[-1],stored50=ts[len(ts)//2],stored90=ts[len(ts)*9//10],socket=w[3],store=st[r][4]-w[4])
        cs=[first(('C',s,o),n+1) for s in st]
        if None not in cs: row['read']=max(c[4] for c in cs)-t
        hs=cover(('H',o,o),off); h=[e for e in hs if e[2]==relay]; b=cover(('B',relay,o),off); a=cover(('R',relay,o),off)
        row['origin']=hs[0][4]-t
        if w[5]=='X': row['repair']=w[4]-w[3]-hs[0][4]; relay=hs[0][2]
        elif h and b:
            at=a[-1][4] if a else h[-1][4]; sock=a[-1][3] if a else 0
            bt=min(b[-1][4],w[4]-w[3])
            row.update(again=h[-1][4]-hs[0][4],hop=at-sock-h[-1][4],relay_socket=sock,queue=bt-at,fan_out=w[4]-w[3]-bt)
        row['who']=dict(late_origin=o in late,late_relay=relay in late and relay!=o,late_reader=r in late,repaired=w[5]=='X',resent=len(hs)>1,earlier=off<beg)
        row['o']=o;row['relay']=relay;row['r']=r
        rows.append(row)
key=lambda r:r.get('read',r['total'])
rows.sort(key=key); n=len(rows); print(n,'blocks')
groups=[('typical',rows[n*45//100:n*55//100]),('p90-97',rows[n*90//100:n*97//100]),('slowest3',rows[n*97//100:])]
print(' '*14+''.join('%10s'%g for g,_ in groups))
for c in 'read total whole50 whole90 whole100 stored50 stored90 origin again hop relay_socket queue fan_out repair socket store'.split():
    print('%-14s'%c+''.join('%10.0f'%(S.mean(r.get(c,0) for r in g)/1e3) for _,g in groups))
for c in rows[0]['who']: print('%-14s'%c+''.join('%9.0f%%'%(100*S.mean(r['who'][c] for r in g)) for _,g in groups))
for c in 'o','relay','r': print(c,C.Counter(r[c] for r in groups[2][1]).most_common(7))

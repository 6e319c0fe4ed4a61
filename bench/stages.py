#!/usr/bin/env python3
"""Sums up the probe's files: stages.py FOLDER SECONDS takes the last so many seconds of load."""
import sys, os, collections, bisect
W=[];L={};Q={};R=collections.defaultdict(list);P={};E={};F={};A={};C=collections.defaultdict(list);S=[]
for f in os.listdir(sys.argv[1]):
    pend=[];kind='?'
    for l in open(sys.argv[1]+'/'+f):
        v=l.split()
        if not l.endswith('\n'): continue
        k=v[0]
        if k=='W': W.append([int(x) for x in v[1:]]+[f]); kind='gateway'
        elif k=='L': L.setdefault((int(v[1]),int(v[2])),(int(v[3]),int(v[4]),int(v[5])))
        elif k=='Q': Q.setdefault((int(v[1]),int(v[2])),int(v[3]))
        elif k=='R' and v[5]=='true': r=[int(v[3]),int(v[4]),None]; R[int(v[1]),int(v[2])].append(r); pend.append(r); kind='leader'
        elif k=='P':
            P[int(v[1])]=int(v[2])
            for r in pend: r[2]=int(v[1])
            pend=[]
        elif k=='E': E[int(v[1])]=int(v[2])
        elif k=='F': F[v[1]]=(int(v[2]),v[3])
        elif k=='A': A.setdefault(v[1],int(v[2]))
        elif k=='S': S.append((int(v[1]),int(v[2])))
        elif k=='C': C[f].append((int(v[1]),int(v[2]),int(v[3]),kind))
ts=sorted(w[3] for w in W); secs=float(sys.argv[2])
hi=ts[-300]-2e6; lo=hi-secs*1e6
W=[w for w in W if lo<w[3]<hi and (w[0],w[1]) in L]
def q(v,p): return v[min(len(v)-1,int(len(v)*p))]/1000
out={};back={}
for w in W:
    out[w[7]]=min(out.get(w[7],1e18),L[w[0],w[1]][0]-w[4])
rel=min(E[i]-P[i] for i in E if i in P and lo<P[i]<hi)
rows=[];parts=0
for w in W:
    k=(w[0],w[1]); rs=[r for r in R[k] if r[2] in E]
    if not rs or k not in Q: continue
    ok=[r for r in rs if E[r[2]]+out[w[7]]-300<=w[5]] or rs[:1]
    r=ok[-1]; parts+=r is not rs[0]
    o=out[w[7]]
    rows.append([w[4]-w[3],L[k][0]-w[4]-o,L[k][1]-L[k][0],Q[k]-L[k][1],rs[0][0]-Q[k],r[0]-rs[0][0],r[1]-r[0],P[r[2]]-r[1],E[r[2]]-P[r[2]]-rel,w[5]-E[r[2]]-o,w[6]-w[5]])
names='gather out list inbox records parked run entry release back order'.split()
tot=sorted(sum(r) for r in rows); cut=tot[int(len(tot)*.98)]; slow=[r for r in rows if sum(r)>=cut]
print('stage mean p50 p99 in-slowest-2%')
for i,n in enumerate(names):
    v=sorted(r[i] for r in rows); print('%s %.2f %.2f %.1f %.1f'%(n,sum(v)/len(v)/1e3,q(v,.5),q(v,.99),sum(r[i] for r in slow)/len(slow)/1e3))
print('all %.2f %.2f %.1f; least release %.1f, out %s; in later parts %.0f%%'%(sum(tot)/len(tot)/1e3,q(tot,.5),q(tot,.99),rel/1e3,sorted(round(x/1e3,1) for x in out.values()),100*parts/len(rows)))
fs={k:v for k,v in F.items() if lo<v[0]<hi and k in A}; v=sorted(A[k]-f[0] for k,f in fs.items()) or [0]
sp=collections.Counter(f[1][i:i+2] for f in fs.values() for i in range(0,len(f[1]),2))
print('a second: batches %d entries %d fetches %d keys %s; fetch p50 %.2f p99 %.1f'%(sum(lo<x[0]<hi for x in L.values())/secs,sum(lo<x<hi for x in P.values())/secs,len(fs)/secs,{k:int(n/secs) for k,n in sp.items()},q(v,.5),q(v,.99)))
v=sorted(d for t,d in S if lo<t<hi); print('sync p50 %.2f p99 %.1f'%(q(v,.5),q(v,.99)),end='; GC/s, live MB: ')
for f,c in C.items():
    c=[x for x in c if lo<x[0]<hi]
    if len(c)>1 and c[-1][3]!='?': print('%s %.1f %d'%(c[-1][3][0],(c[-1][1]-c[0][1])*1e6/(c[-1][0]-c[0][0]),c[-1][2]),end=', ')
print()

#!/usr/bin/env python3
# probe.py DIR PROGRESSGLOB [hold]: samples the disk until SIGTERM, and sums up the time in which the load was measuring.
import os,sys,time,glob,signal,re,collections,multiprocessing as mp,threading,resource
root=sys.argv[1]; hold='hold' in sys.argv; top=int(os.environ.get('TOP',5))
now=time.monotonic
stop=mp.Event(); go=mp.Event()
def measuring():
    for p in glob.glob(sys.argv[2]):
        try:
            l=open(p).read().splitlines()
            return bool(l) and 'measuring' in l[-1]
        except OSError: pass
    return False
def kind(p):
    n=os.path.basename(p)
    if '/wal/' in p: return 'spare' if 'spare' in n else 'wal'
    if n.endswith('.sst'): return 'sst'
    return re.split(r'[-.]',n)[0][:5]+('R' if n.startswith('ids') and not n.endswith('records') else '')
def files(q):
    resource.setrlimit(resource.RLIMIT_NOFILE,(resource.getrlimit(resource.RLIMIT_NOFILE)[1],)*2)
    go.wait(); old=None; ev=[]; held={}
    while not stop.is_set():
        new={}
        for d,_,ns in os.walk(root):
            for n in ns:
                p=d+'/'+n
                try:
                    s=os.stat(p); new.setdefault(s.st_ino,(kind(p),s.st_size))
                    if hold and s.st_ino not in held and s.st_size>1<<19: held[s.st_ino]=os.open(p,os.O_RDONLY)
                except OSError: pass
        if old is not None:
            c=collections.Counter()
            for i,(k,s) in new.items(): c['+'+k]+=max(0,s-old.get(i,(0,0))[1])
            for i,(k,s) in old.items():
                if i not in new: c['-'+k]+=s
            ev.append((now(),c))
        old=new; time.sleep(.08)
    q.put(ev); q.close(); q.join_thread()
def canary(q):
    fd=os.open(root+'/canary',os.O_RDWR|os.O_CREAT); os.write(fd,b'x'*4096); os.fsync(fd); out=[]
    go.wait()
    while not stop.is_set():
        t=now(); os.pwrite(fd,b'y'*4096,0); os.fdatasync(fd); out.append((t,now()-t)); time.sleep(.01)
    q.put(out)
q1,q2=mp.Queue(),mp.Queue()
for f,q in((files,q1),(canary,q2)): mp.Process(target=f,args=(q,)).start()
while not measuring(): time.sleep(.2)
go.set(); S=[]; t0=now(); nxt=0
dev=os.stat(root).st_dev
while True:
    d=[l.split() for l in open('/proc/diskstats') if (int(l.split()[0]),int(l.split()[1]))==(os.major(dev),os.minor(dev))][0]
    c=open('/proc/stat').readline().split()
    dirty=int(re.search(r'Dirty: +(\d+)',open('/proc/meminfo').read())[1])
    S.append((now(),[int(x) for x in d[3:]]+[int(c[1]),int(c[3]),int(c[8])],dirty))
    if now()>nxt:
        nxt=now()+.5
        if not measuring(): break
    time.sleep(.02)
stop.set(); ev,can=q1.get(),q2.get(); T=int(now()-t0)
def at(t):
    for s in S:
        if s[0]>=t: return s
    return S[-1]
def dl(a,b): x,y=at(a),at(b); return [q-p for p,q in zip(x[1],y[1])]
ch=lambda v:'.123456789abcdefghijklmnopqrstuvwxyz'[min(35,int(v))]
sec=[dl(t0+i,t0+i+1) for i in range(T)]
print('sync/20ms',''.join(ch(max([l for t,l in can if i<=t-t0<i+1] or [9])*50) for i in range(T)))
print('wr/50MB  ',''.join(ch(s[6]/2048/50) for s in sec))
print('disc/30MB',''.join(ch(s[13]/2048/30) for s in sec))
a=dl(t0,t0+T); L=sorted(l for _,l in can)
print('w %d/s %.1fms, d %d/s %.1fms, f %d/s %.2fms r %d; dirty max %dMB; canary p50 %.1f p99 %.0f; lost>30ms %.1fs'%(a[4]/T,a[7]/max(1,a[4]),a[11]/T,a[14]/max(1,a[11]),a[15]/T,a[16]/max(1,a[15]),a[0],max(s[2] for s in S)>>10,L[len(L)//2]*1e3,L[len(L)*99//100]*1e3,sum(l for l in L if l>.03)))
def fs(a,b,n,div=1):
    c=collections.Counter()
    for t,e in ev:
        if a<=t<=b: c.update(e)
    return ' '.join('%s%d'%(k,v/div/2**20) for k,v in c.most_common(n) if v/div>2**20)
if top: print('MB/s',fs(0,1e18,12,T))
seen=[]
for t,l in sorted(can,key=lambda x:-x[1]):
    if len(seen)>=top: break
    if any(abs(t-s)<2 for s in seen): continue
    seen.append(t); d=dl(t,t+l); p=dl(t-.3,t)
    print('@%.1f %dms w%dMB d%d/%dMB/%dms f%d/%dms st%d pre w%d d%d|%s'%(t-t0,l*1e3,d[6]>>11,d[11],d[13]>>11,d[14],d[15],d[16],d[-1],p[6]>>11,p[13]>>11,fs(t-.5,t+l+.1,4)))

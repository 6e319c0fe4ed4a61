# synth.py DIR MODE MB/s WINDOW_MB SECONDS: ten writers in synced pieces of 512 KiB.
# ring overwrites a window; churn appends to files of 64 MiB and frees the oldest beyond the window, in pieces.
import os,sys,time,threading
d,mode=sys.argv[1:3]; rate,window,secs=map(int,sys.argv[3:6]); per=rate/5; pieces=window//5
def w(i):
    b=os.urandom(1<<19); t=time.monotonic(); n=0; fds={}
    while time.monotonic()-t<secs:
        at=n%pieces if mode=='ring' else n
        if at//128 not in fds: fds[at//128]=os.open(f'{d}/f{i}-{at//128}',os.O_RDWR|os.O_CREAT)
        os.pwrite(fds[at//128],b,at%128<<19); os.fdatasync(fds[at//128]); n+=1
        if mode=='churn' and n>pieces: o=n-pieces-1; os.ftruncate(fds[o//128],127-o%128<<19)
        time.sleep(max(0,t+n/per-time.monotonic()))
open(d+'/progress','w').write('measuring\n')
ts=[threading.Thread(target=w,args=(i,)) for i in range(10)]
[t.start() for t in ts]; [t.join() for t in ts]
open(d+'/progress','w').write('done\n')

import sys,re,glob,collections
S=collections.Counter(); I=collections.Counter(); T=collections.Counter()
for p in glob.glob('/tmp/prof-*.txt'):
  for line in open(p):
    st,c=line.rsplit(' ',1); c=int(c)*1e7/2.1e9; t,*f=st.split(';'); t=re.sub(r'tid=|[\d#\[\] -]+','',t)
    f=[x.split('/')[-1] for x in f if x.startswith('idem') and 'ambda' not in x]
    T[t]+=c
    if f: S[f[-1]]+=c
    for x in set(f): I[x]+=c
def show(C,n): print(' '.join(f'{k[-26:]}={v:.1f}' for k,v in C.most_common() if not re.match('FairPool|RunWork|Tasks\.|.*dispatchRun',k))[:n])
v=sys.argv[1]
if v=='1': show(T,600)
if v=='2': show(S,1600)
if v=='3': show(I,1600)
if v=='4': show(collections.Counter({k:v for k,v in I.items() if re.match('Shard\.|Send|Batch|Link|Outbox|Stub|Entry[CW]|Stream|Connection|Log|Write|Packet|Router|Peer|Inbox\.',k)}),1600)

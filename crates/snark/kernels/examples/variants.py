# Writes src/field/avx2/x.s, the variants that examples/ab.rs times. Run it from the root.
import sys,struct
Q=21888242871839275222246405745257275088696311157297823662689037894645226208583
FR=21888242871839275222246405745257275088548364400416034343698204186575808495617
R=1<<51;u=R//2
def limbs(x):
    o=[]
    for i in range(4):
        d=(x+u)%R-u;o.append(d);x=(x-d)>>51
    return o+[x]
if len(sys.argv)>1:
  for P in (Q,FR):
    f=lambda l:[round(x/u,2) for x in l]
    print('p',f(limbs(P)),f(limbs(-pow(P,-1,R)%R))[0])
    for e in (153,102,51): print(e,f(limbs(pow(2,-e,P)-P)),f(limbs(pow(2,-e,P))))
consts={}
def K(v): return ('k',consts.setdefault(float(v),len(consts)))
M=3*R*R; M3=M+R*R//64
class G:
    def __init__(s): s.ops=[];s.slots=0
    def op(s,*o): s.ops.append(o);return len(s.ops)-1
    def ld(s,m): return s.op('mov',m)
    def spill(s,v):
        s.slots+=1; return ('s',s.slots-1,s.op('st',v,('s',s.slots-1)))
    def add(s,a,b): return s.op('add',a,b) if type(a)==int else s.op('add',b,a)
    def sub(s,a,b): return s.op('sub',a,b)
    def fma(s,kind,dst,b,c,form): return s.op('f',kind+form,dst,b,c)
    def nxt(s,x,y,t):
        return s.fma('madd',s.ld(y),x,t,'213')
    def step(s,c,x,y,absorb=False):
        low,t=c
        n=s.fma('madd',s.add(t,low),x,y,'231') if absorb else s.nxt(x,y,t)
        e=s.fma('msub',s.sub(n,t),x,y,'231')
        return (e if low is None else s.add(e,low)),n
def product(g,h,square,merge,tight,order):
    # A generator: it yields between steps, so that two halves may alternate.
    P=Q;p=[K(x) for x in limbs(P)];k=[[K(x) for x in limbs(pow(2,-e,P)-P)] for e in (153,102,51)];inv=K(limbs(-pow(P,-1,R)%R)[0])
    sp=(lambda v:g.spill(v)) if tight else (lambda v:v)
    S=g.S; mid=K(M)
    a={};b=[('b',64*i+32*h) for i in range(5)]
    def A(i):
        if i not in a: a[i]=g.ld(('a',64*i+32*h))
        return a[i]
    tw={}
    def terms(c):
        for i in range(max(0,c-4),min(c,4)+1):
            j=c-i
            if not square: yield (lambda i=i:A(i)),b[j]
            elif i==j: yield (lambda i=i:A(i)),('a',64*i+32*h)
            elif i<j: yield (lambda i=i:tw.setdefault(i,None) or tw.__setitem__(i,g.add(A(i),A(i))) or tw[i]),('a',64*j+32*h)
    def high(t,m=M): return g.fma('msub',t,S,K(m//R),'213')
    def column(ts,hi=None,t=None,m=M,last=False):
        # hi: an explicit low to start from. t: the total of the column below.
        (x,y),*ts=ts;x=x()
        if t is not None and not merge: hi,t=(high(t) if hi is None else g.add(hi,high(t))),None
        n=g.nxt(x,y,K(m));e=g.fma('msub',g.sub(n,K(m-(3*R if t is not None else 0))),x,y,'231')
        if t is not None: e=g.fma('madd',e,t,S,'231')
        if hi is not None: e=g.add(e,hi)
        c=(e,n);yield
        for n,(x,y) in enumerate(ts): c=g.step(c,x(),y,last and n==len(ts)-1);yield
        return c
    def absorbing(t,ts):
        (x,y),*ts=ts
        if type(t)!=int: t=g.ld(t)
        c=g.step((t,mid),x(),y,True);yield
        for x,y in ts: c=g.step(c,x(),y);yield
        return c
    def settle(c):
        n=g.add(c[1],c[0]);return g.sub(c[0],g.sub(n,c[1])),n
    def cleared(c):
        m=g.fma('msub',g.sub(g.nxt(c[0],inv,mid),mid),c[0],inv,'231')
        z=g.fma('madd',c[0],m,p[0],'231')
        return m,g.fma('madd',high(c[1]),z,S,'231')
    T=lambda c:list(terms(c))
    d0,t=yield from column(T(0));d0=sp(d0)
    d1,t=yield from column(T(1),t=t,last=True);d1=sp(d1);yield
    d2,t=yield from column(T(2),t=t,last=True);d2=sp(d2);yield
    t3,t=yield from column(T(3),t=t,m=M3);t3=sp(t3)
    ts=T(4);cut=2 if square else 3
    part,ta=yield from column(ts[:cut],hi=high(t,M3))
    ha=sp(high(ta))
    t4,tb=yield from absorbing(part,ts[cut:]);t4=sp(t4)
    d=[d0,d1,d2];st={}
    def D(j): return [((lambda i=i:d[i]),k[i][j]) if type(d[i])==int else ((lambda i=i:g.shared(k[i][j],h)),d[i]) for i in range(3)]
    def up(c):
        low,st['t']=yield from (column(T(5),hi=ha,t=tb) if c==5 else column(T(c),t=st['t']))
        st[c]=sp(low)
        if c==8: st['t']=sp(st['t'])
    def c3(): st['c3']=yield from absorbing(t3,D(0))
    def m3():
        st['m3'],st['k']=cleared(st['c3']);st['k']=sp(st['k']);yield
    def c4a():
        for i in range(3):
            if type(d[i])!=int and st.get(7): d[i]=g.ld(d[i])
        st['c4']=yield from column(D(1),hi=t4)
    def c4b():
        c=g.step(st['c4'],st['m3'],p[1],True);st['c4']=g.add(c[0],st['k']),c[1];yield
    def m4():
        st['m4'],st['k']=cleared(st['c4']);st['k']=sp(st['k']);yield
    def fold(c):
        for i in range(3):
            if type(d[i])!=int: d[i]=g.ld(d[i])
        x=yield from absorbing(st[c],D(c-3));st[c]=g.step(x,st['m3'],p[c-3]);yield
    def end(c):
        x=g.step(st[c] if c<8 else (st[8],st['t']),st['m4'],p[c-4]);yield
        r,t=settle((g.add(x[0],st['k']),x[1]));st['k']=sp(high(t)) if c<7 else high(t);g.op('st',r,('o',64*(c-5)+32*h));yield
    def park():
        st[8],st['t']=g.spill(st[8]),g.spill(st['t']);yield
    for o in order.split():
        yield from ({'U':up,'F':fold,'E':end}[o[0]](int(o[1])) if o[0] in 'UFE' else locals()[o]())
    g.op('st',st['k'],('o',256+32*h))
def regs(o): return {x for x in o[1:] if type(x)==int}
def deps(o): return regs(o)|{x[2] for x in o[1:] if type(x)==tuple and len(x)==3}
def peak(ops,order):
    live=set();pk=0
    for i in reversed(order):
        pk=max(pk,len(live|({i} if ops[i][0]!='st' else set())));live.discard(i);live|=regs(ops[i])
    return pk
LAT={'mov':1,'add':3,'sub':3,'f':4,'st':8}
def schedule(ops,rate,window):
    n=len(ops);dp=[deps(o) for o in ops];soft=[set() for o in ops]
    for i,o in enumerate(ops):
        if o[0]=='f': soft[i]={j for j in range(n) if j!=i and o[2] in regs(ops[j])}; assert all(j<i for j in soft[i]),(i,o)
        if o[0]=='st' and o[2][0]=='o': soft[i]={j for j in range(i) if ('a',o[2][1]) in ops[j]}
    rest=list(range(n));done=[];at={}
    if not rate: return rest
    now=0
    while rest:
        c=[]
        for i in rest[:window]:
            if all(j in at for j in dp[i]|soft[i]):
                ready=max([at[j]+LAT[ops[j][0]] for j in dp[i]]+[0]);c.append((max(ready,now),i))
        for t,i in sorted(c):
            r=[j for j in rest if j!=i]
            if i==rest[0] or peak(ops,done+[i]+r)<=16: break
        done.append(i);rest=r;at[i]=t;now=max(now+1/rate,t-2)
    return done
def emit(ops,order,short):
    last={}
    for i in order:
        for r in regs(ops[i]): last[r]=i
    free=list(range(16));reg={};out=[]
    def X(v):
        if type(v)==int: return f'ymm{reg[v]}'
        if v[0]=='k': return f"[{['rdx','rcx','r8','r9'][v[1]//8]}+{v[1]%8*32-128}]" if short else f'[rdx+{v[1]*32-128}]'
        if v[0]=='s': return f'[rax+{v[1]*32-128}]'
        return f"[{'rsi' if v[0]=='b' else 'rdi'}+{v[1]-128}]"
    for i in order:
        o=ops[i]
        if o[0]=='f':
            assert last[o[2]]==i
            out.append(f'vf{o[1]}pd {X(o[2])},{X(o[3])},{X(o[4])}');reg[i]=reg[o[2]]
            free+=[reg[r] for r in regs(o) if last[r]==i and r!=o[2]];continue
        free+=[reg[r] for r in regs(o) if last[r]==i]
        if o[0]=='st': out.append(f'vmovapd {X(o[2])},{X(o[1])}');continue
        reg[i]=free.pop(0)
        out.append({'mov':'vmovapd','add':'vaddpd','sub':'vsubpd'}[o[0]]+' '+','.join(X(v) for v in (i,*o[1:])))
    return out
def build(name,square,lanes,merge,order,rate,window,short):
    g=G();g.S=g.ld(K(1/R)); sh={}
    def shared(c,h):
        if h==0: sh[c]=g.ld(c)
        return sh[c]
    g.shared=shared
    gs=[product(g,h,square,merge,lanes==8,order) for h in range(lanes//4)]
    while gs: gs=[x for x in gs if next(x,1) is None]
    pk=peak(g.ops,list(range(len(g.ops))))
    if pk>16: print(name,'pressure',pk,file=sys.stderr);return None
    body=emit(g.ops,schedule(g.ops,rate,window),short)
    print(name,len(body),pk,file=sys.stderr)
    pre=['lea rdx,[rip+xk+128]','sub rdi,-128','sub rsi,-128']+(['lea rcx,[rdx+256]','lea r8,[rdx+512]','lea r9,[rdx+768]'] if short else [])
    if g.slots: pre+=['sub rsp,1024','lea rax,[rsp+160]','and rax,-32'];body+=['add rsp,1024']
    if lanes==4: pre+=['mov eax,2','.p2align 4','2:'];body+=['add rdi,32','add rsi,32','dec eax','jnz 2b']
    return ['.p2align 6',name+':']+pre+body+['ret']
O1='c3 U5 m3 U6 c4a c4b U7 m4 U8 F5 E5 F6 E6 F7 E7 E8'
O2='U5 c3 U6 m3 c4a U7 c4b U8 m4 F5 F6 E5 F7 E6 E7 E8'
O3='U5 U6 U7 U8 c3 m3 c4a c4b m4 F5 E5 F6 E6 F7 E7 E8'
O4='c3 U5 m3 c4a U6 c4b U7 U8 F5 m4 F6 F7 E5 E6 E7 E8'
O5='c3 m3 c4a U5 c4b U6 m4 U7 U8 F5 E5 F6 E6 F7 E7 E8'
O6='U5 U6 c3 U7 m3 U8 c4a c4b m4 F5 E5 F6 E6 F7 E7 E8'
O7='U5 U6 U7 c3 m3 c4a c4b U8 m4 F5 E5 F6 E6 F7 E7 E8'
V=[(4,1,O,r,w,1) for O in (O1,O2,O5) for r,w in ((0,0),(3,40),(4,80))]+[(4,1,O4,3,40,1),(4,1,O1,3,40,0),(4,0,O1,3,40,1),(4,1,O1,2,40,1),(4,1,O1,3,15,1),(8,1,O3,0,0,1),(8,1,O3,4,40,1),(8,1,O3,6,80,1),(8,1,O6,0,0,1),(8,1,O6,4,40,1),(8,1,O7,0,0,1),(8,1,O7,4,40,1),(8,1,O7,0,0,0)]
text=[];table=[]
for n,v in enumerate(V):
    m=build(f'xm{n}',False,*v);s=build(f'xs{n}',True,*v)
    text+=(m or [])+(s or []);table+=[f'.quad {"xm%d"%n if m else 0},{"xs%d"%n if s else 0}']
import re
def addv(lines):
    n=len(table);text.extend(['.p2align 6',f'xm{n}:']+lines);table.append(f'.quad xm{n},0');print('diag',n,len(lines),file=sys.stderr)
base=build('z',False,8,1,O6,4,40,1)[2:]
def nodep(ls):
    o=[]
    for n,l in enumerate(ls):
        if l[0]=='v':
            op,r=l.split(' ');r=r.split(',');r=[x if x[0]=='[' else (f'ymm{n%14}' if i==0 else f'ymm{13+i}') for i,x in enumerate(r)];l=op+' '+','.join(r)
        o.append(l)
    return ['vxorpd ymm14,ymm14,ymm14','vxorpd ymm15,ymm15,ymm15']+o
def nomem(ls): return [re.sub(r',\[.*\]$',',ymm0',l) if l[0]=='v' else l for l in ls]
addv(nodep(base));addv(nomem(base));addv(nomem(nodep(base)))
addv(['nop dword ptr [rax+rax+1]' if l[0]=='v' else l for l in base])
def loop(body): return ['lea rdx,[rip+xk+128]','sub rdi,-128','sub rsi,-128','mov eax,2','.p2align 4','2:']+body+['dec eax','jnz 2b','ret']
def iround(first,b):
    o=[f'vmovdqa ymm9,{b}']
    for j in range(9):
        t=10+j%3
        o+=[f'vpmuludq ymm{j},ymm9,[rdi+{32*j-128}]'] if first or j==8 else [f'vpmuludq ymm{t},ymm9,[rdi+{32*j-128}]',f'vpaddq ymm{j},ymm{j},ymm{t}']
        if j==1: o+=['vpmuludq ymm13,ymm0,ymm14']
        if j==4: o+=['vpand ymm13,ymm13,ymm15']
    for j in range(9):
        t=10+j%3
        o+=[f'vpmuludq ymm{t},ymm13,[rdx+{32*j-128}]',f'vpaddq ymm{j-1 if j else 9},ymm{j},ymm{t}']
        if j==1: o+=['vpsrlq ymm9,ymm9,29','vpaddq ymm0,ymm0,ymm9']
    return o
fin=[]
for j in range(8): fin+=[f'vpsrlq ymm9,ymm{j},29',f'vpand ymm{j},ymm{j},ymm15',f'vmovdqa [rdi+{32*j-128}],ymm{j}']+([f'vpaddq ymm{j+1},ymm{j+1},ymm9'] if j<7 else ['vmovdqa [rdi+128],ymm9'])
addv(loop(sum([iround(i==0,f'[rsi+{32*i-128}]') for i in range(9)],[])+fin))
addv(loop(iround(1,'[rsi-128]')+['mov rcx,-256','3:']+iround(0,'[rsi+rcx+160]')+['add rcx,32','jnz 3b']+fin))
def fround(i):
    r=lambda j:f'ymm{(i+j)%11}'
    o=[f'vmovapd ymm11,[rdx+{32*i-128}]']+[f'v{"mulpd" if i==0 or j==9 else "fmadd231pd"} {r(j)},ymm11,[rdx+{32*j-128}]' for j in range(10)]
    o[4:4]=[f'vaddpd ymm12,{r(0)},ymm15'];o[7:7]=['vsubpd ymm12,ymm12,ymm15'];o+=[f'vsubpd ymm13,{r(0)},ymm12',f'vaddpd {r(1)},{r(1)},ymm12']
    return o,[f'v{"mulpd" if j==9 else "fmadd231pd"} {r(j+1)},ymm13,[rdx+{32*j-128}]' for j in range(9,-1,-1)]
b=[];prev=[]
for i in range(10): x,y=fround(i);b+=x[:-2]+prev+x[-2:];prev=y
b+=prev
for rep in (0,1):
  for j in range(rep,10,2): b+=[f'vaddpd ymm12,ymm{j},ymm15','vsubpd ymm12,ymm12,ymm15',f'vsubpd ymm{j},ymm{j},ymm12',f'vaddpd ymm{j+1},ymm{j+1},ymm12']
b+=b[-28:]+[f'vmovapd [rdi+{32*j-128}],ymm{j}' for j in range(10)]
addv(loop(b))
def smul(off):
    t=['r10','r11','r12','r13','r14'];o=[]
    for i in range(4):
        o+=[f'mov rdx,[rsi+{8*i}]','xor ebx,ebx']
        if i==0: o+=[f'mulx {t[1]},{t[0]},[rsi+32]']+sum([[f'mulx {t[j+1]},rbx,[rsi+{32+8*j}]',f'adcx {t[j]},rbx'] for j in (1,2,3)],[])
        else: o+=sum([[f'mulx {"rbp" if j<3 else t[4]},rbx,[rsi+{32+8*j}]',f'adox {t[j]},rbx']+([f'adcx {t[j+1]},rbp'] if j<3 else []) for j in range(4)],[])+[f'adcx {t[4]},[rsi]']
        o+=[f'adox {t[4]},[rsi]',f'mov rdx,{t[0]}','imul rdx,[rsi+8]','xor ebx,ebx']+sum([[f'mulx rbp,rbx,[rsi+{64+8*j}]',f'adcx {t[j]},rbx',f'adox {t[j+1]},rbp'] for j in range(4)],[])+[f'adcx {t[4]},[rsi]']
        t=t[1:]+t[:1]
    return o+[f'mov [rsp-{8+8*j}],{t[j]}' for j in range(4)]
sv=['rbx','rbp','r12','r13','r14','r15'];push=['push '+r for r in sv];pop=['pop '+r for r in sv[::-1]]+['ret']
addv(push+['mov eax,8','2:']+smul(0)+['dec eax','jnz 2b']+pop)
for k in (1,2):
    v=[l.replace('rdx','r15') for l in base[:-1]];sc=smul(0)*k;o=v[:9];v,tail=v[9:-1],v[-1:]
    for n,l in enumerate(v): o+=[l]+sc[n*len(sc)//len(v):(n+1)*len(sc)//len(v)]
    addv(push+o+tail+pop)
LAT.update(f=6,add=4,sub=4,mov=3)
for v in [(4,1,O4,3,100,1),(4,1,O4,4,150,1),(8,1,O6,3,80,1),(8,1,O6,4,120,1)]: addv(build('z',False,*v)[2:])
text+=['.section .data','.p2align 6','xk:']+['.fill 8,4,0' if 0 else '.quad '+','.join([str(struct.unpack('<Q',struct.pack('<d',c))[0])]*4) for c in consts]+['.globl xtable','xtable:']+table+['.text']
open('crates/snark/kernels/src/field/avx2/x.s','w').write('\n'.join(['.text']+text)+'\n')

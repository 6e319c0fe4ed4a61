package admission
import ("testing";"fmt";"time";"math/rand/v2";"flag")
var dcap=flag.Int("cap",90,""); var dlo=flag.Int("lo",20,""); var dhi=flag.Int("hi",400,"")
func TestDbg(t *testing.T){
 c, full := newContinent(4*ms, 20*ms, 40*ms, 42*ms, 70*ms, 140*ms), inBursts(*dcap,*dlo,*dhi,rand.New(rand.NewPCG(1, 1)))
 c.run(5*time.Second, steadily(500))
 for range 70 { c.run(200*ms, full)
  fmt.Printf("%5.1f ",c.now.Seconds())
  for i,w:=range c.windows { p:=" "; if w.probe.limit!=0 {p="p"}; if c.relay.rates[i]==0 {p+="u"} else {p+=" "}
   fmt.Printf("|%5d%s f%5d d%4d H%4d a%5d",int(w.size)>>10,p,int(w.meter.kept*100),(w.smoothed-w.RoundTrip())/ms,(w.Horizon()-w.RoundTrip())/ms,c.gateways[i].answered>>2)}
  fmt.Println()
 }
}

func init(){ flag.Float64Var(&TOL,"tol",TOL,"");flag.Float64Var(&POW,"pow",POW,"");flag.Float64Var(&LEASTF,"least",LEASTF,"");flag.Float64Var(&FLOOR,"floor",FLOOR,"");flag.Float64Var(&TRIM,"trim",TRIM,""); flag.DurationVar(&HL,"hl",HL,"")}

package admission
import ("testing";"fmt";"time";"math/rand/v2";"flag";"holdout/internal/fairshare")
var dcap=flag.Int("cap",90,""); var dlo=flag.Int("lo",20,""); var dhi=flag.Int("hi",400,"")
func TestDbg(t *testing.T){
 c, full := newContinent(4*ms, 20*ms, 40*ms, 42*ms, 70*ms, 140*ms), inBursts(*dcap,*dlo,*dhi,rand.New(rand.NewPCG(1, 1)))
 c.run(5*time.Second, steadily(500))
 for range 70 { c.run(200*ms, full)
  fmt.Printf("%5.1f ",c.now.Seconds())
  for i,w:=range c.windows { cl:=c.relay.claims[i]; p:=" "; if w.probe.limit!=0 {p="p"}; if !cl.Wanting {p+="u"} else {p+=" "}
   fmt.Printf("|%5d%s f%5d d%4d H%4d a%5d",int(w.size)>>10,p,int(w.share.fairSize)>>10,cl.Delay/ms,(w.Horizon()-w.RoundTrip())/ms,c.gateways[i].answered>>2)}
  fmt.Println()
 }
}

func init(){ flag.IntVar(&fairshare.SL,"sl",5,""); flag.Float64Var(&PULL,"pull",PULL,""); flag.Float64Var(&GROW,"grow",GROW,""); flag.BoolVar(&CUT,"cut",CUT,""); flag.DurationVar(&HL,"hl",HL,"")}

package admission
import ("testing";"fmt";"time";"math/rand/v2";"flag";"holdout/internal/fairshare")
var dcap=flag.Int("cap",90,""); var dlo=flag.Int("lo",20,""); var dhi=flag.Int("hi",400,"")
func TestDbg(t *testing.T){
 c, full := newContinent(4*ms, 20*ms, 40*ms, 42*ms, 70*ms, 140*ms), inBursts(*dcap,*dlo,*dhi,rand.New(rand.NewPCG(1, 1)))
 c.run(5*time.Second, steadily(500))
 for range 70 { c.run(200*ms, full)
  fmt.Printf("%5.1f ",c.now.Seconds())
  for i,w:=range c.windows { p:=" "; if w.probe.limit!=0 {p="p"}; if !c.relay.claims[i].Wanting {p+="u"} else {p+=" "}
   fmt.Printf("|%5d%s f%5d d%4d H%4d a%5d",int(w.size)>>10,p,int(w.share.fairSize)>>10,(w.smoothed-w.RoundTrip())/ms,(w.Horizon()-w.RoundTrip())/ms,c.gateways[i].answered>>2)}
  fmt.Println()
 }
}

func init(){ flag.Float64Var(&K,"k",0,""); flag.IntVar(&MODE,"mode",0,""); flag.Float64Var(&TOP,"top",TOP,"");flag.Float64Var(&LOW,"low",LOW,"");flag.Float64Var(&CUT,"cut",CUT,"");flag.DurationVar(&period,"period",period,""); flag.Float64Var(&fairshare.SL,"sl",1.25,"");flag.Float64Var(&fairshare.GROW,"grow",1.25,"");flag.Float64Var(&STEP,"step",STEP,"");flag.BoolVar(&fairshare.MAXT,"maxt",false,"");flag.BoolVar(&SHT,"sht",SHT,"");flag.BoolVar(&EVERY,"every",EVERY,"");flag.BoolVar(&FAIRP,"fairp",FAIRP,""); flag.DurationVar(&HL,"hl",HL,"")}

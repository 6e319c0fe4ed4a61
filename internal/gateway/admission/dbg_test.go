package admission
import ("testing";"time";"fmt")
func TestDbg(t *testing.T){ m:=newLeaderModel(); m.capacity/=10
for i:=0;i<50;i++{ w,_:=m.overload(time.Second/2); fmt.Print(m.now," ",w.Milliseconds()," |")
for j:=0;j<12;j+=2{ x:=&m.windows[j]; fmt.Printf(" [u%d p%d H%d h%v]",x.underWay/256,x.proven/256,x.Horizon().Milliseconds(),x.halvedAt!=0)}; fmt.Println()}}

package fairshare

import (
	"slices"
	"time"
)

type Claim struct {
	Bytes uint64
	RoundTrip, Delay, Standing, Target time.Duration
	Wanting bool
}
type Share struct { Rate float64; Delay, Target, H time.Duration }
var SL, GROW = 1.25, 1.25
var MAXT bool

func Due(own Claim, all []Claim) Share {
	all = slices.DeleteFunc(slices.Clone(all), func(c Claim) bool { return c.Bytes == 0 })
	mean := func() (d, t time.Duration) {
		var sum, ds, ts, mx float64
		for _, c := range all { b := float64(c.Bytes); sum += b; ds += b*float64(c.Delay); ts += b*float64(c.Target); mx = max(mx, float64(c.Target)) }
		if MAXT { return time.Duration(ds/sum), time.Duration(mx) }
		return time.Duration(ds/sum), time.Duration(ts/sum)
	}
	if own.Bytes == 0 { return Share{} }
	d, t := mean()
	if !slices.Contains(all, own) || len(all)<2 { return Share{} }
	h := t
	t = slices.MaxFunc(all, func(a,b Claim) int { return int(a.Bytes)-int(b.Bytes)}).Standing
	var total float64
	var demands []float64
	for _, c := range all {
		x := float64(c.Bytes)/(c.RoundTrip+d).Seconds()
		if total += x; c.Wanting { x *= GROW }
		demands = append(demands, x)
	}
	slices.Sort(demands)
	for i, x := range demands {
		if left := float64(len(demands)-i); x > total/left { return Share{total/left, d, t, h} }
		total -= x
	}
	return Share{0,d,t,h}
}

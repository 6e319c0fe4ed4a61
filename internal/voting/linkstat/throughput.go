package linkstat

import "time"

// throughputSpan holds several round trips, since acknowledgments come in bursts. A limit takes less than that to show,
// so one of the last two spans is from before the fault.
const throughputSpan = time.Second

// Throughput is the rate at which a connection was delivering until it showed a limit. The zero value has delivered nothing.
type Throughput struct {
	rates [2]float64    // in the last two spans, in bytes a second
	total uint64        // when this one began
	since time.Duration // likewise
}

// Note takes the bytes that have been delivered in all. The rates stay as they are while the link shows a limit.
func (t *Throughput) Note(total uint64, limited bool, now time.Duration) {
	switch passed := now - t.since; {
	case limited:
	case passed >= throughputSpan:
		t.rates = [2]float64{t.rates[1], float64(total-min(total, t.total)) / passed.Seconds()}
	default:
		return
	}
	t.total, t.since = total, now
}

// FellTo reports that a limit is clearly under that rate. TCP's window had opened further, so a slow start cannot explain it.
func (t *Throughput) FellTo(limit uint64) bool {
	return float64(limit+limit/4) < max(t.rates[0], t.rates[1])
}

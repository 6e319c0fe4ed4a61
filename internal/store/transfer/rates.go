package transfer

import "sync"

// differenceRates remembers how many hashes have lately differed for each record, to size the next sketch.
// One that is too small makes the source read the whole range again, and reading is most of what a catch-up costs.
//
// The ranges of a partition are no guide to each other: accounts sort by name, and busy ones can have names that are alike.
// But keys are spread over the partitions by their hashes, so the nth range of one is a good guide to the nth of the next.
type differenceRates struct {
	mu    sync.Mutex
	ofNth []float64
}

// get goes by the last range that is known, if no partition has come so far yet.
func (r *differenceRates) get(nth int) float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.ofNth) == 0 {
		return 0
	}
	return r.ofNth[min(nth, len(r.ofNth)-1)]
}

// note lets a rate rise at once and fall slowly, because a sketch that is too small is wasted altogether.
func (r *differenceRates) note(nth int, rate float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.ofNth) <= nth {
		r.ofNth = append(r.ofNth, rate)
	}
	r.ofNth[nth] = max(rate, 0.8*r.ofNth[nth]+0.2*rate)
}

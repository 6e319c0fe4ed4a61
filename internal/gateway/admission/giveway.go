package admission

import "time"

// Where reads and writes share a queue, the reads' shorter target makes way. But short cores delay every answer, so a probe
// takes that for a slow machine and lengthens the reads' horizon, and they then take as many cores as they like.
// So while payments wait, the reads' window does not probe, and aims at half of its target beyond its usual delay. Reads
// that meet no queue of their own go on at their full rate, as they should when the leader's disk is the limit.

// ReadsBeside is the room that reads keep beside a window of writes. Their answers come sooner, so it carries about as many bytes as that.
func ReadsBeside(writes *Window) int {
	return max(min(writes.Limit(), max(writes.underWay, int(writes.least)))/4, 1)
}

// GiveWay has the window keep to a short queue, though it always has room for so many bytes. Zero ends that.
func (w *Window) GiveWay(least int) {
	if w.kept = least; least == 0 {
		return
	}
	w.inherent, w.probe.limit, w.probe.inVain, w.trusted = 0, 0, false, false
	w.dips = dips{}                                // they may come from the probes of the window that it makes way for
	if w.smoothed > w.Horizon()+WriteDelayTarget { // room to spare would take many such answers to go
		w.size = min(w.size, float64(w.underWay))
	}
	w.size = max(w.size, w.floor())
}

// usualFor is about how long the usual delay is the mean of. The onset of an overload must count for little.
const usualFor = 10 * time.Second

// noteUsual follows the delay that answers have while nothing waits, as on a host whose cores are taken by others.
// Giving way would not remove that, and would only starve the reads.
func (w *Window) noteUsual(passed time.Duration) {
	if !w.givesWay() && w.underWay > 0 && w.tickedAt-w.fullAt > slowFor {
		w.usual += time.Duration(float64(min(w.smoothed-w.RoundTrip(), WriteDelayTarget)-w.usual) * float64(min(passed, time.Second)) / float64(usualFor))
	}
}

func (w *Window) givesWay() bool { return w.kept != 0 }

// floor is the least size as things stand.
func (w *Window) floor() float64 {
	if w.givesWay() {
		return float64(w.kept)
	}
	return w.least
}

// Waits tells whether commands have kept waiting at a gate for longer than a burst or a failover makes them. The zero value is ready for use.
type Waits struct{ first, last time.Duration }

// Note takes a command that passes the gate after waiting so long.
func (s *Waits) Note(waited, now time.Duration) {
	if waited <= WriteDelayTarget {
		return
	}
	if !s.recent(now) {
		s.first = now
	}
	s.last = now
}

func (s *Waits) recent(now time.Duration) bool { return s.last != 0 && now-s.last < Interval }

// Standing holds through refusals and stalls, which empty a queue or stop it without ending its cause.
func (s *Waits) Standing(now time.Duration) bool {
	return s.recent(now) && s.last-s.first >= Interval/2
}

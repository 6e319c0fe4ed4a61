package bandwidth

import (
	"time"

	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// While one link of a process is full, its others are tried more often. They show at which end the fault is. So is one that is not proven.
	trialEvery, troubledEvery = 3 * time.Second, 3 * Every
	// A trial begins with what the link must carry in firstPadding, so a sound link gives it under 1% of that.
	// Padding that is slow is followed by more, until it takes longPadding, which is enough for a queue to stand.
	firstPadding, longPadding = 20 * time.Millisecond, 800 * time.Millisecond
	growth, mostSteps         = 4, 6
	leastPadding, mostPadding = 2 << 10, 16 << 20
	// leastNeed is too little to be worth a trial, in bytes a second.
	leastNeed = 1 << 10
	// A link is sound if padding crosses it at headroom times the need, or if it is used for inUse of that.
	// A short trial can err by a quarter, so this is well above any margin that is asked of a link.
	headroom, inUse = 1.6, 0.8
	// A link under voting.Trickle is not waited for, so a burst costs its site the vote. Such a
	// link is sound only with burstRoom times the need, and being in use does not show that it has that.
	burstRoom = 4
	// promptly is the longest from some padding's start to its report, if it is to prove anything by overtaking
	// its announcement. A link can be so thin that the Control lane has the longest queue of all.
	promptly = 500 * time.Millisecond
)

// LeastNeed is the bytes a second for which the links to and from a log are tried, however idle
// they are. They must carry heartbeats if that log comes to lead.
const LeastNeed = 2 << 10

// trial loads a link that is not full, until that is either shown to be sound or shows its limit.
// Only one piece of padding is under way at a time, so little is left behind on a thin link.
type trial struct {
	due   time.Duration // the next
	need  float64       // of this one or the last
	steps int
	done  bool // a limit has been seen since it began

	mark    uint64 // that has the padding which is under way, or zero
	padding int
	sent    time.Duration
	began   wire.LinkReport // the answer to its announcement
}

func (t *trial) send(mark uint64, padding int, now time.Duration) {
	t.mark, t.padding, t.sent, t.began = mark, padding, now, wire.LinkReport{}
	t.steps++
}

// startTrial returns the first padding of a trial, if one is due. That is at once if the need has leapt.
func (l *link) startTrial(need float64, troubled bool, now time.Duration) (padding int) {
	t, due := &l.trial, l.trial.due
	if (troubled || now >= l.provenTo && l.trips[1] <= promptly) && l.out.at(now) == 0 {
		due -= trialEvery - troubledEvery
	}
	if t.mark != 0 || need < leastNeed || l.queue.stands(now) || now < due && need < 2*t.need {
		return 0
	}
	*t = trial{due: now + trialEvery, need: need}
	switch known := float64(l.out.at(now)); {
	case l.use >= inUse*need && l.use >= voting.Trickle:
		l.out = limit{}
		return 0
	case known != 0:
		return bounded(known * longPadding.Seconds())
	}
	return bounded(need * firstPadding.Seconds())
}

// continueTrial returns the next padding, if the last has just arrived and has settled nothing.
func (l *link) continueTrial(r *wire.LinkReport, now time.Duration) (padding int) {
	t := &l.trial
	if t.mark == 0 {
		return 0
	}
	if r.Announced == t.mark {
		t.began = *r
	}
	if r.Lanes[padded].Mark < t.mark {
		return 0
	}
	lost := r.Lanes[padded].Mark > t.mark
	t.mark = 0
	took, timed := between(&t.began, r)
	rate := float64(max(took.bytes, uint64(t.padding))) / took.length.Seconds()
	overtook, prompt, roomy := t.began.Announced == 0, now-t.sent <= promptly, min(burstRoom*t.need, voting.Trickle)
	if !lost && !t.done && (overtook && prompt || timed && rate >= roomy && l.trips[1] <= promptly) {
		l.provenTo = now + proofLasts
	}
	switch {
	case lost || t.done || overtook && !prompt:
	case overtook || timed && rate >= max(headroom*t.need, roomy):
		if overtook || !Full(uint64(rate), l.out.rate) {
			l.out = limit{}
		}
	case timed && t.steps < mostSteps:
		return bounded(min(growth*float64(t.padding), rate*longPadding.Seconds()))
	}
	t.due = now + trialEvery
	return 0
}

func bounded(padding float64) int { return int(min(max(padding, leastPadding), mostPadding)) }

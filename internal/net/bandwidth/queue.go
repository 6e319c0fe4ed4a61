package bandwidth

import (
	"time"

	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// A queue must stand for standFor to show a limit. That is longer than a retransmission or
	// a burst takes. No interval counts for more than mostCredit, so a pause of either end shows none.
	standFor, mostCredit = 350 * time.Millisecond, 3 * Every / 2
	// rateIntervals is how many of the latest give the rate.
	rateIntervals = 8
	// rise is how much faster than their first half the second must be, for the rate to count as still rising.
	rise = 1.25
)

// queue follows the reports on one link, to see whether a queue stands before it.
type queue struct {
	last   wire.LinkReport // that answered an announcement
	seenAt time.Duration   // when a report last showed a queue, or zero if the last did not
	runs   [len(lanes)]run
	all    run // whether or not a queue stood
}

// run is the intervals between reports, up to the last, in which a lane always had more to send.
type run struct {
	intervals []interval
	moved     int // how many brought some of the lane's own bytes
}

type interval struct {
	length time.Duration
	bytes  uint64 // of all lanes, since they share the link
}

func (q *queue) stands(now time.Duration) bool { return q.seenAt != 0 && now-q.seenAt < 5*Every }

// observe returns what the link carries, if this report shows that, and otherwise zero.
// A rate that is still rising sets no limit, but one that is known follows it.
func (q *queue) observe(r *wire.LinkReport, limited bool, now time.Duration) (rate uint64) {
	if r.Announced == 0 {
		return 0
	}
	last := q.last
	q.last, q.seenAt = *r, 0
	since, continuous := between(&last, r)
	if !continuous {
		q.all = run{}
	} else {
		q.all.add(since, true)
	}
	for i, lane := range r.Lanes {
		switch run := &q.runs[i]; {
		case !continuous || lane.Mark >= last.Announced:
			run.intervals, run.moved = run.intervals[:0], 0
		case lane.Handling: // it may be the receiver that is slow, and then most reports say so
			run.intervals = run.intervals[min(2, len(run.intervals)):]
		default:
			run.add(since, lane.Bytes > last.Lanes[i].Bytes)
			if q.seenAt = now; limited || !run.rising() {
				rate = max(rate, run.rate())
			}
		}
	}
	return rate
}

// carried is a rate at which bytes have lately arrived, which the link so carries at least.
func (q *queue) carried() uint64 {
	if len(q.all.intervals) < rateIntervals {
		return 0
	}
	return q.all.rate()
}

// between reports false if either end has restarted, or the link has been quiet, or a clock has erred.
func between(a, b *wire.LinkReport) (i interval, ok bool) {
	i.length = b.At - a.At
	for lane := range lanes {
		if b.Lanes[lane].Bytes < a.Lanes[lane].Bytes {
			return i, false
		}
		i.bytes += b.Lanes[lane].Bytes - a.Lanes[lane].Bytes
	}
	return i, a.Announced != 0 && i.length >= 0 && i.length <= 10*Every
}

func (r *run) add(i interval, moved bool) {
	if r.intervals = append(r.intervals, i); len(r.intervals) > rateIntervals {
		r.intervals = r.intervals[1:]
	}
	if moved {
		r.moved++
	}
}

// rate is zero for a lane that does not move at all, as while its connection is being made.
func (r *run) rate() uint64 {
	var credit time.Duration
	for _, i := range r.intervals {
		credit += min(i.length, mostCredit)
	}
	if credit < standFor || r.moved < 2 {
		return 0
	}
	return max(1, uint64(rateOver(r.intervals)))
}

// rising reports that the queue may stand before TCP's window, which is still opening, and not before the link.
// No rate can rise so for long. One under voting.Trickle is too low for that excuse, and arrives in lumps.
func (r *run) rising() bool {
	half := len(r.intervals) / 2
	return half > 0 && rateOver(r.intervals[half:]) > rise*max(rateOver(r.intervals[:half]), voting.Trickle)
}

func rateOver(intervals []interval) float64 {
	var all interval
	for _, i := range intervals {
		all.length, all.bytes = all.length+i.length, all.bytes+i.bytes
	}
	return float64(all.bytes) / all.length.Seconds()
}

// Package hoststat keeps the figures by which a leader judges another host:
// how far behind it is, how fast it catches up, and how often it has failed lately.
package hoststat

import (
	"sort"
	"time"

	"holdout/internal/logpos"
)

// Timeline remembers when the leader synced its recent entries, so that lag is
// measured in time and bytes rather than in entries. Counting from the leader's
// own sync means that a stall shared by all disks is held against nobody.
type Timeline struct {
	points []point
	before uint64 // bytes up to the first point
}

type point struct {
	index logpos.Index
	bytes uint64 // in this term, up to index
	at    time.Duration
}

func (t *Timeline) Add(index logpos.Index, bytes uint64, now time.Duration) {
	if bytes > 0 {
		t.points = append(t.points, point{index, t.Total() + bytes, now})
	}
}

// Forget drops the points before the horizon but the last of them, which then
// stands for all that are older.
func (t *Timeline) Forget(horizon time.Duration) {
	for len(t.points) > 1 && t.points[1].at < horizon {
		t.before, t.points = t.points[0].bytes, t.points[1:]
	}
}

// after is the number of the first point beyond i.
func (t *Timeline) after(i logpos.Index) int {
	return sort.Search(len(t.points), func(k int) bool { return t.points[k].index > i })
}

// Age is how long the leader has had the oldest entry that is missing at i.
func (t *Timeline) Age(i logpos.Index, now time.Duration) time.Duration {
	if k := t.after(i); k < len(t.points) {
		return now - t.points[k].at
	}
	return 0
}

func (t *Timeline) BytesUpTo(i logpos.Index) uint64 { return t.bytesOfFirst(t.after(i)) }

// BytesBefore is the bytes that the leader had synced before a time.
func (t *Timeline) BytesBefore(at time.Duration) uint64 {
	return t.bytesOfFirst(sort.Search(len(t.points), func(k int) bool { return t.points[k].at >= at }))
}

func (t *Timeline) bytesOfFirst(points int) uint64 {
	if points > 0 {
		return t.points[points-1].bytes
	}
	return t.before
}

// NextAfter is the size of the first write beyond i.
func (t *Timeline) NextAfter(i logpos.Index) uint64 {
	k := t.after(i)
	return t.bytesOfFirst(min(k+1, len(t.points))) - t.bytesOfFirst(k)
}

func (t *Timeline) Total() uint64 {
	if len(t.points) == 0 {
		return 0
	}
	return t.points[len(t.points)-1].bytes
}

// Pace measures how fast a follower works through its backlog, over the last
// one to two windows.
type Pace struct{ older, newer paceMark }

type paceMark struct {
	bytes uint64
	at    time.Duration
}

// paceWindow holds many acknowledgments, and is under the third of the lag bound from which the pace is judged.
const paceWindow = time.Second

func (p *Pace) Restart(bytes uint64, now time.Duration) {
	p.older = paceMark{bytes, now}
	p.newer = p.older
}

func (p *Pace) Observe(bytes uint64, now time.Duration) {
	if now-p.newer.at >= paceWindow {
		p.older, p.newer = p.newer, paceMark{bytes, now}
	}
}

// Drains reports whether, at this pace, it gets from bytes to total within limit.
func (p *Pace) Drains(bytes, total uint64, now, limit time.Duration) bool {
	done := float64(bytes - min(bytes, p.older.bytes))
	return float64(total-bytes)*(now-p.older.at).Seconds() <= done*limit.Seconds()
}

package engine

import (
	"math"
	"strconv"
	"time"

	"holdout/internal/codec"
)

// Time is the log's time, in nanoseconds: a stopwatch, which began at the Unix time. Each executed command has a
// stamp of its own, greater than all before it, so a Time also names a moment in
// the history: that is what WATCH remembers.
type Time int64

// TimeOf converts a reading of a wall clock.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

func (t Time) add(d time.Duration) Time {
	if t > math.MaxInt64-Time(d) {
		return math.MaxInt64
	}
	return t + Time(d)
}

func (t Time) millis() int64 { return int64(t) / int64(time.Millisecond) }

// Skew is the time of day, less the log's time. It serves only the commands that name a time of day, when they run.
// It is whole milliseconds, and zero before format.Second.
type Skew time.Duration

// OfDay is the time of day at t.
func (t Time) OfDay(skew Skew) Time { return t + Time(skew) }

func (s Skew) millis() int64 { return time.Duration(s).Milliseconds() }

// skewFollows stands in the place of an Uptime, which is never negative.
const skewFollows = math.MinInt64

// AppendTimes encodes the clocks of a position in the log. A skew of zero adds no byte.
func AppendTimes(b []byte, t Time, skew Skew, uptime Uptime) []byte {
	if b = codec.AppendInt(b, t); skew != 0 {
		b = codec.AppendInt(codec.AppendInt(b, int64(skewFollows)), skew)
	}
	return codec.AppendInt(b, uptime)
}

// ReadTimes decodes what AppendTimes wrote.
func ReadTimes(r *codec.Reader) (t Time, skew Skew, uptime Uptime) {
	if t, uptime = Time(r.Int()), Uptime(r.Int()); uptime == skewFollows {
		if skew, uptime = Skew(r.Int()), Uptime(r.Int()); skew == 0 || uptime == skewFollows {
			r.Fail()
		}
	}
	return t, skew, uptime
}

// Uptime is for how long the cluster has been writable, in all, as of some point
// in the log. Settled ids age by it and not by Time: a client cannot repeat a
// command during an outage, so an outage must not use up its chance to.
type Uptime time.Duration

// deadline is the last millisecond of the log's time in which a key or a hold is alive; zero
// means none. Redis accepts lifetimes that do not fit in a Time, hence the unit.
type deadline int64

// deadlineAfter is ms milliseconds after now, unless that overflows.
func deadlineAfter(now Time, ms int64) (deadline, bool) {
	return deadline(now.millis() + ms), ms <= math.MaxInt64-now.millis()
}

// deadlineOf is deadlineAfter, unless the flags say that ms is a time of day.
func (m *machine) deadlineOf(f flags, ms int64) (deadline, bool) {
	if f.has(flagAbsolute) {
		return deadline(shifted(ms, -m.skew.millis())), true
	}
	return deadlineAfter(m.now, ms)
}

// shifted moves a time in milliseconds. A positive one stays so, since zero means none.
func shifted(ms, by int64) int64 {
	switch {
	case ms <= 0:
		return ms
	case by > math.MaxInt64-ms:
		return math.MaxInt64
	}
	return max(1, ms+by)
}

// Timing tells what a batch has to do with the time. If it is timed, some command sets a deadline, tells the
// time, or is a script, which may do either. Otherwise its answers depend only on the deadlines under these keys.
func (b Batch) Timing() (timed bool, mayMeet [][]byte) {
	for _, c := range b.Commands {
		c.eachPart(func(o operation) {
			switch o.code {
			case opTransfer, opOpen, opBalance, opLookup, opMSet:
				return
			case opExpire, opTTL, opPTTL, opTime, opEval:
				timed = true
			case opHold:
				o.numbers.number() // the amount
				timed = timed || o.numbers.number() != 0
				return
			case opGetEx:
				timed = timed || o.numbers.number() != 0
			case opSet, opSetEx:
				if timed = timed || o.numbers.number() != 0; !o.flags.has(setReads) {
					return
				}
			}
			for o.keys.left > 0 && !timed {
				mayMeet = append(mayMeet, o.keys.bytes())
			}
		})
		if timed {
			return true, nil
		}
	}
	return false, mayMeet
}

// MeetsDeadline reports whether one of the keys has a deadline that the log's time has not passed, and the present has.
// A command on that key must wait: to call it expired could be early, and to call it alive could be late.
func (x *Executor) MeetsDeadline(keys [][]byte, present Time) bool {
	now := max(x.now, x.wall)
	if present <= now {
		return false
	}
	for _, key := range keys {
		var d deadline
		switch record, _ := x.view(key); {
		case record == nil:
		case key[0] == NamespaceKey:
			d = decodeItem(key, record).deadline
		case key[0] == NamespaceID && state(record[0]) == stateHeld:
			d = decodeDecision(key, record).deadline
		}
		if d.passed(present) && !d.passed(now) {
			return true
		}
	}
	return false
}

// reply answers TIME: seconds and microseconds.
func (t Time) reply() Reply {
	decimal := func(n Time) Reply { return Bulk(strconv.AppendInt(nil, int64(n), 10)) }
	return Array(decimal(t/Time(time.Second)), decimal(t%Time(time.Second)/Time(time.Microsecond)))
}

// due is the first Time past d, or zero if there is none.
func (d deadline) due() Time {
	if d == 0 || int64(d) >= Time(math.MaxInt64).millis() {
		return 0
	}
	return Time(d+1) * Time(time.Millisecond)
}

func (d deadline) passed(now Time) bool { return d != 0 && now.millis() > int64(d) }

package logclock

import (
	"cmp"
	"math"
	"time"

	"holdout/internal/codec"
	"holdout/internal/posting"
)

// Times holds the readings of the log's clocks at one position, and the rules by which records age.
// Every entry carries them, and they travel with whatever describes the state at that position: a store's mark, its answers and a backup.
// The JSON names are those of a backup's manifest.
type Times struct {
	Time   Time   `json:"time"`           // not before any stamp up to the position, and before every later stamp
	Skew   Skew   `json:"skew,omitempty"` // the time of day, less Time
	Uptime Uptime `json:"uptime"`         // never less than at an earlier position

	// The rest is zero before format.Third.

	IDRetention time.Duration `json:"id_retention,omitempty"` // the one in force
	IDWindow    time.Duration `json:"id_window,omitempty"`    // how far back ids are remembered; after a raise it grows to IDRetention, and after a fork beyond
	// ExpiryPaused keeps every hold open, from a restore or a forced recovery until an operator ends that.
	ExpiryPaused bool   `json:"expiry_paused,omitempty"`
	Era          uint64 `json:"era,omitempty"` // see Executor.EnterEra

	// A forced recovery or a restore is a fork: the postings after it use the numbers of any that it has lost again.
	// FirstFork and LastFork are the lowest and the highest number that has followed a fork, or zero if there was none.
	FirstFork uint64 `json:"first_fork,omitempty"`
	LastFork  uint64 `json:"last_fork,omitempty"`

	// ForkedAt is the Time from which a fork has given up writes, and the next two were the Uptime and the IDRetention then.
	// They are zero once expiry is resumed, and before format.Sixth.
	ForkedAt        Time          `json:"forked_at,omitempty"`
	ForkedUptime    Uptime        `json:"forked_uptime,omitempty"`
	ForkedRetention time.Duration `json:"forked_retention,omitempty"`
	// ForkMayBeLate means that the time since ForkedAt may have passed with no history at all: in a backup, or because ForkedAt is unknown.
	ForkMayBeLate bool `json:"fork_may_be_late,omitempty"`
	// Revived is of the forks after which expiry has been resumed. It is zero before format.Sixth.
	Revived Revived `json:"revived,omitzero"`
	// HoldLag is how far the clock of the holds is behind Time. It never falls. See Executor.SetHoldClock.
	HoldLag time.Duration `json:"hold_lag,omitempty"`
	// Postings is the number of the last one, and PostingTime is the time in its cursor. Before the first they are PostingBase and zero.
	Postings    uint64 `json:"postings,omitempty"`
	PostingTime uint64 `json:"posting_time,omitempty"`
	// PostingFloor is the least time for later postings, or zero while that is PostingTime. See ClosedUntil.
	PostingFloor uint64 `json:"posting_floor,omitempty"`
	// Gaps are the postings that no reader may be given. See JoinedWith.
	Gaps posting.Gaps `json:"gaps,omitempty"`

	// PostingRetention is the posting_retention in force, or zero if none is set. PostingLag is how far
	// PostingHorizon is behind Horizon. Both are zero before format.Fifth.
	PostingRetention time.Duration `json:"posting_retention,omitempty"`
	PostingLag       time.Duration `json:"posting_lag,omitempty"`

	// FirstInFifth is the number of the first posting that is made in format.Fifth, or zero before that format.
	FirstInFifth uint64 `json:"first_in_fifth,omitempty"`

	// Importing holds from the first entry of a cluster that was made so, until an operator resumes expiry. See the engine's import.go.
	Importing bool `json:"importing,omitempty"`
	// PostingBase is the number before that of the cluster's first posting. It is zero unless the cluster was made for an import.
	PostingBase uint64 `json:"posting_base,omitempty"`

	// WaitlistSlots and WaitlistIncomplete were written by release 1.3.0. They are decoded and encoded, and no executor reads or sets them.
	WaitlistSlots      uint64 `json:"waitlist_slots,omitempty"`
	WaitlistIncomplete bool   `json:"waitlist_incomplete,omitempty"`
}

// fields lists what was added after format.Second.
func (t *Times) fields(f *codec.Fields) {
	codec.IntField(f, 1, &t.IDRetention)
	codec.IntField(f, 2, &t.IDWindow)
	codec.BoolField(f, 3, &t.ExpiryPaused)
	codec.UintField(f, 4, &t.Era)
	codec.UintField(f, 5, &t.FirstFork)
	codec.UintField(f, 6, &t.LastFork)
	codec.IntField(f, 8, &t.HoldLag)
	codec.UintField(f, 9, &t.Postings)
	codec.UintField(f, 10, &t.PostingTime)
	codec.UintField(f, 11, &t.PostingFloor)
	codec.TextField(f, 12, &t.Gaps)
	codec.UintField(f, 13, &t.WaitlistSlots)
	codec.BoolField(f, 14, &t.WaitlistIncomplete)
	codec.IntField(f, 15, &t.PostingRetention)
	codec.IntField(f, 16, &t.PostingLag)
	codec.UintField(f, 17, &t.FirstInFifth)
	codec.BoolField(f, 18, &t.Importing)
	codec.UintField(f, 19, &t.PostingBase)
	codec.IntField(f, 20, &t.ForkedAt)
	codec.IntField(f, 21, &t.ForkedRetention)
	codec.IntField(f, 22, &t.Revived.Horizon)
	codec.UintField(f, 23, &t.Revived.AllBelow)
	codec.BoolField(f, 24, &t.ForkMayBeLate)
	codec.IntField(f, 25, &t.ForkedUptime)
}

// Revived describes the ids that a lost history may have forgotten, and that going back has made known again.
type Revived struct {
	Horizon  Uptime `json:"horizon,omitempty"`   // the furthest that the horizon of that history can have come
	AllBelow uint64 `json:"all_below,omitempty"` // every id whose first posting has a lower number, even that of an open hold
}

// skewFollows stands in the place of an Uptime, which is never negative.
const skewFollows = math.MinInt64

// AppendTimes appends the encoding of t, which a varint or nothing must follow. A skew of zero adds no byte.
func AppendTimes(b []byte, t Times) []byte {
	if b = codec.AppendInt(b, t.Time); t.Skew != 0 {
		b = codec.AppendInt(codec.AppendInt(b, int64(skewFollows)), t.Skew)
	}
	return codec.AppendFields(codec.AppendInt(b, t.Uptime), t.fields)
}

// ReadTimes decodes what AppendTimes wrote.
func ReadTimes(r *codec.Reader) Times {
	t := Times{Time: Time(r.Int()), Uptime: Uptime(r.Int())}
	if t.Uptime == skewFollows {
		if t.Skew, t.Uptime = Skew(r.Int()), Uptime(r.Int()); t.Skew == 0 || t.Uptime == skewFollows {
			r.Fail()
		}
	}
	r.Fields(t.fields)
	return t
}

// LastPosting is the cursor of the latest posting. Its Time is zero if there is none.
func (t Times) LastPosting() posting.Cursor {
	return posting.Cursor{Time: t.PostingTime, Number: t.Postings}
}

// Horizon is the Uptime up to which settled ids are forgotten.
func (t Times) Horizon() Uptime { return t.Uptime - Uptime(t.IDWindow) }

// PostingHorizon is the Uptime up to which postings have lapsed.
func (t Times) PostingHorizon() Uptime { return t.Horizon() - Uptime(t.PostingLag) }

// PostingsKeptFor is the retention of postings that is in force.
func (t Times) PostingsKeptFor() time.Duration { return max(t.PostingRetention, t.IDRetention) }

// IDsKeptFor is an age below which no id has been forgotten. After a raise it is less than the retention, until that has passed.
func (t Times) IDsKeptFor() time.Duration {
	if t.Horizon() == 0 {
		return t.IDRetention
	}
	return min(t.IDWindow, t.IDRetention) // it is wider while expiry is paused, but that can end at any moment
}

// ClosedUntil is the least time that any later posting can have, in Unix milliseconds.
func (t Times) ClosedUntil() uint64 { return max(t.PostingTime, t.PostingFloor) }

// JoinedWith gives the times of a state that is put together from stores at these times and stores at earlier ones, with no
// client's write in between. Nothing can tell which of the expiries in between that state has, so their postings become a gap.
func (t Times) JoinedWith(earlier Times) Times {
	if earlier.Postings < t.Postings {
		t.Gaps = t.Gaps.With(posting.Gap{First: posting.Cursor{Time: earlier.ClosedUntil(), Number: earlier.Postings + 1}, Last: t.LastPosting()})
	}
	return t
}

// Restored gives the times at which a new cluster starts from a backup that has these.
func (t Times) Restored() Times {
	t.ExpiryPaused, t.ForkMayBeLate, t.Era = true, true, 0
	if t.ForkedAt == 0 {
		t.ForkedAt, t.ForkedUptime, t.ForkedRetention = t.Time, t.Uptime, t.IDRetention
	}
	t.FirstFork, t.LastFork = ForksAfter(t.FirstFork, t.Postings)
	return t
}

// ForksAfter gives Times.FirstFork and Times.LastFork after another fork, which keeps so many postings.
func ForksAfter(firstFork, kept uint64) (first, last uint64) {
	return cmp.Or(firstFork, kept+1), kept + 1
}

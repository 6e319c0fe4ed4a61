package schema

import (
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/logclock"
	"holdout/internal/trail"
)

// A TrailRecord is how an entry of the trail is kept, since format.Sixth. It lapses as a posting does that was made with it.
// Unlike a posting it lies in Pebble, and a sweep deletes it.
type TrailRecord struct {
	trail.Entry
	Kept    logclock.Uptime // when the entry was last changed
	CheckAt logclock.Time
}

// Lapses is the Times.PostingHorizon from which the record counts as absent.
func (t TrailRecord) Lapses() logclock.Uptime { return logclock.Seconds(t.ForgetAt()) }

func (t TrailRecord) ForgetAt() int64 { return int64(time.Duration(t.Kept)/time.Second) + 2 }

func (t TrailRecord) Encode() []byte {
	return t.Append(codec.AppendInt(codec.AppendInt(nil, t.Kept), t.CheckAt))
}

// DecodeTrail takes a record that is Sound.
func DecodeTrail(key, record []byte) TrailRecord {
	r := codec.NewReader(record)
	t := TrailRecord{Kept: logclock.Uptime(r.Int()), CheckAt: logclock.Time(r.Int())}
	if t.Entry = trail.Read(r); string(key) != string(t.ID.Key()) {
		r.Fail()
	}
	MustBeWhole(r, key, record)
	return t
}

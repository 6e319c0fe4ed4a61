package export

import (
	"context"
	"encoding/binary"
	"strings"
	"time"

	"holdout/internal/codec"
	"holdout/internal/trail"
)

type trailRow struct {
	Time      time.Time `parquet:"time,timestamp(millisecond)"`
	User      string    `parquet:"user,dict"`
	Address   string    `parquet:"address"`
	Action    string    `parquet:"action,dict"`
	Arguments string    `parquet:"arguments"`
	Outcome   string    `parquet:"outcome"`
}

func (r trailRow) spell(l *line) {
	l.time(r.Time)
	l.texts(r.User, r.Address, r.Action, r.Arguments, r.Outcome)
}

// A TrailSource visits entries in any order, and maybe several times.
type TrailSource func(ctx context.Context, visit func(trail.Entry) error) error

// The work directory has each entry under its ID, and then once more under its time. So memory does not grow with the trail.
const byID, byTime = "i", "t"

// Trail exports the entries from one moment until just before another, oldest first. A zero moment is no bound. It always begins anew.
func Trail(ctx context.Context, o Options, source TrailSource, from, until time.Time) (rows uint64, err error) {
	var state written
	work, _, err := open(o, "the trail", &state)
	if err != nil {
		return 0, err
	}
	defer work.Close(&err)
	out := newParts[trailRow](work, o.Format, &state)
	defer out.abandon()
	each := func(prefix string, visit func(trail.Entry) error) error {
		if err := work.Checkpoint(); err != nil {
			return err
		}
		return work.Each(func(name string, record []byte) error {
			if !strings.HasPrefix(name, prefix) {
				return ctx.Err()
			}
			return visit(trail.Read(codec.NewReader(record)))
		})
	}
	if err = out.reset(nil); err != nil {
		return 0, err
	}
	err = source(ctx, func(e trail.Entry) error {
		name := byID + string(e.ID[:])
		known, err := work.Get(name)
		if err != nil {
			return err
		} else if known != nil {
			e = trail.Read(codec.NewReader(known)).Merge(e)
		}
		work.Put(name, e.Append(nil))
		return work.CheckpointIfDue()
	})
	if err != nil {
		return 0, err
	}
	err = each(byID, func(e trail.Entry) error {
		if at := time.UnixMilli(e.Millis); !at.Before(from) && (until.IsZero() || at.Before(until)) {
			work.Put(string(append(binary.BigEndian.AppendUint64([]byte(byTime), uint64(e.Millis)), e.ID[:]...)), e.Append(nil))
		}
		return work.CheckpointIfDue()
	})
	if err != nil {
		return 0, err
	}
	err = each(byTime, func(e trail.Entry) error {
		return out.add(trailRow{time.UnixMilli(e.Millis).UTC(), Text(e.User), Text(e.Address), Text(e.Action), Text(e.Arguments), Text(e.Outcome)})
	})
	if err != nil {
		return 0, err
	}
	return state.Rows, out.join(ctx, o.File)
}

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/process"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store"
)

const (
	// lapsingOneIn of the built ids, the oldest, lapse at one instant. That is a dozen generations.
	lapsingOneIn = 5
	// idsPerBeat share an age. It is about a second of one store's share of the peak.
	idsPerBeat = 10_000
)

// appendBuiltID makes 32 characters that look random, and can be made again.
func appendBuiltID(b []byte, n int64) []byte {
	random, bits := rand.NewPCG(uint64(n), 1), [16]byte{}
	binary.BigEndian.PutUint64(bits[:], random.Uint64())
	binary.BigEndian.PutUint64(bits[8:], random.Uint64())
	return hex.AppendEncode(b, bits[:])
}

// build gives the store its ids before it starts, oldest first as the log would have, in minutes instead of a day.
func (s *site) build(ctx context.Context, o options) error {
	s.cluster.RestoredFrom = "built"
	config := process.Config{
		Layout: cluster.NewLive(s.cluster), Self: theStore, Dir: s.folder(theStore), Clock: clock.System(), Logger: slog.Default(),
	}
	return store.Build(ctx, config, backupfile.Moment{Times: engine.Times{Time: logclock.TimeOf(time.Now())}}, func(visit backupfile.Visitor) error {
		key, record := []byte{engine.NamespaceID}, []byte(nil)
		for n := range o.ids {
			if n%idsPerBeat == 0 {
				life := o.lapseAt
				if n >= o.ids/lapsingOneIn {
					life = o.load.Duration + time.Hour + time.Duration(n/idsPerBeat)*time.Second
				}
				record = s.postedRecord(life)
			}
			if err := visit(appendBuiltID(key[:1], n), record); err != nil {
				return err
			}
		}
		return nil
	})
}

// nothing is a view of the empty state.
type nothing struct{}

func (nothing) Lookup([]byte) ([]byte, bool) { return nil, true }

// postedRecord is what a transfer leaves under its id, which lapses when the horizon reaches life.
func (s *site) postedRecord(life time.Duration) []byte {
	x := engine.NewExecutor(nothing{}, engine.Entry{Times: engine.Times{Uptime: engine.Uptime(life)}}, life, s.cluster.HashSecret)
	for _, line := range []string{"OPEN a 1000000", "OPEN b 0", "TRANSFER t a b 250"} {
		c, _ := engine.Parse(bytes.Fields([]byte(line)))
		x.Run(c)
	}
	for _, e := range x.Finish().Effects {
		if e.Key[0] == engine.NamespaceID {
			return e.Value
		}
	}
	panic("a transfer left no id")
}

// lookUpBuilt draws evenly from the built ids. Those that lapse are asked about only well before or after that.
func (p *past) lookUpBuilt(int64) *question {
	n, right := rand.Int64N(p.ids), hasState("posted")
	if since := time.Since(p.began) - p.lapseAt; n < p.ids/lapsingOneIn && since.Abs() < 2*margin {
		return nil
	} else if n < p.ids/lapsingOneIn && since > 0 {
		right = is(nil)
	}
	return &question{[]any{"LOOKUP", string(appendBuiltID(nil, n))}, right}
}

package maintenance

import (
	"strings"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/recovery"
)

// sea has all up to a minute ago, and the witness has heard of ten more seconds. The log's stopwatch is off.
func TestTheTimeOfTheLossIsATimeOfDayAndNeverTooLate(t *testing.T) {
	const hour = int64(time.Hour)
	parted := time.Now().Add(-time.Minute)
	for name, c := range map[string]struct {
		stopwatch           int64 // ahead of the true time
		log, store, witness int64 // the skew that each tells
		slack, early        time.Duration
	}{
		"clocks were set back before":              {stopwatch: hour, log: -hour, store: -hour, witness: -hour},
		"clocks were set forward before":           {stopwatch: -hour, log: hour, store: hour, witness: hour},
		"clocks were set back afterwards":          {stopwatch: hour, witness: -hour},
		"clocks went wrong afterwards":             {witness: hour},
		"a witness of format 6 has no skew":        {stopwatch: -hour, log: hour, store: hour, early: time.Hour},
		"nor has it one when clocks were set back": {stopwatch: hour, log: -hour, store: -hour},
		"only this machine has the correct time":   {stopwatch: hour, slack: 10 * time.Minute},
	} {
		layout := cluster.Loopback([]string{"ash", "sea"}, []string{"nyc"}, 1, 1)
		at, end := parted.UnixNano()+c.stopwatch, logpos.Position{Term: 2, Index: 100}
		era := recovery.Era{}.SuccessorAt(2, end)
		r := &Recovery{founder: "sea/log", era: era, survivors: &survivors{
			members: members{layout: layout},
			logs:    map[cluster.Process]logapi.Remains{"sea/log": {Era: era, Bulletin: protocol.Bulletin{Tally: protocol.Tally{Writes: 5, Time: uint64(at), Skew: c.log}}}},
			stores: map[cluster.Process]storeapi.RecoveryInventory{"sea/store-0": {
				At: backupfile.Moment{Term: 2, Index: 100, Writes: 5, Times: engine.Times{Time: engine.Time(at), Skew: engine.Skew(c.store)}},
			}},
			witnesses: map[cluster.Process]witnessapi.Status{"nyc/witness": {Voting: voting.WitnessStatus{
				Marker:   logpos.Position{Term: 2, Index: 200},
				Bulletin: protocol.Bulletin{Tally: protocol.Tally{Writes: 6, Time: uint64(at + int64(10*time.Second)), Skew: c.witness}},
			}}},
		}}
		_, rest, _ := strings.Cut(r.Warning(), "acknowledged after ")
		text, _, _ := strings.Cut(rest, " UTC")
		shown, err := time.Parse(time.DateTime, text)
		if late := shown.Sub(parted); err != nil || late > c.slack || late < -time.Second-c.early {
			t.Errorf("%s: it names %q, which is %v after the last write that is kept (%v)", name, text, late, err)
		}
	}
}

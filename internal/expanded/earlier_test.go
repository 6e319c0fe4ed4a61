package expanded

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded/earlier"
	"holdout/internal/format"
	"holdout/internal/lab/storetest"
)

// Within each kind of record, the order must be the same too, since archives keep it.
func TestTheNewPathGivesWhatTheEarlierOneGave(t *testing.T) {
	byKind := func(effects []engine.Effect) (kinds [256][]engine.Effect) {
		for _, e := range effects {
			kinds[e.Key[0]] = append(kinds[e.Key[0]], e)
		}
		return kinds
	}
	var records Records
	var before earlier.Records
	compared := 0
	for seed := range uint64(20) {
		payments, random := storetest.NewPayments(seed), rand.New(rand.NewPCG(seed, 3))
		for range 300 {
			data := payments.Next(random.IntN(1 << random.IntN(10)))
			entry, old := must(Decode(data, cluster.KnownSecret)), must(earlier.Expand(data, cluster.KnownSecret))
			for _, wanted := range dealt(1 + random.IntN(8)) {
				for _, active := range []format.Version{format.Fourth, format.Fifth} {
					err := records.Unfold(received(frameFor(entry, wanted, active)), wanted, cluster.KnownSecret)
					if compared += len(records.Effects); err != nil || !reflect.DeepEqual(byKind(records.Effects), byKind(old.Cut(wanted).Effects)) {
						t.Fatalf("seed %d: a store's effects differ: %v", seed, err)
					}
				}
			}
			old.ReadRecords(&before)
			err := entry.ReadRecords(&records)
			if err != nil || len(before.Effects)+len(records.Effects) > 0 && (!reflect.DeepEqual(records.Applied, before.Applied) || !reflect.DeepEqual(records.Hashes, before.Hashes)) {
				t.Fatalf("seed %d: the memory's effects differ: %v", seed, err)
			}
		}
	}
	t.Log(compared, "effects were compared")
}

package store

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

func TestEntriesThatBreakTheLogsPromisesAreRefused(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(m *wire.Apply, whole []wire.Applied){
		"a gap":             func(m *wire.Apply, _ []wire.Applied) { m.Entries = slices.Delete(m.Entries, 2, 3) },
		"a term that falls": func(m *wire.Apply, _ []wire.Applied) { m.Entries[2].Position.Term-- },
		"keys placed by another secret": func(m *wire.Apply, whole []wire.Applied) {
			other := cluster.KnownSecret
			other[0]++
			for i := range m.Entries {
				m.Entries[i].Effects = nil
				for _, e := range whole[i].Effects {
					if m.Partitions.Has(cluster.PartitionOf(other, e.Key)) {
						m.Entries[i].Effects = append(m.Entries[i].Effects, e)
					}
				}
			}
		},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			r.log("two").silent.Store(true)
			s := r.start("two/store-0")
			whole := r.Apply(db.Genesis, r.Churn(10))
			m := cutDown(whole, s.owned())
			spoil(m, whole.Entries)
			s.receive(t.Context(), s.ownLog(), wire.Encode(m))
			time.Sleep(time.Second)
			if status := s.Status(); status.Applied.Index > db.Genesis || !status.Serving {
				t.Fatalf("it is at %v, with the problem %q", status.Applied, status.Problem)
			}
			r.log("two").silent.Store(false)
			s.expectAll()
		}))
	}
}

package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/expanded"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

func TestEntriesThatAreUnfoldedAheadAreAppliedInOrderUpToABadOne(t *testing.T) {
	t.Run("with repeats", simtest.Subtest(func(t *testing.T) {
		const count, repeated, bad = 9, 2, 7
		payments, all := storetest.NewPayments(1), cluster.AllPartitions()
		var entries []wire.Applied
		var log [][]byte
		for i := range count {
			log = append(log, payments.Next(4000))
			entry, err := expanded.Decode(log[i], cluster.KnownSecret)
			if err != nil {
				t.Fatal(err)
			}
			part, err := entry.Cut(all, format.Newest)
			if err != nil || expanded.WorthAhead(1, len(part.Folded)) == 0 {
				t.Fatalf("an entry has only %d bytes of postings, or the error %v", len(part.Folded), err)
			}
			part.Position = logpos.Position{Term: 1, Index: logpos.Index(i + 1)}
			entries = append(entries, part)
		}
		d, err := openAlone(t, vfs.NewMem())
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close(false)
		a := &applier{Environment: d.Environment}

		spoiled := slices.Clone(entries)
		spoiled[bad].Folded = spoiled[bad].Folded[:len(spoiled[bad].Folded)-1]
		if !a.takeAll(t.Context(), d, entries[:repeated], all) || a.takeAll(t.Context(), d, spoiled, all) || d.Applied().Index != bad {
			t.Fatalf("it is at %v, and the entry after %d is bad", d.Applied().Position, bad)
		}
		if !a.takeAll(t.Context(), d, entries, all) {
			t.Fatal("it has refused the sound entries")
		}

		want, fetch := map[string][]byte{}, &wire.Fetch{At: count}
		for _, data := range log {
			for _, e := range storetest.EffectsOf(data) {
				if e.Key[0] == engine.NamespaceAccount || e.Key[0] == engine.NamespaceID {
					want[string(e.Key)], fetch.Keys = e.Value, append(fetch.Keys, e.Key)
				}
			}
		}
		got, err := d.Read(fetch, func() error { return nil })
		if err != nil {
			t.Fatal(err)
		}
		for n, key := range fetch.Keys {
			if !bytes.Equal(got.Values[n], want[string(key)]) {
				t.Fatalf("it has %x under %q, want %x", got.Values[n], key, want[string(key)])
			}
		}
	}))
}

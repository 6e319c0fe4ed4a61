package db

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
)

// An heir in a later era inherits from no position, because the numbers of its postings may have been used again.
func TestANewEraVoidsTheInheritedSumsOfPostings(t *testing.T) {
	for postings, kept := range map[uint64]bool{0: false, 7: true} {
		r := newRebuild(t, true)
		r.Amend(func(parts *PartitionState) { parts.Inherited.From.Postings = postings })
		key := storetest.Key(engine.NamespaceAccount, 1)
		p := cluster.PartitionOf(r.Secret, key)
		r.unsavedSums[postingSumsKey(p)] = []byte("inherited")
		must(t, r.seal())
		r.receive(key, "peer")
		r.write()
		must(t, r.writeBack())
		r.crash()
		v, err := r.ViewHolding(Latest, Only(p))
		must(t, err)
		if saved, err := v.PostingSums(p); err != nil || (saved != nil) != kept {
			t.Errorf("after a position with %d postings the sums are %q: %v", postings, saved, err)
		}
		v.Close()
	}
}

func TestADigestThatOutlivesItsPartitionSavesNothing(t *testing.T) {
	r := newRebuild(t, false)
	p := r.receive(storetest.Key(engine.NamespaceAccount, 1), "peer")
	r.write()
	v, err := r.ViewHolding(Latest, Only(p))
	must(t, err)
	defer v.Close()
	r.Amend(func(parts *PartitionState) { parts.Incarnation[p]++ }) // it was dropped, and has arrived again
	v.SavePostingSums(p, []byte("of the earlier copy"))

	later, err := r.ViewHolding(Latest, Only(p))
	must(t, err)
	defer later.Close()
	if saved, err := later.PostingSums(p); saved != nil || err != nil {
		t.Errorf("the new copy has the sums %q: %v", saved, err)
	}
	later.SavePostingSums(p, []byte("of the new copy"))
	if saved, err := v.PostingSums(p); saved != nil || err != nil {
		t.Errorf("the earlier copy has the sums %q: %v", saved, err)
	}
}

// After a crash and a forced recovery, other postings may get the numbers of those that the archives have lost.
func TestTheSumsOfPostingsReachPebbleOnlyWithTheManifests(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		r := newRebuild(t, false)
		p := r.receive(storetest.Key(engine.NamespaceAccount, 1), "peer")
		r.write()
		must(t, r.writeBack())
		v, err := r.ViewHolding(Latest, Only(p))
		must(t, err)
		v.SavePostingSums(p, []byte("sums"))
		if v.Close(); sealed {
			must(t, r.seal())
		}
		r.crash()
		v, err = r.ViewHolding(Latest, Only(p))
		must(t, err)
		if saved, err := v.PostingSums(p); err != nil || (saved != nil) != sealed {
			t.Errorf("sealed is %v, and the sums are %q: %v", sealed, saved, err)
		}
		v.Close()
	}
}

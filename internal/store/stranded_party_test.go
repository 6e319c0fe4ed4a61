package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/repair"
	"holdout/internal/wire"
)

// strand restarts a store after its log has gone on and forgotten the entries in between.
func (r *rig) strand(s *running) *running {
	disk := s.crashAfterFlush()
	r.settleIDs("missed", 5, 1)
	r.trim(s.self.Place())
	s = s.restartOn(disk)
	r.eventually("it is stranded", func() bool {
		_, problem := s.databases.Serving()
		return errors.As(problem, new(repair.Stranded))
	})
	return s
}

func TestAStrandedCopyIsExportedOnlyAsEvidence(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		want := r.settleIDs("had", 5, 1)
		stood := r.Last()
		s := r.strand(r.startSite("one")[0])
		pin := storeapi.PinRequest{Backup: 1, At: stood, Partitions: cluster.AllPartitions()}
		_, listing := s.inventory(t.Context(), struct{}{})
		if _, pinning := s.pinPosition(t.Context(), pin); listing == nil || pinning == nil {
			t.Errorf("an ordinary backup gets %v and %v", listing, pinning)
		}

		if stock, err := s.evidence(t.Context(), struct{}{}); err != nil || stock.Applied != stood || stock.Partitions != pin.Partitions {
			t.Errorf("it offers %+v, %v", stock, err)
		}
		pin.Disputed = true
		at, err := s.pinPosition(t.Context(), pin)
		got := map[string]bool{}
		for p := range pin.Partitions.All() {
			var file closingBuffer
			if err = errors.Join(err, s.export(t.Context(), storeapi.Part{Backup: 1, Partition: p}, &file)); err == nil {
				_, err = backupfile.Read(&file, cluster.KnownSecret, p, at, func(key, _ []byte) error { got[string(key)] = true; return nil })
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if slices.Sort(want); !slices.Equal(slices.Sorted(maps.Keys(got)), want) {
			t.Errorf("it exported %d ids of %d", len(got), len(want))
		}
	})
}

func TestTheRightCopyOfADisputedPartitionReturnsToServiceWithoutItsLog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.cluster.SetRuling(0, cluster.Ruling{Disputed: true, Trusted: r.cluster.Stores("one"), Suspects: r.cluster.Stores("two")})
		r.BeginTerm(3, 0x33) // as every term has a mark since format 6
		r.Churn(20)
		r.startSite("two")
		s := r.strand(r.startSite("one")[0])
		time.Sleep(10 * time.Second)
		if _, problem := s.databases.Serving(); problem != nil {
			t.Fatal(problem)
		}
	})
}

// A dispute is an absence of the store with the right copy of partition 0. Site two has a wrong balance there, and has lost a key.
type dispute struct {
	*absence
	account, key, stream, endedStream []byte
}

func keyInPartitionZero(namespace byte, name string) []byte {
	for i := 0; ; i++ {
		if key := fmt.Appendf(nil, "%c%s%d", namespace, name, i); cluster.PartitionOf(cluster.KnownSecret, key) == 0 {
			return key
		}
	}
}

func newDispute(t *testing.T) *dispute {
	d := &dispute{
		absence: newAbsence(t), account: keyInPartitionZero(engine.NamespaceAccount, "alice"), key: keyInPartitionZero(engine.NamespaceKey, "key"),
		stream: keyInPartitionZero(engine.NamespaceStream, "busy"), endedStream: keyInPartitionZero(engine.NamespaceStream, "ended"),
	}
	d.cluster.SetRuling(0, cluster.Ruling{Disputed: true, Suspects: []cluster.Process{"one/store-0", "two/store-0"}})
	d.trade(20, 20)
	d.add([]engine.Effect{{Key: d.account, Value: []byte("wrong")}, {Key: d.key}, {Key: d.stream, Value: []byte("old")}, {Key: d.endedStream, Value: []byte("old")}})
	d.sources = d.startSite("two")
	for _, s := range d.sources {
		s.awaitFlushed(d.Last())
	}
	for i, e := range d.All()[d.Last()].Effects {
		if slices.Equal(e.Key, d.account) || slices.Equal(e.Key, d.key) {
			d.All()[d.Last()].Effects[i].Value = []byte("right")
		}
	}
	d.away = d.startSite("one")[0]
	d.disk = d.away.crashAfterFlush()
	return d
}

// goOn adds what a cluster writes while it refuses partition 0, until that has had a block of postings too.
func (d *dispute) goOn() {
	d.add([]engine.Effect{{Key: d.stream, Value: []byte("new")}, {Key: d.endedStream}})
	for blocks := 0; blocks == 0; {
		d.postings.Pass(time.Second)
		d.add(slices.DeleteFunc(d.postings.Effects(500, 2), func(e engine.Effect) bool {
			disputed := cluster.PartitionOf(cluster.KnownSecret, e.Key) == 0
			if disputed && e.Key[0] == stored.BlockNamespace {
				blocks++
			}
			return disputed && e.Key[0] != stored.BlockNamespace
		}))
	}
}

func TestAPartyKeepsItsSideOfADisputeThroughAnOutage(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		d.goOn()
		d.sources[0] = d.sources[0].restartOn(d.sources[0].crashAfterFlush())
		s := d.comeBack(d.disk)
		s.expectAll()
		got := s.fetch(wire.Fetch{At: d.Last(), Keys: [][]byte{d.account, d.key, d.stream, d.endedStream}})
		if text := fmt.Sprintf("%q", got.Values); text != `["right" "right" "new" ""]` {
			t.Errorf("it has %s %s", text, got.Failure)
		}
		feed := d.readAll(&siteAt{stores: []*running{s}, at: d.Last()}, wire.PostingQuery{Limit: 1000})
		if want := d.postings.Kept(d.postings.Times); !slices.Equal(feed, want) {
			t.Errorf("it has %d postings of %d", len(feed), len(want))
		}
	})
}

func TestAPartyThatHasMissedAClientsWriteDoesNotReturnWithoutIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		d.add([]engine.Effect{{Key: d.key, Value: []byte("acknowledged")}})
		d.sources[0] = d.sources[0].restartOn(d.sources[0].crashAfterFlush())
		s := d.comeBack(d.disk)
		time.Sleep(10 * time.Second)
		if s.databases.StrandedDB() == nil {
			t.Error("it has not stayed as it was")
		}
	})
}

// No client writes to partition 0. But the other party restarts before it hears of the dispute, and so no longer knows that.
func TestAPartyReturnsThoughNoPeerCanProveThatItMissedNoWrite(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		rule := func(r cluster.Ruling) {
			d.cluster = d.cluster.Clone()
			d.cluster.SetRuling(0, r)
			d.place(d.away.self, d.away.owned(), d.sources...)
			d.eventually("the peer obeys", func() bool { return d.sources[0].report().Layout == d.cluster.Version })
		}
		disputed := d.cluster.RulingOn(0)
		rule(cluster.Ruling{})
		d.goOn()
		d.sources[0] = d.sources[0].restartOn(d.sources[0].crashAfterFlush())
		rule(disputed)
		s := d.comeBack(d.disk)
		time.Sleep(10 * time.Second)
		_, problem := s.databases.Serving()
		known.Bug(t, "outage-bars-the-right-copy", "its log holds only what follows", problem)
	})
}

package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/lab/postinggen"
	"holdout/internal/lab/simtest"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/db"
	"holdout/internal/store/repair"
	"holdout/internal/store/storedir"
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

func (d *dispute) expectRightCopy(s *running) {
	s.expectAll()
	got := s.fetch(wire.Fetch{At: d.Last(), Keys: [][]byte{d.account, d.key, d.stream, d.endedStream}})
	if text := fmt.Sprintf("%q", got.Values); text != `["right" "right" "new" ""]` {
		d.Errorf("it has %s %s", text, got.Failure)
	}
	feed := d.readAll(&siteAt{stores: []*running{s}, at: d.Last()}, wire.PostingQuery{Limit: 1000})
	if want := d.postings.Kept(d.postings.Times); !slices.Equal(feed, want) {
		d.Errorf("it has %d postings of %d", len(feed), len(want))
	}
}

func TestAPartyKeepsItsSideOfADisputeThroughAnOutage(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		d.goOn()
		d.sources[0] = d.sources[0].restartOn(d.sources[0].crashAfterFlush())
		d.expectRightCopy(d.comeBack(d.disk))
	})
}

// A reference lies in any partition, whichever accounts its payment concerns.
func TestAPartyReturnsWithTheListingsThatWereAddedToItsPartition(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		ref := keyInPartitionZero(posting.RefNamespace, "order-")
		d.goOn()
		d.postings.OnlyReference = ref[1:]
		d.postings.Pass(time.Second)
		d.add(d.postings.Effects(20, 2))
		s := d.comeBack(d.disk)
		d.expectRightCopy(s)
		found := d.readAll(&siteAt{stores: []*running{s}, at: d.Last()}, wire.PostingQuery{Account: ref, Time: math.MaxInt64, Number: math.MaxUint64, Limit: 1000})
		want := slices.DeleteFunc(d.postings.Kept(d.postings.Times), func(p postinggen.Posting) bool { return !p.ListedUnder(ref) })
		if len(want) == 0 || !slices.Equal(found, want) {
			t.Errorf("it finds %d postings of %d under the reference", len(found), len(want))
		}
	})
}

func TestAPartyReturnsThoughItWasGivenAnotherDisputedPartition(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const added = cluster.Partitions - 1
		r := newRig(t)
		r.cluster.SetRuling(0, cluster.Ruling{Disputed: true, Suspects: []cluster.Process{"one/store-0", "two/store-0"}})
		r.cluster.SetRuling(added, cluster.Ruling{Disputed: true, Suspects: []cluster.Process{"one/store-0", "two/store-1"}})
		r.BeginTerm(3, 0x33)
		r.Churn(20)
		peer, s := r.startSite("one")[0], r.startSite("two")[0]
		had := s.owned()
		r.place(s.self, had.Union(db.Only(added)), s, peer)
		s = r.strand(s)
		r.eventually("it serves what it had", func() bool { return s.report().Serving && s.report().Serves == had })

		r.cluster = r.cluster.Clone()
		r.cluster.SetRuling(added, cluster.Ruling{})
		r.place(s.self, s.owned(), s, peer)
		r.eventually("the other partition has arrived", func() bool { return s.report().Serves.Has(added) })
		s.expectAll()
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

func (d *dispute) rule(r cluster.Ruling) {
	d.cluster = d.cluster.Clone()
	d.cluster.SetRuling(0, r)
	d.place(d.away.self, d.away.owned(), d.sources...)
	d.eventually("the peer obeys", func() bool { return d.sources[0].report().Layout == d.cluster.Version })
}

func (d *dispute) problemOnReturn() error {
	s := d.comeBack(d.disk)
	time.Sleep(10 * time.Second)
	_, problem := s.databases.Serving()
	return problem
}

func TestAPartyReturnsThoughItsPeerRestartedBeforeItHeardOfTheDispute(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		disputed := d.cluster.RulingOn(0)
		d.rule(cluster.Ruling{})
		d.goOn()
		d.sources[0] = d.sources[0].restartOn(d.sources[0].crashAfterFlush())
		d.rule(disputed)
		if err := d.problemOnReturn(); err != nil {
			t.Error(err)
		}
	})
}

func TestAPeerRemembersAClientsWriteFromBeforeItsRestartAndTheDispute(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		disputed := d.cluster.RulingOn(0)
		d.rule(cluster.Ruling{})
		d.add([]engine.Effect{{Key: d.key, Value: []byte("acknowledged")}})
		d.goOn()
		d.sources[0] = d.sources[0].restartOn(d.sources[0].crashAfterFlush())
		if d.rule(disputed); d.problemOnReturn() == nil {
			t.Error("it serves without the write")
		}
	})
}

// replacePeer makes the only other party one that was copied after the absent one had left.
func (d *dispute) replacePeer() {
	d.goOn()
	d.trim("three")
	copies := d.startSite("three")
	for _, s := range d.sources {
		s.crash()
	}
	d.sources = copies
	d.goOn()
	d.sources[0] = d.sources[0].restartOn(d.sources[0].crashAfterFlush())
	d.rule(cluster.Ruling{Disputed: true, Suspects: []cluster.Process{"one/store-0", "three/store-0"}})
}

func TestAPartyReturnsThoughItsPeerWasCopiedAfterItLeft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		d.rule(cluster.Ruling{})
		d.replacePeer()
		d.expectRightCopy(d.comeBack(d.disk))
	})
}

func TestACopyRemembersAClientsWriteFromBeforeItWasMade(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		d.rule(cluster.Ruling{})
		d.add([]engine.Effect{{Key: d.key, Value: []byte("acknowledged")}})
		if d.replacePeer(); d.problemOnReturn() == nil {
			t.Error("it serves without the write")
		}
	})
}

// recoverFromPeer begins an era at the end of the history, with site two's stores.
func (d *dispute) recoverFromPeer() {
	var disks []*vfs.MemFS
	for _, s := range d.sources {
		disks = append(disks, s.crashAfterFlush())
	}
	d.recoverAt(d.All()[d.Last()].Position)
	d.BeginTerm(d.cluster.Era.FirstTerm(), 0x44)
	for _, site := range []string{"one", "two"} {
		d.restartLog(site)
		d.log(site).silent.Store(false)
	}
	for i, s := range d.sources {
		d.sources[i] = s.restartOn(disks[i])
	}
}

func TestAPartyReturnsAfterAForcedRecovery(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		d.goOn()
		d.recoverFromPeer()
		d.goOn()
		d.expectRightCopy(d.comeBack(d.disk))
	})
}

// The recovery has carried the peer's store over an entry that it never saw, and the log that had that entry is lost.
func TestAPartyReturnsThoughNoPeerCanProveThatItMissedNoWrite(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		d.goOn()
		peer := d.sources[0]
		peer.awaitFlushed(d.Last())
		order := storeapi.Alignment{Share: storeapi.Share{At: d.Last(), Partitions: peer.owned()}, Era: 101}
		disk := peer.crash()
		d.add(nil)
		ahead := d.sources[1]
		ahead.await(d.Last())
		order.To = ahead.databases.Current().Applied().Moment(d.cluster.Format)
		if err := (storedir.Dir{Files: disk, Root: peer.dir}).SaveAlignment(order); err != nil {
			t.Fatal(err)
		}
		d.sources = d.sources[1:]
		d.recoverFromPeer()
		d.sources = append(d.sources, peer.restartOn(disk))
		d.goOn()
		known.Limit(t, "outage-bars-the-right-copy", "its log holds only what follows", d.problemOnReturn())
	})
}

// The party drops a record's entry from its index of what is due, for a write that it then loses in a crash.
func TestARecordThatAPartyInheritsStillExpires(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		d := newDispute(t)
		record := engine.Effect{Key: d.stream, Value: []byte("due"), Due: d.postings.Times.Time - 1}
		d.add([]engine.Effect{record})
		s := d.away.restartOn(d.disk)
		s.awaitFlushed(d.Last())
		s.databases.Current().KeepInMemoryAfter(d.Last())
		d.add([]engine.Effect{{Key: d.stream, Value: []byte("not due")}})
		s.expectNominees(record.Due)
		if err := s.databases.Current().Whitebox().Pebble().Flush(); err != nil {
			t.Fatal(err)
		}
		disk := s.crash()
		d.add([]engine.Effect{record})
		s = d.comeBack(disk)
		s.expectNominees(record.Due, record)
	})
}

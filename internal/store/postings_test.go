package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/postinggen"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/lognode/postingquery"
	"holdout/internal/logpos"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// postingRig is a rig whose entries have postings. They begin a little before the end of a stripe, so they lie at two stores.
type postingRig struct {
	*rig
	postings *postinggen.History
}

// statementAccounts is how many of the accounts have their statements compared.
const statementAccounts = 4

func newPostingRig(t *testing.T, accounts int) *postingRig {
	r := &postingRig{newRig(t), postinggen.New(1, cluster.KnownSecret, stored.StripePostings-1500, time.Hour)}
	r.postings.Accounts, r.postings.References = accounts, 3
	var opened []engine.Effect
	for i := range statementAccounts {
		opened = append(opened, engine.Effect{Key: postinggen.AccountKey(postinggen.Account(i)), Value: []byte{0, 0, 0}})
	}
	r.add(opened)
	return r
}

func (r *postingRig) add(effects []engine.Effect) {
	r.Mu.Lock()
	defer r.Mu.Unlock()
	at := logpos.Position{Term: r.Term, Index: logpos.Index(len(r.Entries)), Mark: r.Mark}
	r.Entries = append(r.Entries, wire.Applied{Position: at, Times: r.postings.Times, Writes: uint64(at.Index), Effects: effects})
}

// pay adds entries of 50 commands each. The log's time goes on by a second with each, and the stores' by a pause.
func (r *postingRig) pay(entries int, pause time.Duration) {
	for range entries {
		r.postings.Pass(time.Second)
		r.add(r.postings.Effects(50, 2))
		time.Sleep(pause)
	}
}

// siteAt answers the steps of queries as a log would, from some stores at one index.
type siteAt struct {
	stores    []*running
	at        logpos.Index
	forwarded *wire.Fetched
}

func (s *siteAt) Divide(partitions cluster.PartitionSet) (shares []cluster.PartitionSet) {
	for _, store := range s.stores {
		if share := store.owned().Intersect(partitions); share.Len() > 0 {
			shares, partitions = append(shares, share), partitions.Without(share)
		}
	}
	return shares
}

func (s *siteAt) Ask(steps []*wire.PostingStep) (answers []*wire.Fetched, err error) {
	for _, step := range steps {
		store := s.stores[slices.IndexFunc(s.stores, func(store *running) bool { return step.Partitions.Without(store.owned()).Len() == 0 })]
		answer := store.fetch(wire.Fetch{At: s.at, Exact: true, Postings: step})
		if answer.Failure != "" {
			return nil, errors.New(answer.Failure)
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func (s *siteAt) Forward(step *wire.PostingStep) error {
	answers, err := s.Ask([]*wire.PostingStep{step})
	if err == nil {
		s.forwarded = answers[0]
	}
	return err
}

// readAll goes on from each page's last cursor until it gets an empty one.
func (r *postingRig) readAll(site *siteAt, q wire.PostingQuery) (all []postinggen.Posting) {
	r.Helper()
	for {
		answer, err := postingquery.Answer(site, cluster.KnownSecret, &q)
		if err != nil {
			r.Fatal(err)
		} else if answer == nil {
			answer = site.forwarded
		}
		page, err := postinggen.Decode(answer.Postings.Spans, q.Backward)
		if err != nil || answer.Postings.Status != wire.PageOK {
			r.Fatalf("%+v has the status %d: %v", q, answer.Postings.Status, err)
		}
		if len(page) == 0 {
			return all
		}
		all = append(all, page...)
		if last := page[len(page)-1]; q.Account != nil && !q.Backward {
			q.Since = &last.Cursor
		} else {
			q.Time, q.Number = int64(last.Time), last.Number
		}
	}
}

// expectPostings compares the whole feed in both directions, and the whole lists of some accounts and references, with the history.
func (r *postingRig) expectPostings(stores []*running, at logpos.Index) {
	r.Helper()
	site, want := &siteAt{stores: stores, at: at}, r.postings.Kept(r.All()[at].Times)
	if got := r.readAll(site, wire.PostingQuery{Limit: 1000}); len(want) == 0 || !slices.Equal(got, want) {
		r.Fatalf("the feed at index %d has %d postings, want %d", at, len(got), len(want))
	}
	slices.Reverse(want)
	newest := wire.PostingQuery{Time: math.MaxInt64, Number: math.MaxUint64, Backward: true, Limit: 700}
	if got := r.readAll(site, newest); !slices.Equal(got, want) {
		r.Fatalf("the feed at index %d has %d postings when it is read backward, want %d", at, len(got), len(want))
	}
	keys := [][]byte{postinggen.RefKey(0), postinggen.RefKey(1)}
	for i := range statementAccounts {
		keys = append(keys, postinggen.AccountKey(postinggen.Account(i)))
	}
	for _, newest.Account = range keys {
		own := slices.DeleteFunc(slices.Clone(want), func(p postinggen.Posting) bool { return !p.ListedUnder(newest.Account) })
		for _, newest.Backward = range []bool{true, false} {
			if got := r.readAll(site, newest); !slices.Equal(got, own) {
				r.Fatalf("the list of %q at index %d has %d postings, want %d; backward: %v", newest.Account, at, len(got), len(own), newest.Backward)
			}
			slices.Reverse(own)
		}
	}
}

func (r *postingRig) expectOneDigest(whole *running, others ...*running) {
	r.Helper()
	for _, s := range others {
		saved, errSaved := whole.digest(r.Context(), &wire.Digest{At: r.Last(), Partitions: s.owned(), SkipsSealed: true})
		ask := &wire.Digest{At: r.Last(), Partitions: s.owned()}
		want, errWant := whole.digest(r.Context(), ask)
		got, errGot := s.digest(r.Context(), ask)
		if err := errors.Join(errWant, errGot); err != nil || !slices.Equal(got.Sums, want.Sums) {
			r.Fatalf("%s has another digest than %s, or none: %v", s.self, whole.self, err)
		}
		if errSaved != nil || !slices.Equal(saved.Sums, want.Sums) {
			r.Fatalf("the saved sums of %s are not those of its records: %v", whole.self, errSaved)
		}
	}
}

func TestPostingsAreReadAsOfOnePositionBeforeAndAfterACrash(t *testing.T) {
	simtest.Run(t, testPostingsAreReadAsOfOnePositionBeforeAndAfterACrash)
}

func testPostingsAreReadAsOfOnePositionBeforeAndAfterACrash(t *testing.T) {
	r := newPostingRig(t, 40)
	r.tuning.KeepVersions = 5 * time.Second
	stores := r.startSite("three")
	r.pay(40, 250*time.Millisecond) // the first half reaches the archives, and the rest is in memory
	r.expectPostings(stores, r.Last()-3)

	for i, s := range stores {
		stores[i] = s.restartOn(s.powerCut())
		stores[i].await(r.Last())
	}
	r.expectPostings(stores, r.Last())

	r.postings.Pass(time.Hour - 25*time.Second)
	r.pay(1, 0)
	r.expectPostings(stores, r.Last())
	first, last := r.postings.All[0].Number, r.postings.Times.Postings
	for number, kept := range map[uint64]bool{first: false, stored.StripePostings: true, last: true, last + 1: false} {
		key := posting.AppendKey(nil, number)
		store := stores[slices.IndexFunc(stores, func(s *running) bool { return s.owned().Has(cluster.PartitionOfPosting(number)) })]
		if answer := store.fetch(wire.Fetch{At: r.Last(), Keys: [][]byte{key}}); answer.Failure != "" || (answer.Values[0] != nil) != kept || !schema.Sound(key, answer.Values[0]) {
			t.Errorf("the block of posting %d is %+v; it should be kept: %v", number, answer, kept)
		}
	}
	elsewhere := &wire.PostingStep{Kind: wire.StepRange, Number: last, Limit: 1}
	if answer := stores[0].fetch(wire.Fetch{Postings: elsewhere}); !strings.Contains(answer.Failure, "does not own") {
		t.Errorf("a store answered for another's stripe: %+v", answer)
	}
}

// The source has half of the postings in memory when the move begins, and they reach its archives while it sends.
func TestPostingsAreMovedAndCopiedWhileMoreAreMade(t *testing.T) {
	simtest.Run(t, testPostingsAreMovedAndCopiedWhileMoreAreMade)
}

func testPostingsAreMovedAndCopiedWhileMoreAreMade(t *testing.T) {
	r := newPostingRig(t, 3000)
	r.tuning.KeepVersions, r.tuning.CopyRound, r.cluster.MoveRate = 2*time.Second, 50*time.Millisecond, 60_000
	whole, stores := r.startSite("one")[0], r.startSite("two")
	const crowded = cluster.Partition(127) // its index takes seconds to send
	for range 80 {
		r.pay(1, 50*time.Millisecond)
		var entries []engine.Effect
		for range 200 {
			e := stored.Entry{Account: crowded.FirstHash() | r.Random.Uint64()>>8, Number: r.postings.Times.Postings, Hours: 100}
			entries = append(entries, engine.Effect{Key: e.AppendKey(nil), Value: e.AppendValue(nil)})
		}
		r.add(entries)
	}
	stores[1].await(r.Last())
	r.place(stores[1].self, partitionRange(127, 256), stores...)
	r.pay(10, 100*time.Millisecond)
	stores[1].awaitPlaced()
	r.expectOneDigest(whole, stores[1])

	r.place(stores[0].self, partitionRange(0, 127).Union(partitionRange(128, 180)))
	r.place(stores[1].self, partitionRange(127, 128).Union(partitionRange(180, 256)), stores...)
	r.pay(20, 100*time.Millisecond)
	stores[0] = stores[0].restartOn(stores[0].powerCut())
	r.pay(20, 100*time.Millisecond)
	for _, s := range stores {
		s.awaitPlaced()
	}
	r.expectPostings(stores, r.Last())
	r.expectOneDigest(whole, stores...)

	r.postings.Pass(time.Hour - 70*time.Second)
	r.pay(1, 0)
	whole.await(r.Last())
	r.trim("three")
	rebuilt := r.startSite("three")
	r.expectPostings(rebuilt, r.Last())
	r.expectOneDigest(whole, rebuilt...)
}

func TestPostingsGoBackWithTheirStoresInARecovery(t *testing.T) {
	simtest.Run(t, testPostingsGoBackWithTheirStoresInARecovery)
}

func testPostingsGoBackWithTheirStoresInARecovery(t *testing.T) {
	r := newPostingRig(t, 40)
	r.pay(1, 0)
	stores := r.startSite("three")
	r.pay(30, 20*time.Millisecond)
	(&ledger{rig: r.rig}).loseLog(stores, func() int { r.pay(15, 20*time.Millisecond); return 0 })
	furthest := stores[2].Status().Applied.Index
	end := r.recoverFrom(stores)
	if end >= furthest {
		t.Fatalf("no store had to go back from %d to %d", furthest, end)
	}
	r.expectPostings(stores, end)
}

func TestABackupHasEachKeptPostingOnce(t *testing.T) {
	simtest.Run(t, testABackupHasEachKeptPostingOnce)
}

func testABackupHasEachKeptPostingOnce(t *testing.T) {
	r := newPostingRig(t, 40)
	s := r.startSite("one")[0]
	r.pay(40, 10*time.Millisecond)
	r.postings.Pass(time.Hour - 30*time.Second)
	r.pay(5, 0)
	at, err := s.pinPosition(t.Context(), storeapi.PinRequest{Backup: 1, At: r.Last(), Partitions: cluster.AllPartitions()})
	if err != nil {
		t.Fatal(err)
	}
	want, kept := r.StateAt(at.Index), len(r.postings.Kept(at.Times))
	r.pay(5, 100*time.Millisecond)
	var tally schema.Tally
	for p := range cluster.AllPartitions().All() {
		var file closingBuffer
		if err = s.export(t.Context(), storeapi.Part{Backup: 1, Partition: p}, &file); err == nil {
			_, err = backupfile.Read(&file, cluster.KnownSecret, p, at, func(key, value []byte) error {
				if !bytes.Equal(value, want[string(key)]) {
					return errors.New("a record is wrong, or comes twice")
				}
				delete(want, string(key))
				tally.Count(key, value)
				return nil
			})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for key, value := range want {
		if !schema.Lapsed([]byte(key), value, &at.Times) {
			t.Fatalf("the backup lacks %q", key)
		}
	}
	if len(want) == 0 || tally.Postings != int64(kept) {
		t.Errorf("the backup counts %d postings, want %d; it leaves out %d records", tally.Postings, kept, len(want))
	}
}

func TestAStoreWithADamagedFileOfPostingsCopiesThemAgain(t *testing.T) {
	for _, number := range []int{db.PostingBlocks, db.StatementIndex} {
		t.Run(db.DatasetName(number), func(t *testing.T) { simtest.Run(t, func(t *testing.T) { damagePostings(t, number) }) })
	}
}

func damagePostings(t *testing.T, number int) {
	r := newPostingRig(t, 40)
	r.pay(40, 0)
	r.startSite("two")
	s := r.startSite("one")[0]
	disk := s.crashAfterFlush()
	for name := range storetest.Contents(disk, s.Dir.Current()) {
		if strings.HasPrefix(name, db.DatasetName(number)) {
			storetest.Rewrite(t, disk, disk.PathJoin(s.Dir.Current(), name), func(file []byte) []byte { file[100]++; return file })
		}
	}
	r.trim("one")
	s = s.restartOn(disk)
	r.within(time.Hour, "the checksum scan has found the damage, and the store is whole again", func() bool {
		time.Sleep(time.Second)
		status := s.Status()
		return status.Serving && status.Copies == 1
	})
	r.expectPostings([]*running{s}, r.Last())
}

func TestACopyKeepsItsProgressWithinABusyAccount(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newPostingRig(t, 10)
		const crowded = cluster.Partition(127) // its one account takes four seconds to send
		for range 40 {
			r.pay(10, 0)
			var entries []engine.Effect
			for back := range uint64(500) {
				e := stored.Entry{Account: crowded.FirstHash() + 2, Number: r.postings.Times.Postings - back, Hours: 100}
				entries = append(entries, engine.Effect{Key: e.AppendKey(nil), Value: e.AppendValue(nil)})
			}
			r.add(entries)
		}
		whole, stores := r.startSite("one")[0], r.startSite("two")
		for _, s := range append(stores, whole) {
			s.awaitFlushed(r.Last())
		}
		r.cluster = r.cluster.Clone()
		r.cluster.MoveRate = 100_000 // only at the receiver, or the streams that it has left behind would share the source's rate
		r.place(stores[1].self, partitionRange(127, 256), stores[1])
		for crashes := 0; !stores[1].report().Durable.Has(crowded); crashes++ {
			if crashes == 20 {
				t.Fatal("the copy gets no further")
			}
			r.pay(22, 100*time.Millisecond) // for three chunks, of which a crash may lose the last
			stores[1] = stores[1].restartOn(stores[1].crash())
		}
		stores[1].await(r.Last())
		r.expectOneDigest(whole, stores[1])
	})
}

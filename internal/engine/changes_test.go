package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
)

// planningLeader runs batches as the sequencer does, so that steps of holds follow their plans.
type planningLeader struct {
	*world
	batch Batch
}

func newPlanningLeader(t *testing.T) *planningLeader {
	w := newWorld(t)
	w.x.Activate(format.Sixth)
	w.expect("OPEN a 1000000", "1")
	w.expect("OPEN b 1000000", "1")
	l := &planningLeader{w, Batch{Stream: w.x.Register()}}
	w.commit()
	return l
}

// run leaves the entry unfinished, and gives the last reply.
func (l *planningLeader) run(commands ...Command) Reply {
	b := &l.batch
	b.Number, b.Confirmed, b.Commands = b.Number+1, b.Number, commands
	table := b.Prepare(l.x.secret)
	for filled := 0; filled < len(table.Keys()); table.Follow(commands) {
		for ; filled < len(table.Keys()); filled++ {
			table.Set(uint32(filled), l.answer(table.Keys()[filled]))
		}
	}
	table.Plan()
	l.x.Show(table)
	replies, _ := l.x.RunBatch(*b)
	return replies[len(replies)-1]
}

// list gives the stored keys that pass a test, by hash, with their records.
func (w *world) list(wanted func(key, record []byte) bool) (keys, records [][]byte) {
	for _, key := range slices.SortedFunc(maps.Keys(w.stored), func(a, b string) int {
		return cmp.Compare(w.x.secret.Hash([]byte(a)), w.x.secret.Hash([]byte(b)))
	}) {
		if record := w.stored[key].Value; wanted([]byte(key), record) {
			keys, records = append(keys, []byte(key)), append(records, record)
		}
	}
	return keys, records
}

// Some of the writes are undone, and some keys expire.
func TestRevisedPagesAreThoseThatAReadAtTheirConfirmationWouldGive(t *testing.T) {
	l, random := newPlanningLeader(t), rand.New(rand.NewPCG(1, 2))
	scan, _ := paging.ParseScan(words("SCAN 0 MATCH k1*"))
	isLive := func(key, record []byte) bool { _, live := schema.LiveKey(key, record, l.last.Time); return live }
	isHoldOfA := func(key, record []byte) bool {
		return schema.IsOpenHold(key, record) && string(schema.PayerOfHold(key, record)[1:]) == "a"
	}
	isAccount := func(key, _ []byte) bool { return key[0] == NamespaceAccount }
	ids, planned, payer := 0, 0, []byte{NamespaceAccount, 'a'}
	write := func() Command {
		ids++
		key, hold := fmt.Sprint("k", random.IntN(40)), fmt.Sprint("h", max(ids-1-random.IntN(30), 0))
		lines := []string{
			"SET " + key + " v", "SET " + key + " v PX 300", "DEL " + key, "PERSIST " + key, "RENAME " + key + " k1", fmt.Sprint("OPEN n", ids, " 0"),
			fmt.Sprint("HOLD h", ids, " a b 5"), fmt.Sprint("HOLD h", ids, " a b 5 MEMO m"), fmt.Sprint("HOLD h", ids, " b a 5"), fmt.Sprint("TRANSFER t", ids, " a b 1"),
			"RELEASE " + hold, "CAPTURE " + hold, fmt.Sprint("ADJUST j", ids, " ", hold, " ", random.IntN(4)), fmt.Sprint("POST p", ids, " HOLD ", hold, " KEEP LEGS a b 1"),
		}
		line := lines[random.IntN(len(lines))]
		if random.IntN(4) > 0 {
			return mustParse(t, line)
		}
		undone, _ := Script([]byte(line+"\nNOSUCHCOMMAND"), words(line+" a b"), nil, false)
		return undone
	}
	ask := func(listing paging.Listing, ofAccounts bool) paging.Changes {
		reply := l.run(listing.AskForChanges(ofAccounts, command.MostChangeBytes))
		changes, ok := paging.ChangesOf(&reply)
		if !ok {
			t.Fatalf("the confirmation got %s", show(reply))
		}
		return changes
	}
	for round := range 300 {
		page := paging.Page{Last: math.MaxUint64, At: l.commit().Time}
		page.Keys, page.Records = l.list(isLive)
		named, counted := paging.Revisable(&scan).With(page, l.x.secret), paging.Revisable(nil).With(page, l.x.secret)
		accounts, _ := l.list(isAccount)
		holds := map[string]string{}
		for keys, records := l.list(isHoldOfA); len(keys) > 0; keys, records = keys[1:], records[1:] {
			holds[string(keys[0])] = string(records[0])
		}
		ofHolds := paging.ListingOfHolds(payer, schema.AccountDigest(l.stored[string(payer)].Value)).WithHolds(paging.HoldsPage{At: page.At})
		ask(ofHolds, false)
		for n := range 1 + random.IntN(8) {
			if n > 0 {
				l.wait(time.Duration(random.IntN(50)) * time.Millisecond)
			}
			if l.run(write()); l.x.Overlay().Last() != 0 {
				for at := l.x.changes.Start + 1; at <= l.x.Overlay().Last(); at++ {
					if l.x.Overlay().At(at).Kind == overlay.KindHold {
						planned++
					}
				}
			}
		}
		_, gotKeys := named.KeysAfter(ask(named, false))
		gotCount, _ := counted.KeysAfter(ask(counted, false))
		opened := ask(counted, true).List
		for _, c := range ask(ofHolds, false).List {
			if delete(holds, string(c.Key)); c.Exists {
				holds[string(c.Key)] = string(c.Record)
			}
		}
		l.commit()
		keys, _ := l.list(isLive)
		if len(keys) != gotCount {
			t.Fatalf("round %d: the count is %d, want %d", round, gotCount, len(keys))
		}
		keys = slices.DeleteFunc(keys, func(key []byte) bool { return !bytes.HasPrefix(key[1:], []byte("k1")) })
		if !slices.EqualFunc(keys, gotKeys, bytes.Equal) {
			t.Fatalf("round %d: the keys are %s, want %s", round, gotKeys, keys)
		}
		if now, _ := l.list(isAccount); len(now) != len(accounts)+len(opened) {
			t.Fatalf("round %d: %d accounts are said to be new, and %d are", round, len(opened), len(now)-len(accounts))
		}
		keys, records := l.list(isHoldOfA)
		for i, key := range keys {
			if holds[string(key)] != string(records[i]) {
				t.Fatalf("round %d: the hold %s is %x, want %x", round, key, holds[string(key)], records[i])
			}
		}
		if len(holds) != len(keys) {
			t.Fatalf("round %d: %d holds are open, want %d", round, len(holds), len(keys))
		}
	}
	if planned == 0 {
		t.Error("no step of a hold followed its plan")
	}
}

func TestAConfirmationIsDeferredIfTheGatewayCouldFallShort(t *testing.T) {
	payer := []byte{NamespaceAccount, 'a'}
	ofKeys := func(at Time) paging.Listing {
		return paging.Revisable(nil).With(paging.Page{Last: math.MaxUint64, At: at}, [2]uint64{1, 2})
	}
	ofHolds := func(at Time) paging.Listing {
		return paging.ListingOfHolds(payer, 0).WithHolds(paging.HoldsPage{At: at, After: []byte("ih1"), Last: []byte("ih4"), Spare: 1})
	}
	for name, c := range map[string]struct {
		listing           func(Time) paging.Listing
		then              string
		unasked, failOver bool
		deferred          bool
	}{
		"one key":                   {listing: ofKeys, then: "SET k v"},
		"more than it has paid for": {listing: ofKeys, then: "SET " + strings.Repeat("k", 200) + " v", deferred: true},
		"more than the ring has":    {listing: ofKeys, then: "MSET other v" + strings.Repeat(" k v", paging.RecentWritesKept), deferred: true},
		"an earlier leader's write": {listing: ofKeys, then: "SET k v", failOver: true, deferred: true},
		"a spare hold":              {listing: ofHolds, then: "RELEASE h1;RELEASE h2;RELEASE h5"},
		"more than the spare holds": {listing: ofHolds, then: "RELEASE h2;RELEASE h4", deferred: true},
		"holds that nobody noted":   {listing: ofHolds, then: "RELEASE h2", unasked: true, deferred: true},
	} {
		w := newWorld(t)
		w.expectCode("", "OPEN a 10;OPEN b 0", "HOLD h1 a b 1;HOLD h2 a b 1;HOLD h3 a b 1;HOLD h4 a b 1;HOLD h5 a b 1")
		listing := c.listing(w.commit().Time)
		question := listing.AskForChanges(false, 100).Chained(1)
		if !c.unasked {
			w.execute(question)
		}
		if w.expectCode("", c.then); c.failOver {
			w.failOver()
		}
		if reply := w.execute(question); (reply.Kind == KindDeferred) != c.deferred || !question.Valid() {
			t.Errorf("after %s: got %s", name, show(reply))
		}
	}
}

// A lock must not have two holders, so nobody is told of an expiry before the time is proven.
func TestARevisionShowsNoUnprovenExpiry(t *testing.T) {
	for _, readFirst := range []bool{false, true} {
		w := newWorld(t)
		page := paging.Page{Last: math.MaxUint64, At: w.commit().Time}
		if w.expect("SET lock v PX 100", "OK"); !readFirst {
			page.At = w.last.Time
			page.Keys, page.Records = w.list(func(key, _ []byte) bool { return key[0] == NamespaceKey })
		}
		listing := paging.Revisable(nil).With(page, w.x.secret)
		w.x.SetProof(w.last.Time, false)
		w.wait(time.Second)
		w.execute(listing.AskForChanges(false, 100))
		if _, needed := w.x.ProofNeeded(); needed != schema.DecodeItem([]byte("klock"), w.stored["klock"].Value).Deadline.Due() {
			t.Errorf("the answer waits for a proof of %d", needed)
		}
	}
}

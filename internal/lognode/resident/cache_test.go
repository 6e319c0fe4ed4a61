package resident

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/idceiling"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

var (
	seeds  = flag.Int("seeds", 3, "random histories for each budget")
	secret = cluster.KnownSecret
)

const ample = 1 << 30

// world is a log and a naive store, with a real executor that makes the entries. All
// its accounts and ids are in two partitions, so that tables grow and scans meet writes.
type world struct {
	t        testing.TB
	dice     *rand.Rand
	cache    *Cache
	executor *engine.Executor
	state    map[string][]byte
	last     wire.Applied
	accounts []string
	ids      []string
	pairs    []string // for each hold, the end of a POST that pays it late
	rising   bool     // names begin with a count
	names    int
}

func newWorld(t testing.TB, seed uint64, budget int64) *world {
	w := &world{t: t, dice: rand.New(rand.NewPCG(seed, 0)), cache: New(secret, budget), state: map[string][]byte{}}
	w.executor = engine.NewExecutor(w, engine.Entry{Format: format.Newest}, 20*time.Second, secret)
	w.last.Position = logpos.Position{Term: 1, Index: 1}
	w.cache.Reset(w.last.Position)
	t.Cleanup(func() { w.cache.Reset(logpos.Position{}) })
	return w
}

func (w *world) Lookup(key []byte) ([]byte, bool) { return w.state[string(key)], true }

// name makes up a name in one of the two partitions. A few are so long that a hold which has them fits no slot.
func (w *world) name(namespace byte) string {
	padding := strings.Repeat("x", []int{0, 0, 0, 0, 0, 0, 20, 200}[w.dice.IntN(8)])
	prefix := ""
	if w.names++; w.rising {
		prefix = fmt.Sprintf("%06d-", w.names)
	}
	for {
		if name := fmt.Sprint(prefix, w.dice.Uint32(), padding); cluster.PartitionOf(secret, []byte(string(namespace)+name)) < 2 {
			return name
		}
	}
}

func (w *world) run(format string, args ...any) {
	c, err := engine.Parse(bytes.Fields(fmt.Appendf(nil, format, args...)))
	if err != nil {
		w.t.Fatal(err)
	}
	w.executor.Run(c)
}

func (w *world) open() string {
	w.accounts = append(w.accounts, w.name(engine.NamespaceAccount))
	w.run("OPEN %s %d", w.accounts[len(w.accounts)-1], 1000+w.dice.Int64N(1<<w.dice.IntN(60)))
	return w.accounts[len(w.accounts)-1]
}

func (w *world) pay(verb string) string {
	for len(w.accounts) < 2 {
		w.open()
	}
	from := w.dice.IntN(len(w.accounts))
	to := (from + 1 + w.dice.IntN(len(w.accounts)-1)) % len(w.accounts)
	w.ids = append(w.ids, w.name(engine.NamespaceID))
	w.run("%s %s %s %s 1", verb, w.ids[len(w.ids)-1], w.accounts[from], w.accounts[to])
	if verb == "HOLD" {
		w.pairs = append(w.pairs, fmt.Sprintf("%s LATE LEGS %s %s 1", w.ids[len(w.ids)-1], w.accounts[from], w.accounts[to]))
	}
	return w.ids[len(w.ids)-1]
}

func (w *world) randomCommand() {
	switch n := w.dice.IntN(20); {
	case n < 3:
		w.open()
	case n < 10 || len(w.ids) == 0:
		w.pay("TRANSFER")
	case n < 14:
		w.pay("HOLD")
	case n < 19:
		w.run("CAPTURE %s", w.ids[max(0, len(w.ids)-1-w.dice.IntN(40))])
	case w.dice.IntN(2) == 0 && len(w.pairs) > 0:
		w.run("POST %s HOLD %s", w.name(engine.NamespaceID), w.pairs[max(0, len(w.pairs)-1-w.dice.IntN(40))])
	default:
		w.executor.Register()
	}
}

// release ends an entry, and gives it to the store and the cache.
func (w *world) release(uptime time.Duration) {
	w.executor.AddUptime(uptime)
	e := w.executor.Finish()
	w.last = wire.Applied{Position: logpos.Position{Term: 1, Index: w.last.Position.Index + 1}, Times: e.Times, Effects: e.Effects}
	for _, effect := range e.Effects {
		w.state[string(effect.Key)] = effect.Value
	}
	w.cache.Apply(&w.last, hashesOf(e.Effects))
}

func hashesOf(effects []engine.Effect) (hashes []uint64) {
	for _, e := range effects {
		hashes = append(hashes, cluster.KeyHash(secret, e.Key))
	}
	return hashes
}

// page answers as a store would, with at most so many records.
func (w *world) page(q wire.Preload, most int) *wire.Preloaded {
	page := &wire.Preloaded{At: w.last.Position}
	var wanted []string
	for key, record := range w.state {
		settled := key[0] == engine.NamespaceID && schema.ForgetAt(record) != 0
		kept := record != nil && new(partition).tableOf([]byte(key)) != nil
		if kept && settled == q.IDs && key >= string(q.Cursor) && q.Partitions.Has(cluster.PartitionOf(secret, []byte(key))) {
			wanted = append(wanted, key)
		}
	}
	if q.WantsCeiling && w.dice.IntN(4) > 0 {
		page.CeilingOfAll = new(idceiling.Ceiling)
		for key, record := range w.state {
			if key[0] == engine.NamespaceID && schema.ForgetAt(record) != 0 {
				page.CeilingOfAll.Raise([]byte(key))
			}
		}
	}
	if slices.Sort(wanted); len(wanted) > most {
		wanted, page.Cursor = wanted[:most], []byte(wanted[most])
	}
	for _, key := range wanted {
		if q.IDs {
			page.Ceiling.Raise([]byte(key))
			page.IDs = append(page.IDs, wire.SettledID{Hash: secret.Hash([]byte(key)), ForgetAt: schema.ForgetAt(w.state[key])})
		} else {
			page.Records = append(page.Records, engine.Effect{Key: []byte(key), Value: w.state[key]})
		}
	}
	return page
}

var used = cluster.PartitionSet{0b11}

// scanAll runs every scan that is due, and gives the first error.
func (w *world) scanAll() error {
	for s := w.cache.BeginScan(used); s != nil; s = w.cache.BeginScan(used) {
		done, err := false, error(nil)
		for !done && err == nil {
			done, err = s.Take(w.page(s.Request(), 100))
		}
		if s.Close(); err != nil {
			return err
		}
	}
	return nil
}

// answers gives what the cache knows of some keys.
func answers(c *Cache, from logpos.Index, term logpos.Term, keys ...string) map[string][]byte {
	var records engine.Table
	var numbers []uint32
	for _, key := range keys {
		numbers = append(numbers, records.Want([]byte(key)))
	}
	others, known := c.Supply(&records, numbers, from, term), map[string][]byte{}
	for _, key := range keys {
		if record, ok := records.Lookup([]byte(key)); ok {
			known[key] = record
		}
	}
	if len(known)+len(others) != len(keys) {
		panic(fmt.Sprintf("of %d keys, %d are known and %d are not", len(keys), len(known), len(others)))
	}
	return known
}

// verify asks for every key that was ever written. It fails if an answer is wrong, and gives the keys that got none.
func (w *world) verify() (unknown []string) {
	w.t.Helper()
	keys := slices.Collect(maps.Keys(w.state))
	known := answers(w.cache, w.last.Position.Index, 1, keys...)
	for _, key := range keys {
		got, ok := known[key]
		if want := w.state[key]; !ok {
			unknown = append(unknown, key)
		} else if !bytes.Equal(got, want) && !(got == nil && schema.Lapsed([]byte(key), want, &w.last.Times)) {
			w.t.Fatalf("at %d the cache has %x under %.20q, and the store has %x", w.last.Position.Index, got, key, want)
		}
	}
	if s := w.cache.Status(); s.Bytes > s.Limit {
		w.t.Fatalf("the cache takes %d bytes of %d", s.Bytes, s.Limit)
	}
	return unknown
}

// provenNew is how many of a hundred new ids the cache calls absent.
func (w *world) provenNew() int {
	var keys []string
	for range 100 {
		keys = append(keys, "i"+w.name(engine.NamespaceID))
	}
	return len(answers(w.cache, 0, 1, keys...))
}

func TestNoAnswerIsWrongWhateverHappens(t *testing.T) {
	for _, budget := range []int64{512, 4 << 10, 512 << 10, 4 << 20, ample} {
		for seed := range uint64(*seeds) {
			t.Run(fmt.Sprint(budget, "/", seed), func(t *testing.T) { randomHistory(newWorld(t, seed, budget)) })
		}
	}
}

// randomHistory lets entries come between the request for a page, its making and its arrival.
func randomHistory(w *world) {
	w.rising = w.dice.IntN(2) == 0
	var scan *Scan
	var request *wire.Preload
	var page *wire.Preloaded
	for step := range 1500 {
		switch n := w.dice.IntN(1000); {
		case n < 300:
			for range w.dice.IntN(8) {
				w.randomCommand()
			}
			w.release(time.Duration(w.dice.IntN(400)) * time.Millisecond)
		case n < 302:
			w.cache.Reset(w.last.Position)
		case n < 305:
			w.cache.Exclude(cluster.PartitionSet{uint64(w.dice.IntN(4))})
		case n < 320:
			w.cache.Exclude(cluster.PartitionSet{})
		case n < 340:
			w.cache.Recheck()
		case n < 343:
			w.executor.RaiseRetention(time.Minute)
		case n < 346:
			w.executor.LowerRetention(0, 0)
		case n < 350 && scan != nil:
			scan.Close()
			scan, request, page = nil, nil, nil
		case scan == nil:
			scan = w.cache.BeginScan(used)
		case request == nil:
			request = new(scan.Request())
		case page == nil:
			page = w.page(*request, 1+w.dice.IntN(100))
		default:
			done, err := scan.Take(page)
			if err != nil && err != errObsolete {
				w.t.Fatal(err)
			}
			if request, page = nil, nil; done || err != nil {
				scan.Close()
				scan = nil
			}
		}
		if step%10 == 0 {
			w.verify()
		}
	}
	if scan != nil {
		scan.Close()
	}
	w.cache.Exclude(cluster.PartitionSet{})
	if err := w.scanAll(); err != nil {
		w.t.Fatal(err)
	}
	if unknown := w.verify(); w.cache.budget == ample {
		needsNoStore := func(key string) bool {
			return key[0] == engine.NamespaceAccount || key[0] == engine.NamespaceID && schema.ForgetAt(w.state[key]) == 0
		}
		if i := slices.IndexFunc(unknown, needsNoStore); i >= 0 {
			w.t.Fatalf("a cache with room for everything lacks %.20q", unknown[i])
		}
		if proven := w.provenNew(); proven < 98 {
			w.t.Fatalf("a cache with room for everything proves only %d of 100 ids new", proven)
		}
	}
}

func TestOnlyALoadedCacheCallsAKeyAbsent(t *testing.T) {
	w := newWorld(t, 1, ample)
	account, nobody := "a"+w.open(), "a"+w.name(engine.NamespaceAccount)
	w.release(0)
	if known := answers(w.cache, 0, 1, account, nobody); len(known) != 1 || known[account] == nil || w.provenNew() > 0 {
		t.Fatalf("a cold cache knows %q, or proves ids new", known)
	}
	if err := w.scanAll(); err != nil {
		t.Fatal(err)
	}
	if known := answers(w.cache, 0, 1, account, nobody, "kkey"); len(known) != 2 || known[nobody] != nil || w.provenNew() < 100 {
		t.Fatalf("a loaded cache knows %q, or cannot prove ids new", known)
	}
}

func TestIDsThatRiseAreProvedNewLongBeforeTheOldOnesAreLoaded(t *testing.T) {
	w := newWorld(t, 1, ample)
	w.rising = true
	for range 300 {
		w.pay("TRANSFER")
	}
	w.release(0)
	w.cache.Reset(w.last.Position)
	scan := w.cache.BeginScan(used)
	for ; !scan.Request().IDs; scan = w.cache.BeginScan(used) {
		if done, err := scan.Take(w.page(scan.Request(), 1000)); !done || err != nil {
			t.Fatal(done, err)
		}
		scan.Close()
	}
	defer scan.Close()
	for scan.Request().WantsCeiling {
		if w.provenNew() > 0 {
			t.Fatal("it proves ids new without a ceiling")
		}
		if done, err := scan.Take(w.page(scan.Request(), 1)); done || err != nil {
			t.Fatal(done, err)
		}
	}
	w.pay("TRANSFER") // which only the filter has
	w.release(0)
	if w.verify(); w.provenNew() < 100 {
		t.Error("it does not prove higher ids new")
	}
}

func TestACacheThatIsBehindOrOfALaterTermAnswersNothing(t *testing.T) {
	w := newWorld(t, 1, ample)
	account := "a" + w.open()
	w.release(0)
	at := w.last.Position.Index
	if len(answers(w.cache, at, 1, account)) != 1 || len(answers(w.cache, at+1, 1, account)) != 0 {
		t.Error("the cache must answer for its own position, and not for a later one")
	}
	w.cache.Apply(&wire.Applied{Position: logpos.Position{Term: 2, Index: at + 1}}, nil)
	if len(answers(w.cache, at, 2, account)) != 1 || len(answers(w.cache, at, 1, account)) != 0 {
		t.Error("the cache must answer the new leader, and not the deposed one")
	}
}

func TestAccountsThatDoNotFitAreUnknownButIDsAreStillProved(t *testing.T) {
	w := newWorld(t, 1, 1<<20)
	if err := w.scanAll(); err != nil {
		t.Fatal(err)
	}
	for range 1000 {
		w.open()
	}
	w.release(0)
	latest := "a" + w.open()
	w.release(0)
	unknown := w.verify()
	if s := w.cache.Status(); !s.Full || s.AccountPartitions > 0 || len(unknown) < 500 || slices.Contains(unknown, latest) || w.provenNew() < 100 {
		t.Fatalf("%d keys are unknown, and the status is %+v", len(unknown), s)
	}
}

func TestAFilterThatHasLostIDsProvesOnlyHigherOnesNew(t *testing.T) {
	for _, c := range []struct{ loading, rising bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		w := newWorld(t, 1, 1024) // room for 16 generations of one line, and for no table
		w.rising = c.rising
		if err := w.scanAll(); err != nil {
			t.Fatal(err)
		}
		for range 3000 {
			w.pay("TRANSFER")
		}
		if w.release(0); c.loading {
			w.cache.Reset(w.last.Position)
		}
		if err := w.scanAll(); err != nil {
			t.Fatal(err)
		}
		w.executor.RaiseRetention(time.Minute)
		w.release(50 * time.Second) // past the retention under which they settled
		if w.verify(); !w.cache.Status().Full || c.rising != (w.provenNew() > 90) {
			t.Fatalf("%+v: %d of 100 ids are proved new, and the status is %+v", c, w.provenNew(), w.cache.Status())
		}
		if w.release(20 * time.Second); w.provenNew() < 100 {
			t.Fatalf("%+v: the filter has not recovered: %+v", c, w.cache.Status())
		}
	}
}

func TestAnOpenHoldOutlivesTheGenerationsOfItsTime(t *testing.T) {
	w := newWorld(t, 1, ample)
	hold := "i" + w.pay("HOLD")
	w.pay("TRANSFER")
	w.release(0)
	if err := w.scanAll(); err != nil {
		t.Fatal(err)
	}
	if w.release(time.Hour); w.cache.Status().IDs > 0 || answers(w.cache, 0, 1, hold)[hold] == nil {
		t.Fatalf("the hold is not known, or the transfer still is: %+v", w.cache.Status())
	}
}

func TestAScanFindsEachKindOfDifference(t *testing.T) {
	for name, plant := range map[string]func(w *world, account, other, id string){
		"nothing":           nil,
		"another balance":   func(w *world, account, other, _ string) { w.state[account] = w.state[other] },
		"a surplus account": func(w *world, account, _, _ string) { delete(w.state, account) },
		"a missing account": func(w *world, account, _, _ string) { w.state["a"+w.name('a')] = w.state[account] },
		"a missing id":      func(w *world, _, _, id string) { w.state["i"+w.name('i')] = w.state[id] },
	} {
		w := newWorld(t, 1, ample)
		account, other, id := "a"+w.open(), "a"+w.open(), "i"+w.pay("TRANSFER")
		w.release(0)
		if err := w.scanAll(); err != nil {
			t.Fatal(err)
		}
		if w.cache.Recheck(); plant != nil {
			plant(w, account, other, id)
		}
		if err := w.scanAll(); errors.Is(err, ErrMismatch) != (plant != nil) {
			t.Errorf("with %s, the scan gives %v", name, err)
		}
	}
}

// TestTheLeaderMayReadWhileTablesGrow asks for a hold all the time while it is settled. It must never seem new.
func TestTheLeaderMayReadWhileTablesGrow(t *testing.T) {
	w := newWorld(t, 1, ample)
	if err := w.scanAll(); err != nil {
		t.Fatal(err)
	}
	var keys []string
	for range 600 {
		keys = append(keys, "i"+w.pay("HOLD"))
	}
	w.release(0)
	stop := make(chan struct{})
	var reader sync.WaitGroup
	reader.Go(func() {
		for {
			for key, record := range answers(w.cache, 0, 1, keys...) {
				if record == nil {
					t.Errorf("%.20q was called new", key)
				}
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	for i, key := range keys {
		w.run("CAPTURE %s", key[1:])
		for range 5 {
			w.open()
		}
		if i%100 == 99 {
			w.release(0)
		}
	}
	close(stop)
	reader.Wait()
	w.verify()
}

func TestOpenHoldsLeaveRoomForAccounts(t *testing.T) {
	unknownBeside := func(holds int) int {
		w := newWorld(t, 1, 1<<20)
		if err := w.scanAll(); err != nil {
			t.Fatal(err)
		}
		w.run("OPEN payer %d", holds)
		w.run("OPEN shop 0")
		for i := range holds {
			w.run("HOLD hold%d payer shop 1", i)
		}
		w.release(0)
		var keys []string
		for i := range 2000 {
			w.run("OPEN customer%d 0", i)
			keys = append(keys, fmt.Sprint("acustomer", i))
		}
		w.release(0)
		found := answers(w.cache, 0, 1, keys...)
		return len(slices.DeleteFunc(keys, func(key string) bool { return found[key] != nil }))
	}
	if count := unknownBeside(0); count > 0 {
		t.Fatalf("%d accounts do not fit even without holds", count)
	}
	if count := unknownBeside(10_000); count > 0 {
		t.Errorf("%d accounts find no room", count)
	}
}

func TestAHintThatIsOutOfDateFindsNoOtherKey(t *testing.T) {
	tb := table{slots: memory{bytes: make([]byte, 8*leastWidth)}, width: leastWidth, capacity: 8}
	removed, moved := fingerprint{hash: 1}, fingerprint{hash: 1, check: 1}
	for _, f := range []fingerprint{removed, moved} {
		i, _ := tb.find(f)
		tb.set(i, f, []byte{1})
	}
	tb.remove(0) // the other key moves back, and leaves its fingerprint in a free slot
	for hint := noHint; hint <= tb.capacity; hint++ {
		if i, found := tb.findAt(hint, moved); i != 0 || !found {
			t.Errorf("with the hint %d, the key that has moved is found at %d: %v", hint, i, found)
		}
		if _, found := tb.findAt(hint, removed); found {
			t.Errorf("with the hint %d, the key that was removed is found", hint)
		}
	}
}

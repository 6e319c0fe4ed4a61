package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/dump"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/store/sums"
	"holdout/internal/wire"
)

// The stores of a site have other partitions, in files of the same names.
func TestAnotherStoresFileOfIDsIsDamage(t *testing.T) { refusesAnotherStoresIDs(t, format.Second) }

func TestAnotherStoresIDsFromBeforeTheRaiseAreNotBelieved(t *testing.T) {
	refusesAnotherStoresIDs(t, format.First)
}

func refusesAnotherStoresIDs(t *testing.T, active format.Version) {
	t.Parallel()
	l := newLedger(t, 200, time.Hour)
	l.cluster.Format = active
	l.trade(1, 200)
	stores := l.startSite("two")
	disks := []*vfs.MemFS{stores[0].crashAfterFlush(), stores[1].crashAfterFlush()}
	l.trim("two")
	const name = "ids-000000000000.records"
	files := [][]byte{contents(disks[0], stores[0].shelf.current())[name], contents(disks[1], stores[1].shelf.current())[name]}
	n := 0
	if len(files[1]) < len(files[0]) { // one that is too short was always noticed
		n = 1
	}
	s := stores[n]
	rewrite(t, disks[n], disks[n].PathJoin(s.shelf.current(), name), func([]byte) []byte { return files[1-n] })
	s = s.restartOn(disks[n])
	l.eventually("it serves, or says that it is damaged", func() bool { return s.Status().Serving || strings.Contains(s.Status().Problem, "damaged") })
	if s.Status().Serving {
		t.Fatalf("it serves: %v", l.differs(s, wire.Fetch{}))
	}
	disk := s.crash()
	rewrite(t, disk, disk.PathJoin(s.shelf.current(), name), func([]byte) []byte { return files[n] })
	l.expect(s.restartOn(disk))
}

// namesake is a closed database of one account, whose files have the same names and sizes as another's.
type namesake struct {
	*testing.T
	files  map[string][]byte
	newest string // of its tables
	path   []byte // of the account
}

func newNamesake(t *testing.T, account int, balance string) namesake {
	k := key(engine.NamespaceAccount, account)
	n, disk := namesake{T: t, path: appendPath(nil, k, cluster.KnownSecret.Hash(k))}, vfs.NewMem()
	r, err := openOnly(t, disk)
	n.must(err)
	b := r.newBatch(0)
	b.put(n.path, record{value: []byte(balance)})
	n.must(errors.Join(r.writeBatch(b), r.db.Flush()))
	for _, table := range r.tables() {
		n.newest = max(n.newest, table.name)
	}
	n.must(r.close(false))
	n.files = contents(disk, "/data")
	return n
}

func (n namesake) must(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

// with is the database with some files of another in the place of its own. It lacks those that the other lacks.
func (n namesake) with(other map[string][]byte, names ...string) namesake {
	n.files = maps.Clone(n.files)
	for _, name := range names {
		if n.files[name] = other[name]; other[name] == nil {
			delete(n.files, name)
		}
	}
	return n
}

// started is the database after a start.
func (n namesake) started() namesake {
	disk := diskWith(n.T, "/data", n.files)
	r, err := openOnly(n, disk)
	n.must(err)
	n.must(r.close(false))
	n.files = contents(disk, "/data")
	return n
}

// reads gives the account's record, as the database has it or else as its wreck would for a peer.
func (n namesake) reads() string {
	env := environment{
		secret: cluster.KnownSecret, shelf: shelf{files: diskWith(n.T, "/data", n.files), root: "/"}, budget: divide(minMemoryBytes), tuning: defaultTuning,
		clock: clock.System(), log: slog.New(slog.DiscardHandler), stop: func(err error) { n.Error(err) },
	}
	r, err := openReplica(env, mark{}, holdingAll(0, cluster.PartitionSet{}))
	if errors.Is(err, errDamaged) {
		r, err = openWreck(env)
	}
	if errors.Is(err, errDamaged) {
		return "refused"
	}
	n.must(err)
	defer r.close(false)
	value, closer, err := r.db.Get(n.path)
	if errors.Is(err, pebble.ErrNotFound) {
		return "absent"
	} else if err != nil {
		return "refused"
	}
	defer closer.Close()
	return string(value[1:])
}

func (n namesake) expect(what, want string) {
	if n.Helper(); n.reads() != want {
		n.Errorf("with %s, the account is %q, not %q", what, n.reads(), want)
	}
}

// Pebble's MANIFEST knows a table by its number and its size alone.
func TestAnotherStoresTableOfTheSameSizeIsNotBelieved(t *testing.T) {
	t.Parallel()
	own, other := newNamesake(t, 1, "balance 100"), newNamesake(t, 1, "balance 900")
	if len(own.files[own.newest]) != len(other.files[own.newest]) {
		t.Fatal("the tables differ in size")
	}
	own.expect("its own files", "balance 100")
	own.with(other.files, own.newest).expect("the other's table", "refused")

	// Release 1.0.0 leaves no list.
	seen := own.with(nil, sums.ListName).started()
	seen.expect("tables that 1.0.0 wrote", "balance 100")
	seen.with(other.files, own.newest).expect("the other's table for one that 1.0.0 wrote", "refused")
}

func TestAGoodCopyIsNotRefusedForTheDamagedTableThatWasFirstSeen(t *testing.T) {
	t.Parallel()
	own := newNamesake(t, 1, "balance 100")
	spoilt := bytes.Clone(own.files[own.newest])
	spoilt[bytes.Index(spoilt, []byte("balance"))] ^= 1
	disk := diskWith(t, "/data", own.with(map[string][]byte{own.newest: spoilt}, own.newest, sums.ListName).files)
	r, err := openOnly(t, disk)
	own.must(err)
	own.must(r.close(false))
	own.files, spoilt = contents(disk, "/data"), own.files[own.newest]
	own.with(map[string][]byte{own.newest: spoilt}, own.newest).expect("the good copy", "balance 100")
}

// The other's MANIFEST says that no table has the account.
func TestAnotherStoresManifestIsNotBelieved(t *testing.T) {
	t.Parallel()
	own, other := newNamesake(t, 1, "balance 100"), newNamesake(t, 2, "balance 900")
	if len(own.files[own.newest]) != len(other.files[own.newest]) {
		t.Fatal("the tables differ in size")
	}
	manifests := withPrefix(slices.Collect(maps.Keys(own.files)), manifestPrefix)
	own.with(other.files, manifests...).expect("the other's MANIFEST", "refused")
	own.with(other.files, own.newest).with(nil, sums.ListName).expect("a table of other keys, and no list", "refused")
}

// As after `cp ids-*` from a store whose tables have other numbers.
func TestAnotherStoresListOfSumsIsNotBelieved(t *testing.T) {
	t.Parallel()
	var both [2]namesake
	for i := range both {
		both[i] = newNamesake(t, 1, "balance 100")
		disk := diskWith(t, "/data", both[i].files)
		for range 1 + 5*i {
			r, err := openOnly(t, disk)
			both[i].must(err)
			both[i].must(errors.Join(r.seal(), r.db.Flush(), r.db.Compact(t.Context(), []byte{0}, []byte{255}, false), r.close(false)))
		}
		both[i].files = contents(disk, "/data")
	}
	both[0].with(both[1].files, sums.ListName).expect("the other's list", "refused")
	both[0].with(nil, sums.ListName).started().started().expect("a list that was made again", "balance 100")
}

// Release 1.0.0 left nothing on the disk that tells the two tables apart.
func TestATableThatIsExchangedBeforeTheFirstStartIsNotBelieved(t *testing.T) {
	t.Parallel()
	own, other := newNamesake(t, 1, "balance 100"), newNamesake(t, 1, "balance 900")
	var seen error
	if got := own.with(nil, sums.ListName).with(other.files, own.newest).reads(); got != "refused" {
		seen = fmt.Errorf("it reads the other's record, %q", got)
	}
	known.Bug(t, "wrong-file-put-back", "the other's record", seen)
}

// The other store is of the same site and partitions in another cluster, whose entries have the same positions.
func TestAnotherClustersRedoLogIsNotReplayed(t *testing.T) {
	t.Parallel()
	var stores []*running
	for _, id := range []string{"ours", "theirs"} {
		r := newRig(t)
		r.cluster.ID = id
		r.add(engine.Effect{Key: keysIn(r.cluster.PartitionsOf("two/store-0"))[0], Value: []byte(id)})
		s := r.start("two/store-0")
		s.awaitFlushed(r.last())
		stores = append(stores, s)
	}
	own, other := &stores[0].replica.Load().past, &stores[1].replica.Load().past
	other.mu.Lock()
	first := other.segments[0].extent
	other.mu.Unlock()
	for p, want := range map[*past]error{other: nil, {files: other.files, dir: other.dir, stamp: own.stamp}: errRedoDamaged} {
		if err := p.replay(first, first.after.Index, first.last.Index, func(*wire.Applied) error { return nil }); err != want {
			t.Errorf("the replay gave %v, not %v", err, want)
		}
	}
}

func TestANeighboursAlignmentIsNotCarriedOut(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	had := r.churn(20)
	stores := r.startSite("two")
	for _, s := range stores {
		s.awaitFlushed(had)
	}
	r.log("two").silent.Store(true)
	r.add()
	end := r.all()[r.last()]
	for _, s := range stores {
		to := dump.Moment{Term: end.Position.Term, Index: end.Position.Index, Time: end.Time, Uptime: end.Uptime, Writes: end.Writes}
		if err := s.align(t.Context(), Alignment{Share{had, s.owned()}, 101, to, nil}); err != nil {
			t.Fatal(err)
		}
	}
	s, disk, theirs := stores[0], stores[0].crash(), contents(stores[1].crash(), stores[1].dir)[alignmentFile]
	rewrite(t, disk, disk.PathJoin(s.dir, alignmentFile), func([]byte) []byte { return theirs })
	r.recoverAt(end.Position)
	if s = s.restartOn(disk); s.replica.Load().served() != s.owned() {
		t.Errorf("it has dropped its partitions: %+v", s.Status())
	}
}

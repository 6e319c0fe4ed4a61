package backuprepo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/expanded"
	"holdout/internal/format"
	"holdout/internal/lab/backuptest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/objstore"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, words ...string) {
	t.Helper()
	for _, w := range words {
		if err == nil || !strings.Contains(err.Error(), w) {
			t.Fatalf("got the error %v; want one with %q", err, w)
		}
	}
}

// A world is a cluster's history, and a repository of it.
type world struct {
	*backuptest.History
	t               *testing.T
	bucket          backuptest.Bucket
	server          *backuptest.S3 // if set, a repository that is open reaches the bucket through it
	identities      []age.Identity
	random          *rand.Rand
	now             time.Time
	archived        logpos.Index
	acceptsUnproven bool
}

func newWorld(t *testing.T) *world {
	return &world{History: backuptest.NewHistory(), t: t, bucket: backuptest.NewBucket(), random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(900_000_000, 0), archived: 1}
}

// useNewKey encrypts all that follows for a new key alone.
func (w *world) useNewKey() {
	identity, err := age.GenerateX25519Identity()
	must(w.t, err)
	w.identities = []age.Identity{identity}
	w.Cluster.Backup = &cluster.Backup{URL: "/memory", Recipients: []string{identity.Recipient().String()}}
}

// fork returns a world with a copy of the repository. It must not add to the history.
func (w *world) fork(t *testing.T) *world {
	copied := *w
	copied.t, copied.bucket = t, w.bucket.Clone()
	return &copied
}

// small makes every layer take several objects, and every replay several flushes.
var small = limits{pieceBytes: 300, mergedBytes: 4000}

func (w *world) writer(bucket objstore.Bucket) *Repository {
	r, err := Create(w.t.Context(), bucket, w.Cluster, *w.Cluster.Backup)
	must(w.t, err)
	r.limits, r.bucket = small, w.reach(r.bucket)
	return r
}

func (w *world) reader() *Repository {
	r, err := Open(w.t.Context(), w.bucket, w.identities...)
	must(w.t, err)
	r.limits, r.bucket = small, w.reach(r.bucket)
	return r
}

// keyless opens the repository as a machine without any secret does.
func (w *world) keyless(bucket objstore.Bucket) *Repository {
	r, err := Open(w.t.Context(), w.bucket)
	must(w.t, err)
	r.bucket = w.reach(bucket)
	return r
}

func (w *world) reach(bucket objstore.Bucket) objstore.Bucket {
	if w.server == nil {
		return bucket
	}
	return w.server.Client(w.t, bucket)
}

func (w *world) run(commands ...string) {
	w.now = w.now.Add(300 * time.Millisecond)
	w.Run(w.now, commands...)
}

// churn adds entries of random commands. Ids lapse and are used again, keys expire, and leaders change.
func (w *world) churn(entries int) {
	patterns := []string{
		"OPEN a%[2]d 100000", "TRANSFER i%[1]d a%[2]d a%[3]d 3", "TRANSFER i%[1]d a%[2]d a%[3]d 1 a%[3]d a%[2]d 2", "HOLD i%[1]d a%[2]d a%[3]d 5",
		"CAPTURE i%[1]d 2", "RELEASE i%[1]d", "HOLD h%[1]d a%[2]d a%[3]d 5", "CAPTURE h%[1]d", "POST r%[1]d REFUND i%[1]d LEGS a%[3]d a%[2]d 1",
		"SET k%[2]d %[1]d", "SET k%[1]d v EX 5", "SET k%[1]d lasting", "DEL k%[1]d", "PERSIST k%[1]d",
	}
	for range entries {
		if w.random.IntN(30) == 0 {
			w.Elect(w.Term + 1)
		}
		commands := make([]string, w.random.IntN(8))
		for i := range commands {
			account := w.random.IntN(4)
			commands[i] = fmt.Sprintf(patterns[w.random.IntN(len(patterns))], w.random.IntN(60), account, (account+1)%4)
		}
		w.run(commands...)
	}
}

func (w *world) runAfter(after logpos.Index) Run {
	run := Run{After: w.Entries[after].Position()}
	for _, e := range w.Entries[after+1:] {
		run.Entries = append(run.Entries, Entry{e.Position(), e.Data})
	}
	return run
}

// archive uploads the entries that follow an index as one segment.
func (w *world) archive(after logpos.Index) Segment {
	s, err := w.writer(w.bucket).WriteSegment(w.t.Context(), w.Term.Era(), "ash", after == 1 || after > w.archived, w.runAfter(after))
	if w.server != nil && errors.Is(err, objstore.ErrUnavailable) { // as an archiver does at its next turn
		return w.archive(after)
	}
	must(w.t, err)
	w.archived = s.Last.Index
	return s
}

// advance adds entries, and archives them.
func (w *world) advance(entries int) Segment {
	w.churn(entries)
	return w.archive(w.archived)
}

type state map[string]string

// stateAt applies what a log would feed its stores, and keeps what is lasting.
func (w *world) stateAt(index logpos.Index) state {
	s := state{}
	for _, e := range w.Entries[:index+1] {
		if e.Data == nil {
			continue
		}
		entry, err := expanded.Decode(e.Data, w.Cluster.HashSecret)
		must(w.t, err)
		fed, err := entry.Cut(cluster.AllPartitions(), format.Newest)
		must(w.t, err)
		var records expanded.Records
		must(w.t, records.Unfold(&fed, cluster.AllPartitions(), w.Cluster.HashSecret))
		for _, effect := range records.AllEffects() {
			if s[string(effect.Key)] = string(effect.Value); effect.Value == nil {
				delete(s, string(effect.Key))
			}
		}
	}
	maps.DeleteFunc(s, func(key, value string) bool {
		return !schema.Lasting([]byte(key), []byte(value), w.Entries[index].Times)
	})
	return s
}

// save adds the first partitions to a draft.
func (w *world) save(ctx context.Context, r *Repository, d *Draft, at backupfile.Moment, partitions int) error {
	s, keys := w.stateAt(at.Index), map[cluster.Partition][]string{}
	for _, key := range slices.Sorted(maps.Keys(s)) {
		p := cluster.PartitionOf(w.Cluster.HashSecret, []byte(key))
		keys[p] = append(keys[p], key)
	}
	log := w.Released()
	for n := range partitions {
		p := cluster.Partition(n)
		saved, err := r.WritePart(ctx, PartOrder{Partition: p, Base: d.Base(p, at, log)}, at, func(_ engine.Times, visit backupfile.Visitor) error {
			for _, key := range keys[p] {
				if err := visit([]byte(key), []byte(s[key])); err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil {
			err = d.Add(ctx, p, saved)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *world) trySnapshot(r *Repository, options DraftOptions, at backupfile.Moment) (m *Manifest, sent int64, err error) {
	d, err := r.Begin(w.t.Context(), options)
	if err == nil {
		err = w.save(w.t.Context(), r, d, at, cluster.Partitions)
	}
	if err != nil {
		return nil, 0, err
	}
	m, err = d.Commit(w.t.Context(), at, w.Released(), false)
	return m, d.SentBytes(), err
}

func (w *world) snapshot(options DraftOptions) *Manifest {
	m, _, err := w.trySnapshot(w.writer(w.bucket), options, w.Last().Moment)
	must(w.t, err)
	return m
}

// restore fills two imitations of stores. Like real ones, they keep the records that never change apart from the others.
func (w *world) restore(until string) (*Point, state, error) {
	target, err := ParseTarget(until)
	must(w.t, err)
	target.Unproven = w.acceptsUnproven
	p, err := w.reader().Resolve(w.t.Context(), target)
	if err != nil {
		return nil, nil, err
	}
	var shares [2]cluster.PartitionSet
	for partition := range cluster.AllPartitions().All() {
		shares[partition.StoreNumber(len(shares))].Add(partition)
	}
	archives, tables := state{}, state{}
	for _, share := range shares {
		err := p.Records(w.t.Context(), share, func(key, value []byte) error {
			switch {
			case !share.Has(cluster.PartitionOf(w.Cluster.HashSecret, key)):
				return fmt.Errorf("%q is another store's", key)
			case value == nil:
				delete(tables, string(key))
			case bytes.ContainsAny(key[:1], "bx") || key[0] == engine.NamespaceID && schema.ForgetAt(value) != 0:
				if _, twice := archives[string(key)]; twice {
					return fmt.Errorf("%q comes twice", key)
				}
				archives[string(key)] = string(value)
			default:
				tables[string(key)] = string(value)
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	maps.Copy(archives, tables)
	return p, archives, nil
}

// expectRestore checks that a target gives exactly the state at an index.
func (w *world) expectRestore(until string, index logpos.Index) *Point {
	w.t.Helper()
	p, got, err := w.restore(until)
	must(w.t, err)
	if p.At != w.Entries[index].Moment {
		w.t.Fatalf("%q leads to %+v, want %+v", until, p.At, w.Entries[index].Moment)
	}
	want := w.stateAt(index)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got))) {
		if got[key] != want[key] {
			w.t.Fatalf("at index %d, %q is restored as %q, want %q", index, key, got[key], want[key])
		}
	}
	return p
}

func (w *world) expectRefusal(until string, words ...string) {
	w.t.Helper()
	_, _, err := w.restore(until)
	expectError(w.t, err, words...)
}

func (w *world) timeAt(index logpos.Index) string {
	return newPosition(0, index, w.Entries[index].Times).String()
}

func (w *world) verify() error {
	_, err := w.reader().Verify(w.t.Context(), true)
	return err
}

package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/voting"
)

const (
	term     logpos.Term  = 5
	released logpos.Index = 100
)

// pretence is three sites of two empty stores. ash leads, and dal is the further along of the others.
type pretence struct {
	distant string // a site whose stores take over a second to say what they have
	client  *adminrpc.Client
	// trouble is asked before each pin and export.
	trouble func(p cluster.Process, doing string) error

	mu         sync.Mutex
	leaderless bool
	empty      string // a site whose stores have never been fed
	astray     string // a site whose stores went on with a history that the leader does not have
	pinned     map[cluster.Process]logpos.Index
	read       map[string]bool // sites

	// archiver and voters are part of the leader's status.
	archiver logapi.Backup
	voters   []string
	progress logpos.Index // of the log, beyond released

	uploadsTo *backuprepo.Repository
	refused   []string // sites that cannot use it
	stalled   []string // sites whose uploads fail, but only after a long time
}

var errCut = errors.New("the connection breaks")

func pretend(t *testing.T, trouble func(cluster.Process, string) error) *pretence {
	env := simtest.NewEnv(t)
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 2, env.FirstPort)
	f := &pretence{client: env.AdminClient(c), trouble: trouble, pinned: map[cluster.Process]logpos.Index{}, read: map[string]bool{}}
	leader := http.NewServeMux()
	leader.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) {
		f.mu.Lock()
		defer f.mu.Unlock()
		adminrpc.WriteJSON(w, logapi.Status{Backup: f.archiver, Voters: f.voters, Voting: voting.Status{Leading: !f.leaderless, Released: logpos.Position{Term: term, Index: released + f.progress}}})
	})
	logapi.ReleasedHistory.Handle(leader, func(context.Context, struct{}) (logpos.History, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		history := pretendedHistory
		history.End.Index += f.progress
		return history, nil
	})
	env.ServeAdmin(t, c, "ash/log", leader)
	for i, applied := range []logpos.Index{released, released - 20, released - 10} {
		for _, p := range c.Stores(c.Sites[i].Name) {
			env.ServeAdmin(t, c, p, f.store(p, storeapi.Stock{Applied: applied, Partitions: c.PartitionsOf(p)}))
		}
	}
	return f
}

func (f *pretence) moment(p cluster.Process) backupfile.Moment {
	if p.Place() == f.astray {
		return backupfile.Moment{Format: format.Newest, Term: term - 1, Index: f.pinned[p]}
	}
	return backupfile.Moment{Format: format.Newest, Term: term, Index: f.pinned[p]}
}

func (f *pretence) store(p cluster.Process, stock storeapi.Stock) *http.ServeMux {
	mux := http.NewServeMux()
	storeapi.Inventory.Handle(mux, func(context.Context, struct{}) (storeapi.Stock, error) {
		if p.Place() == f.distant {
			time.Sleep(1100 * time.Millisecond)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if p.Place() == f.empty {
			return storeapi.Stock{Partitions: stock.Partitions}, nil
		}
		return stock, nil
	})
	storeapi.Pin.Handle(mux, func(_ context.Context, h storeapi.PinRequest) (backupfile.Moment, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.pinned[p] = h.At
		return f.moment(p), f.trouble(p, "pin")
	})
	storeapi.Unpin.Handle(mux, func(context.Context, uint64) (struct{}, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.pinned, p)
		return struct{}{}, nil
	})
	storeapi.Export.Handle(mux, func(_ context.Context, part storeapi.Part, to io.WriteCloser) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.read[p.Place()] = true
		if err := f.trouble(p, "export"); err == errCut {
			to.Write(bytes.Repeat([]byte{1}, 1<<14))
			panic(http.ErrAbortHandler)
		} else if err != nil {
			return err
		}
		return backupfile.NewWriter(to, part.Partition, f.moment(p)).Finish()
	})
	storeapi.Upload.Handle(mux, func(ctx context.Context, order storeapi.UploadRequest, to io.WriteCloser) error {
		f.mu.Lock()
		repository, at, refused := f.uploadsTo, f.moment(p), slices.Contains(f.refused, p.Place())
		f.mu.Unlock()
		if refused {
			return json.NewEncoder(to).Encode(storeapi.UploadReport{Misconfigured: "its credentials are revoked"})
		}
		if slices.Contains(f.stalled, p.Place()) {
			for began := time.Now(); time.Since(began) < retryFor && clock.Sleep(ctx, time.Second); {
				json.NewEncoder(to).Encode(storeapi.UploadReport{})
			}
			return errors.New("the object store is unavailable")
		}
		saved, err := repository.WritePart(ctx, order.PartOrder, at, func(engine.Times, backupfile.Visitor) error { return nil })
		return errors.Join(err, json.NewEncoder(to).Encode(storeapi.UploadReport{Saved: saved}))
	})
	return mux
}

func TestTakeChoosesASiteAndRidesOutTrouble(t *testing.T) {
	type failing struct {
		store cluster.Process
		doing string
		with  error
	}
	for name, c := range map[string]struct {
		once failing
		site string // empty if it must fail
	}{
		"no trouble":         {failing{}, "dal"},
		"a missed position":  {failing{"dal/store-1", "pin", errors.New("too late")}, "chi"},
		"a broken transfer":  {failing{"dal/store-1", "export", errCut}, "dal"},
		"a pin that is gone": {failing{"dal/store-1", "export", errors.New("it has restarted")}, ""},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			f := pretend(t, func(p cluster.Process, doing string) (err error) {
				if p == c.once.store && doing == c.once.doing {
					err, c.once.with = c.once.with, nil
				}
				return err
			})
			dir := t.TempDir()
			_, err := Take(t.Context(), f.client, Options{Dir: dir, Log: io.Discard})
			b, unopened := backupfile.Open(dir)
			f.mu.Lock()
			defer f.mu.Unlock()
			if len(f.pinned) > 0 {
				t.Errorf("pins were left: %v", f.pinned)
			}
			if c.site == "" {
				if err == nil || !strings.Contains(err.Error(), "restarted") || unopened == nil {
					t.Fatalf("got %v, and opening it %v", err, unopened)
				}
				return
			}
			if err := errors.Join(err, unopened); err != nil {
				t.Fatal(err)
			}
			if err := b.Verify(t.Context()); err != nil || b.At.Index < released || len(f.read) != 1 || !f.read[c.site] {
				t.Errorf("read %v at %d, want %s from %d on; verifying gave %v", f.read, b.At.Index, c.site, released, err)
			}
		}))
	}
}

// The old voters of a forced recovery may run on, cut off from it but not from the operator.
func TestTakeShunsAHistoryThatWasGivenUp(t *testing.T) {
	simtest.Run(t, testTakeShunsAHistoryThatWasGivenUp)
}

func testTakeShunsAHistoryThatWasGivenUp(t *testing.T) {
	f := pretend(t, func(cluster.Process, string) error { return nil })
	f.mu.Lock()
	f.astray = "dal"
	f.mu.Unlock()
	b, err := Take(t.Context(), f.client, Options{Dir: t.TempDir(), Log: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	if b.At.Term != term {
		t.Fatalf("the backup is of term %d, and the leader's position of term %d", b.At.Term, term)
	}
}

func TestALeaderlessBackupSaysWhetherItMayLackWrites(t *testing.T) {
	for name, c := range map[string]struct{ leaderless, stuck, mayLack bool }{
		"a leader, and a current site": {},
		"a leader, and a site cut off": {stuck: true, mayLack: true},
		"no leader":                    {leaderless: true, mayLack: true},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			var f *pretence
			f = pretend(t, func(p cluster.Process, _ string) error {
				if c.stuck && f.pinned[p] >= released {
					return errors.New("it is behind")
				}
				return nil
			})
			f.mu.Lock()
			f.leaderless = c.leaderless
			f.mu.Unlock()
			dir := t.TempDir()
			_, err := Take(t.Context(), f.client, Options{Dir: dir, Site: "chi", Leaderless: true, Log: io.Discard})
			b, unopened := backupfile.Open(dir)
			if err := errors.Join(err, unopened); err != nil {
				t.Fatal(err)
			}
			if b.MayLackWrites != c.mayLack || !c.mayLack && b.At.Index < released {
				t.Errorf("the backup is at %d of %d, and MayLackWrites is %v", b.At.Index, released, b.MayLackWrites)
			}
		}))
	}
}

func TestStoresThatWereNeverFedAreNoCopy(t *testing.T) {
	simtest.Run(t, testStoresThatWereNeverFedAreNoCopy)
}

func testStoresThatWereNeverFedAreNoCopy(t *testing.T) {
	f := pretend(t, func(cluster.Process, string) error { return nil })
	f.mu.Lock()
	f.leaderless, f.empty = true, "chi"
	f.mu.Unlock()
	if b, err := Take(t.Context(), f.client, Options{Dir: t.TempDir(), Site: "chi", Leaderless: true, Log: io.Discard}); err == nil {
		t.Errorf("a backup was taken at index %d", b.At.Index)
	}
}

func TestThrottleHoldsToItsRate(t *testing.T) {
	began, pace := time.Now(), &throttle{bytesPerSecond: 10 << 20}
	for range 4 { // the rate spans files
		io.Copy(io.Discard, pace.reader(t.Context(), bytes.NewReader(make([]byte, 1<<20))))
	}
	if took := time.Since(began); took < 400*time.Millisecond-2*maxCredit {
		t.Errorf("4 MiB at 10 MiB/s took only %v", took)
	}
}

func TestAPlainBackupDoesNotShowTheHashSecret(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f, dir := pretend(t, func(cluster.Process, string) error { return nil }), t.TempDir()
		_, taking := Take(t.Context(), f.client, Options{Dir: dir, Log: io.Discard})
		manifest, reading := os.ReadFile(filepath.Join(dir, "manifest.json"))
		secret, err := f.client.Cluster.HashSecret.MarshalText()
		if err := errors.Join(taking, reading, err); err != nil {
			t.Fatal(err)
		}
		var seen error
		if bytes.Contains(manifest, secret) {
			seen = errors.New("the manifest has the secret in the clear")
		}
		known.Limit(t, "plain-backup-holds-the-hash-secret", "in the clear", seen)
	})
}

package recorder

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/auth/users"
	"holdout/internal/clock"
	"holdout/internal/storage/datadir"
	"holdout/internal/trail"
)

// A rig is a process with a disk that can lose power, and a leader that merges entries as the real one does.
type rig struct {
	*Recorder
	t    *testing.T
	disk *vfs.MemFS
	stop func()

	diskFault  atomic.Pointer[func() error]
	unwritable atomic.Bool
	losesReply atomic.Bool

	mu      sync.Mutex
	kept    map[trail.ID]trail.Entry
	users   *users.List
	refiled chan struct{}
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, disk: vfs.NewCrashableMem(), kept: map[trail.ID]trail.Entry{}, refiled: make(chan struct{})}
		r.setUsers(new(users.List), "ada", users.Admin)
		r.start()
		defer func() { r.stop() }()
		test(r)
	})
}

func (r *rig) setUsers(list *users.List, name string, role users.Role) *users.List {
	next, err := list.With(users.Login{Name: name, Secret: "the secret of " + name}, role)
	if err != nil {
		r.t.Fatal(err)
	}
	r.file(next)
	return next
}

func (r *rig) file(list *users.List) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.refiled)
	r.users, r.refiled = list, make(chan struct{})
}

func (r *rig) filedUsers() (*users.List, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.users, r.refiled
}

func (r *rig) start() {
	r.Recorder = New("chi/log", clock.System(), func() bool { return true })
	files := errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if fault := r.diskFault.Load(); fault != nil {
			return (*fault)()
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx, Surroundings{Files: files, Dir: "/", Forward: r.keep, Users: r.filedUsers}) })
	r.stop = func() { cancel(); running.Wait() }
	synctest.Wait()
}

// losePower keeps only what has been synced by now, and leaves the process down.
func (r *rig) losePower() {
	synced := r.disk.CrashClone(vfs.CrashCloneCfg{})
	r.stop()
	r.disk = synced
}

func (r *rig) keep(_ context.Context, entries []trail.Entry) error {
	if r.unwritable.Load() {
		return errors.New("no leader")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range entries {
		if known, ok := r.kept[e.ID]; ok {
			e = known.Merge(e)
		}
		r.kept[e.ID] = e
	}
	if r.losesReply.Swap(false) {
		return errors.New("the leader has died")
	}
	return nil
}

// expect checks the leader's trail after a while.
func (r *rig) expect(after time.Duration, want ...string) {
	r.t.Helper()
	time.Sleep(after)
	r.mu.Lock()
	defer r.mu.Unlock()
	var got []string
	for _, e := range r.kept {
		got = append(got, fmt.Sprintf("%s(%s) %s", e.Action, e.Arguments, e.Outcome))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		r.t.Fatalf("the trail has %q, want %q", got, want)
	}
}

func report(action, outcome string) trail.Entry {
	return trail.Report{Run: "run", Action: action, Outcome: outcome}.Entry("ada", "here")
}

func TestAnEntryIsSyncedBeforeItsActionAndForwardedAfterIt(t *testing.T) {
	withRig(t, func(r *rig) {
		end := r.Begin(trail.Entry{Action: "search"})
		r.expect(time.Hour)
		r.losesReply.Store(true)
		end(trail.OK)
		r.expect(time.Second, "search() ok")

		r.unwritable.Store(true)
		r.Begin(trail.Entry{Action: "vouch"})("refused")
		r.Report(report("recover", trail.Unknown))
		r.losePower()
		r.start()
		r.expect(2*time.Minute, "search() ok")
		if s := r.Status(); s != (Status{Overdue: 2, ForwardProblem: "no leader"}) {
			t.Errorf("the status is %+v", s)
		}
		r.unwritable.Store(false)
		r.expect(time.Second, "recover() unknown", "search() ok", "vouch() refused")

		r.Report(report("recover", trail.OK)) // the tool has outlived the process
		r.Report(report("recover", trail.Unknown))
		r.expect(silence+time.Second, "recover() ok", "search() ok", "vouch() refused")
		r.losePower()
		if left, err := readFile(r.disk, "/"+File); len(left.entries) > 0 || err != nil {
			t.Errorf("the file has %v, %v", left, err)
		}
	})
}

func TestAnActionIsUnknownOnlyOnceItsToolFallsSilent(t *testing.T) {
	withRig(t, func(r *rig) {
		for range 100 {
			r.Report(report("backup", trail.Unknown))
			r.expect(time.Second)
		}
		r.expect(silence, "backup() unknown")
	})
}

func TestADiskThatFailsOrHangsStopsNoAction(t *testing.T) {
	withRig(t, func(r *rig) {
		r.diskFault.Store(new(func() error { return errors.New("input/output error") }))
		began := time.Now()
		r.Report(report("drain", trail.OK))
		waited := time.Since(began)
		if r.expect(time.Minute, "drain() ok"); waited > 0 || r.Status().DiskProblem != "input/output error" {
			t.Errorf("it waited %v, and the status is %+v", waited, r.Status())
		}

		mended := make(chan struct{})
		r.diskFault.Store(new(func() error { <-mended; return nil }))
		began = time.Now()
		r.Report(report("undrain", trail.OK))
		r.Report(report("vouch", trail.OK))
		waited = time.Since(began)
		if r.expect(time.Minute, "drain() ok", "undrain() ok", "vouch() ok"); waited > diskTimeout || !strings.Contains(r.Status().DiskProblem, "a write has taken") {
			t.Errorf("it waited %v, and the status is %+v", waited, r.Status())
		}
		close(mended)
		if time.Sleep(2 * saveEvery); r.Status() != (Status{}) {
			t.Errorf("the status stays %+v", r.Status())
		}
	})
}

func TestADamagedFileIsSetAsideWithAWarning(t *testing.T) {
	withRig(t, func(r *rig) {
		r.stop()
		if err := datadir.WriteFileOn(r.disk, "/"+File, []byte("garbage")); err != nil {
			t.Fatal(err)
		}
		r.start()
		r.Report(report("drain", trail.OK))
		r.expect(time.Minute, "drain() ok")
		if aside, _ := datadir.ReadFileOn(r.disk, "/"+File+damagedSuffix); string(aside) != "garbage" || !strings.Contains(r.Status().DiskProblem, "checksum") {
			t.Errorf("%q is set aside, and the status is %+v", aside, r.Status())
		}
	})
}

func TestRefusalsBeyondAHundredAMinuteAreCounted(t *testing.T) {
	withRig(t, func(r *rig) {
		refuse := func(times int) {
			for range times {
				r.Refused(trail.Entry{Action: "auth", Outcome: "WRONGPASS"})
			}
		}
		recorded := func(n int, counts ...string) []string {
			return append(slices.Repeat([]string{"auth() WRONGPASS"}, n), counts...)
		}
		for range 50 {
			r.Refused(trail.Entry{ID: trail.ID{1}, Action: "auth", Outcome: "WRONGPASS"}) // a tool that tries again
		}
		refuse(199)
		r.expect(5*time.Second, recorded(100, "refusals(100) ok")...)
		time.Sleep(54 * time.Second)
		if refuse(5); r.Status().Counted != 105 {
			t.Errorf("the status is %+v", r.Status())
		}
		r.expect(5*time.Second, recorded(100, "refusals(100) ok", "refusals(5) ok")...)
		refuse(107)
		time.Sleep(2 * saveEvery)
		r.losePower()
		r.start()
		r.expect(time.Second, recorded(200, "refusals(100) ok", "refusals(5) ok", "refusals(7) ok")...)
	})
}

func TestNobodyButAnAdminCanMakeTheBacklogGrowWithoutBound(t *testing.T) {
	withRig(t, func(r *rig) {
		for i := range actionsPerMinute + 1 {
			if r.Admits(trail.Entry{User: "bob"}) != (i < actionsPerMinute) || i == actionsPerMinute && !r.Admits(trail.Entry{User: "eve"}) {
				t.Fatalf("action %d is misjudged", i+1)
			}
		}
		r.unwritable.Store(true)
		r.Recorder.mu.Lock()
		for range maxBacklog {
			r.put(trail.Entry{ID: newID(), Outcome: trail.OK}, 0)
		}
		r.Recorder.mu.Unlock()
		if r.Refused(trail.Entry{Outcome: "NOPERM"}); r.Admits(trail.Entry{User: "eve"}) || r.Status().Counted != 1 {
			t.Errorf("the backlog still grows, with the status %+v", r.Status())
		}
		r.unwritable.Store(false)
		time.Sleep(time.Second)
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.kept) != maxBacklog {
			t.Errorf("%d entries were forwarded", len(r.kept))
		}
	})
}

func TestANewFileOfUsersIsRecordedThoughItCameWhileTheProcessWasDown(t *testing.T) {
	withRig(t, func(r *rig) {
		r.expect(time.Second)
		second := r.setUsers(r.users, "bob", users.Payments)
		r.expect(time.Second, "users(added bob (payments)) ok")
		r.losePower()
		r.setUsers(second.Without("ada"), "bob", users.Admin)
		r.start()
		r.expect(time.Second, "users(added bob (payments)) ok", "users(changed bob (admin), removed ada) ok")
	})
}

func TestAChangeOfUsersIsRecordedEachTimeThatItComes(t *testing.T) {
	withRig(t, func(r *rig) {
		const added, removed = "users(added bob (admin)) ok", "users(removed bob) ok"
		first := r.users
		second := r.setUsers(first, "bob", users.Admin)
		r.expect(time.Second, added)
		r.file(first)
		r.expect(time.Second, added, removed)
		r.losePower()
		r.file(second)
		r.start()
		r.expect(time.Second, added, added, removed)
	})
}

func TestNoChangeOfUsersIsCutOffBehindOthers(t *testing.T) {
	withRig(t, func(r *rig) {
		list := r.users.Without("ada")
		for i := range 100 {
			list, _ = list.With(users.Login{Name: fmt.Sprint("user-", i), Secret: "a secret"}, users.Payments)
		}
		r.file(list)
		time.Sleep(time.Second)
		r.mu.Lock()
		defer r.mu.Unlock()
		var all string
		for _, e := range r.kept {
			all += e.Arguments
		}
		if strings.Count(all, " (payments)") != 100 || !strings.Contains(all, "removed ada") {
			t.Errorf("the trail has %s", all)
		}
	})
}

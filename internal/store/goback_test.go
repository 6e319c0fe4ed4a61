package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

func (s *running) lostFolders() []string {
	names, _ := s.Dir.Files.List(s.dir)
	return storedir.WithPrefix(names, "lost-")
}

// goBack does what the manual tells an operator to do to a store's folder.
func (s *running) goBack() *vfs.MemFS {
	s.log.Helper()
	lost := s.lostFolders()
	if len(lost) != 1 {
		s.log.Fatalf("the store has set aside %v, want one folder", lost)
	}
	disk := s.crash()
	for _, err := range []error{
		disk.RemoveAll(s.Dir.Current()), disk.Rename(disk.PathJoin(s.dir, lost[0]), s.Dir.Current()), os.Remove(filepath.Join(s.dir, "layout.json")),
	} {
		if err != nil {
			s.log.Fatal(err)
		}
	}
	return disk
}

func TestAStoreThatCrashedBeforeTheForkCanGoBackToWhatFollowedIt(t *testing.T) {
	t.Parallel()
	for name, onlyInLog := range map[string]bool{"in its redo log": false, "only in its site's log": true} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t)
			old := r.cluster
			r.Churn(20)
			s := r.start("one/store-0")
			disk := s.crashAfterFlush()
			fork := s.databases.Current().Applied().Position
			last := r.Churn(10)
			if !onlyInLog {
				r.tuning.FlushEvery *= 1000
				s = s.restartOn(disk)
				r.eventually("the redo log has everything", func() bool { return checkpoint.Of(s.databases.Current()).Logged().Index == last })
				disk = s.crash()
			}

			r.recoverOn("three", fork)
			r.restartLog("one")
			s = s.restartOn(disk)
			if !onlyInLog { // the redo log alone is reason enough
				s.hearOfLostLog(&wire.Apply{NoLostLog: true})
			}
			s = s.restartOn(s.crash())
			if got := s.Status().Applied; got != fork {
				t.Fatalf("in the new era the store stands at %v, want %v", got, fork)
			}
			disk = s.goBack()

			r.cluster = old
			r.restartLog("one")
			s = s.restartOn(disk)
			if got := checkpoint.Of(s.databases.Current()).Logged().Index; !onlyInLog && got != last {
				t.Errorf("its redo log leads to %d, want %d", got, last)
			}
			s.log.silent.Store(false)
			s.await(last)
			(&ledger{rig: r}).expectSiteAt([]*running{s}, last)
		}))
	}
}

func TestNoCopyFromBeforeARecoveryStaysAtASiteThatGaveUpNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t)
		r.Churn(20)
		s := r.start("one/store-0")
		disk := s.crashAfterFlush()
		r.recoverOn("three", s.databases.Current().Applied().Position)
		r.restartLog("one")
		s = s.restartOn(disk)
		if len(s.lostFolders()) != 1 {
			t.Fatal("the store kept no copy before its log had spoken")
		}
		s.receive(t.Context(), s.ownLog(), wire.Encode(&wire.Apply{NoLostLog: true}))
		if lost := s.lostFolders(); len(lost) > 0 {
			t.Errorf("the store still has %v", lost)
		}
	})
}

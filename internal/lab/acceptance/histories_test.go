package acceptance

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/demotest"
	"holdout/internal/store"
	"holdout/internal/voting"
)

// The last site goes on twice from the same disks, with as many writes. Then it loses its log, and its stores their pasts.
func TestARecoveryJoinsStoresAnElectionApartButNotOfTwoHistories(t *testing.T) {
	t.Parallel()
	s := newLastSite(t, siteShape{copies: 1, logBytes: ampleLog, end: syscall.SIGTERM})
	alive := slices.DeleteFunc(s.cluster.Processes(), func(p cluster.Process) bool { return p.Place() == "ash" })
	const keys = 20
	put := func(folder string, image fs.FS) {
		must(t, os.RemoveAll(s.path(folder)))
		must(t, os.CopyFS(s.path(folder), image))
	}
	// run gives the first store's folder as it is afterwards.
	run := func(writes int, value string) fs.FS {
		s.start(alive...)
		s.awaitVoters(1)
		s.mustDo(writes, func(n int) []any { return []any{"SET", fmt.Sprint("key-", n), value} })
		s.mustDo(1, func(int) []any { return []any{"GET", "key-0"} })
		demotest.Await(t, "the stores to apply the election", func() error {
			own := s.logStatus().Voting
			if slices.ContainsFunc(s.cluster.Stores("chi"), func(p cluster.Process) bool { return s.storeStatus(p).Applied.Term != own.Last.Term }) {
				return errors.New("one has not")
			}
			return nil
		})
		s.awaitStores("to apply all", func(own store.Status) voting.Index { return own.Applied.Index })
		s.stop(syscall.SIGTERM, alive...)
		image := t.TempDir()
		must(t, os.CopyFS(image, os.DirFS(s.path("chi/store-0"))))
		return os.DirFS(image)
	}
	other := run(keys, "other")
	put(".", s.image)
	own := run(keys, "own")
	run(0, "")

	recoverWith := func(first fs.FS, says string, flags ...string) {
		put("chi/store-0", first)
		for _, folder := range []string{"chi/log", "chi/store-0/data/past", "chi/store-1/data/past"} {
			must(t, os.RemoveAll(s.path(folder)))
		}
		s.start(alive...)
		demotest.Await(t, "the recovery to say: "+says, func() error {
			cmd := demotest.Command(t, append([]string{"recover", "--cluster", s.path("cluster.toml")}, flags...)...)
			cmd.Stdin = strings.NewReader("recover from chi\n")
			recovery := demotest.Spawn(t, cmd)
			if recovery.Wait(); !regexp.MustCompile(says).MatchString(recovery.Output()) {
				return errors.New(recovery.Output())
			}
			return nil
		})
	}
	recoverWith(other, "different histories|writes apart", "--from", "chi", "--one-history", "--dry-run") // a repeat counts as a write
	s.stop(syscall.SIGKILL, alive...)
	recoverWith(own, "has begun at chi")
	for n, got := range s.mustDo(keys, func(n int) []any { return []any{"GET", fmt.Sprint("key-", n)} }) {
		if got != "own" {
			t.Errorf("key-%d is %q", n, got)
		}
	}
}

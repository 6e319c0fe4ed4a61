package backup

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
)

// The stores of chi and dal run on without their logs, so they never reach the leader's position.
func TestABackupBesideStaleSitesReadsTheLeadersSite(t *testing.T) {
	simtest.Run(t, testABackupBesideStaleSitesReadsTheLeadersSite)
}

func testABackupBesideStaleSitesReadsTheLeadersSite(t *testing.T) {
	for _, leaderless := range []bool{false, true} {
		var f *pretence
		f = pretend(t, func(p cluster.Process, _ string) error {
			if p.Place() != "ash" && f.pinned[p] >= released {
				return errors.New("it is behind")
			}
			return nil
		})
		b, err := Take(t.Context(), f.client, Options{Dir: t.TempDir(), Leaderless: leaderless, Log: io.Discard})
		if err != nil {
			t.Errorf("with Leaderless %v: %v", leaderless, err)
		} else if b.MayLackWrites || b.At.Index < released {
			t.Errorf("with Leaderless %v, the backup is at %d of %d", leaderless, b.At.Index, released)
		}
	}
}

func TestAURLIsNotTakenForAFolder(t *testing.T) { simtest.RunAlone(t, testAURLIsNotTakenForAFolder) }

func testAURLIsNotTakenForAFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	f := pretend(t, func(cluster.Process, string) error { return nil })
	for _, url := range []string{"nosuchscheme://bucket/monday", "no3:/bucket/monday"} {
		_, taking := Take(t.Context(), f.client, Options{Dir: url, Log: io.Discard})
		_, opening := Choice{From: url}.Open(t.Context())
		for _, err := range []error{taking, opening} {
			if err == nil || !strings.Contains(err.Error(), "is a URL") {
				t.Errorf("%s gave %v", url, err)
			}
		}
	}
	if made, _ := os.ReadDir("."); len(made) > 0 {
		t.Errorf("it made %v", made)
	}
	if _, err := Take(t.Context(), f.client, Options{Dir: "monday-10:30", Log: io.Discard}); err != nil {
		t.Errorf("a colon alone makes no URL, but: %v", err)
	}
}

func TestALeaderlessBackupWaitsForADistantSiteWithMoreWrites(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := pretend(t, func(cluster.Process, string) error { return nil })
		f.leaderless, f.distant = true, "ash"
		if _, err := Take(t.Context(), f.client, Options{Dir: t.TempDir(), Leaderless: true, Log: io.Discard}); err != nil || !f.read["ash"] {
			t.Errorf("it read %v (%v)", f.read, err)
		}
	})
}

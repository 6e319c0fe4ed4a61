package lognode

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdout/internal/lab/simtest"
	"holdout/internal/process"
)

// loggedTo has a process log into a buffer, which may be read once it has stopped.
func loggedTo(cfg *process.Config) *strings.Builder {
	var logged strings.Builder
	cfg.Logger = slog.New(slog.NewTextHandler(&logged, nil))
	return &logged
}

// What a start has done to the disk is not done again, so the next start would not tell of it.
func TestAStartThatFailsStillTellsWhatItDidToTheDisk(t *testing.T) {
	simtest.Run(t, testAStartThatFailsStillTellsWhatItDidToTheDisk)
}

func testAStartThatFailsStillTellsWhatItDidToTheDisk(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	cfg := r.config("chi/log")
	logged := loggedTo(&cfg)
	check(os.RemoveAll(filepath.Join(cfg.Dir, logFolder)))
	squatter := must(cfg.Listen(r.cluster.Endpoint(cfg.Self).Peer))
	defer squatter.Close()

	if _, err := Open(cfg); err == nil {
		t.Fatal("it started on an address that is taken")
	}
	if !strings.Contains(logged.String(), "starting on an empty log") {
		t.Fatalf("it logged %q", logged)
	}
}

func TestTheLastEventsBeforeAStopAreLogged(t *testing.T) {
	simtest.Run(t, testTheLastEventsBeforeAStopAreLogged)
}

func testTheLastEventsBeforeAStopAreLogged(t *testing.T) {
	cfg := newRig(t, 1<<20, "chi").config("chi/log")
	logged := loggedTo(&cfg)
	log := must(Open(cfg))
	const events = 50
	for range events {
		log.events.add("test", "last words")
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	check(log.Run(stopped))
	if got := strings.Count(logged.String(), "last words"); got != events {
		t.Fatalf("%d of %d events were logged", got, events)
	}
}

func TestDamageIsExplainedWhateverTheFolderIsCalled(t *testing.T) {
	simtest.Run(t, testDamageIsExplainedWhateverTheFolderIsCalled)
}

func testDamageIsExplainedWhateverTheFolderIsCalled(t *testing.T) {
	r := newRig(t, 1<<20, "chi")
	cfg := r.config("chi/log")
	cfg.Dir = filepath.Join(r.dir, "disk[1]")
	check(os.Rename(r.config(cfg.Self).Dir, cfg.Dir))
	aside := must(setAside(cfg, asidePrefix))
	log := must(Open(cfg))
	damage := log.Status().Damage
	stopped, stop := context.WithCancel(t.Context())
	stop()
	check(log.Run(stopped))
	if !strings.Contains(damage, aside) {
		t.Fatalf("the status says %q of %s", damage, aside)
	}
}

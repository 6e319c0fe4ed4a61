package memory

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/logtest"
	"holdout/internal/lognode/feed"
	"holdout/internal/lognode/resident"
	"holdout/internal/logpos"
)

// alarms is a World that is asked for nothing else.
type alarms struct {
	World
	texts []string
}

func (a *alarms) Mismatch(text string) { a.texts = append(a.texts, text) }

func newMemory(log feed.Log, world World) *Memory {
	return New(resident.New(cluster.KnownSecret, 64<<20), Config{Log: log, Decoded: feed.NewDecoded(cluster.KnownSecret), World: world})
}

func wantAdvance(t *testing.T, m *Memory, released logpos.Index) {
	t.Helper()
	if more, err := m.advance(released); more || err != nil || m.Position() != logtest.Position(released) {
		t.Fatalf("with %d released, the memory is at %v: more is %v, with error %v", released, m.Position(), more, err)
	}
}

func TestTheMemoryGoesAsFarAsIsReleasedAndNoFurther(t *testing.T) {
	m := newMemory(logtest.Make(t, logtest.Genesis, "cdddd"), nil)
	for _, released := range []logpos.Index{2, 4, 4, 6} {
		wantAdvance(t, m, released)
	}
}

func TestAMemoryThatTheLogWasTrimmedPastStartsOver(t *testing.T) {
	m := newMemory(logtest.Make(t, logtest.Position(10), "ddd"), nil)
	m.Reset(logtest.Position(4))
	wantAdvance(t, m, 12)
}

func TestOnlyAMismatchRaisesTheAlarmAndEachDoublesThePenalty(t *testing.T) {
	var world alarms
	m := newMemory(nil, &world)
	m.reportMismatch("ash/store-0", errors.New("the store is away"))
	if len(world.texts) > 0 || m.distrusted.Load() {
		t.Fatalf("a store that is away raises the alarm: %v", world.texts)
	}
	for i, want := range []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second} {
		m.reportMismatch("ash/store-0", fmt.Errorf("alice: %w", resident.ErrMismatch))
		if len(world.texts) != i+1 || !strings.Contains(world.texts[i], "ash/store-0") || !m.distrusted.Load() || m.penalty() != want {
			t.Fatalf("after %d mismatches the penalty is %v, and the operator was told %q", i+1, m.penalty(), world.texts)
		}
	}
}

package db

import (
	"testing"
	"time"

	"holdout/internal/store/storeconf"
)

type roomyRedoLog struct{ RedoLog }

func (roomyRedoLog) MustAdvanceQuickly() bool { return false }

func TestAStoreThatFlushesTooOftenForSharedCheckpointsKeepsItsRedoLog(t *testing.T) {
	d := &DB{Environment: storeconf.Environment{Tuning: storeconf.DefaultTuning}, redo: roomyRedoLog{}}
	d.redundantUntil.Store(int64(time.Hour))
	var now time.Duration
	for _, step := range []struct {
		fillsIn time.Duration
		paused  bool
	}{
		{time.Minute, true},
		{2 * time.Second, true},
		{400 * time.Millisecond, false},
		{8 * time.Second, false},
		{3 * time.Second, true},
	} {
		now += step.fillsIn
		d.noteFullTable(now)
		if d.pauseOrResumeRedoLog(now); d.IsRedoLogPaused() != step.paused {
			t.Errorf("after the table has filled in %v, the redo log is paused: %t", step.fillsIn, !step.paused)
		}
	}
}

package stalls

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyARecentStallExplainsADrop(t *testing.T) {
	at := time.UnixMilli
	r := Record{{"ash/log", at(1000), at(1200)}, {"core 1", at(1050), at(1150)}, {"the disk", at(1100), at(1300)}}
	if got := r.Between(at(1020), at(1280)); got != 260*time.Millisecond {
		t.Errorf("overlapping stalls add up to %v", got)
	}
	for when, want := range map[int64]bool{900: false, 1200: false, 1300: true, 7000: true, 7300: false} {
		if r.ExplainsDrop(at(when)) != want {
			t.Errorf("a drop at %d ms is explained: %v", when, !want)
		}
	}
	if r.Except("ash/log", "core 1").ExplainsDrop(at(1300)) {
		t.Error("a stall that was left out explains a drop")
	}
}

func TestAProcessThatStopsOrStartsHasNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Meter{pending: map[string]time.Time{}}
		m.ctx, m.cancel = context.WithCancel(t.Context())
		answers := []error{nil, errors.New("stopped"), nil, nil} // Each takes a second, and only the last is a stall.
		m.repeat("ash/log", func() (err error) {
			time.Sleep(time.Second)
			err, answers = answers[0], answers[1:]
			if len(answers) == 0 {
				if len(m.Record()) != 1 {
					t.Errorf("during the stall, the record is %v", m.Record())
				}
				m.cancel()
			}
			return err
		})
		if r := m.Record(); len(r) != 1 || r[0].To.Sub(r[0].From) != time.Second {
			t.Errorf("the record is %v", r)
		}
	})
}

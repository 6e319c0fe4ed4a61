package stalls

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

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

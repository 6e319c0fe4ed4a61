package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/store/storeconf"
)

type bubbleClock struct{ began time.Time }

func (bubbleClock) Wall() time.Time            { return time.Now() }
func (c bubbleClock) Monotonic() time.Duration { return time.Since(c.began) }

func TestCopiesFallBackToHalfACoreAndThenRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSender(storeconf.Environment{Clock: bubbleClock{time.Now()}}, nil, "ash/store-0", nil)
		for range StreamsPerSource {
			s.sending <- struct{}{}
		}
		expect := func(when string, want float64) {
			t.Helper()
			if cores := StreamsPerSource / float64(1+s.restPerWork(false)); cores != want {
				t.Errorf("%s the streams use %v cores, not %v", when, cores, want)
			}
		}
		expect("before any write is late", StreamsPerSource)
		for range 2 {
			s.GiveWay()
			expect("while writes are late", 0.5)
			time.Sleep(3 * time.Second)
			expect("three seconds later", 2)
		}
		time.Sleep(time.Minute)
		if expect("a minute later", StreamsPerSource); s.restPerWork(true) < 1 {
			t.Error("a store that is being read does not rest")
		}
	})
}

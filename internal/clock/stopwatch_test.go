package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

type offsets struct {
	began           time.Time
	wall, monotonic time.Duration
}

func (o *offsets) Wall() time.Time          { return time.Now().Add(o.wall) }
func (o *offsets) Monotonic() time.Duration { return time.Since(o.began) + o.monotonic }

func TestAStopwatchIgnoresWhatIsDoneToTheClock(t *testing.T) {
	for name, by := range map[string]offsets{
		"nothing": {}, "set ahead": {wall: time.Hour}, "set back": {wall: -time.Hour}, "set a little": {wall: 300 * time.Millisecond},
		"the monotonic clock leaps": {monotonic: time.Hour}, "both leap": {wall: 14 * time.Second, monotonic: 14 * time.Second},
		"the monotonic clock drifts": {monotonic: 100 * time.Millisecond}, "both stand still": {wall: -time.Second, monotonic: -time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := &offsets{began: time.Now()}
			s := NewStopwatch(c)
			before := s.Read()
			time.Sleep(time.Second)
			c.wall, c.monotonic = by.wall, by.monotonic
			after := s.Read()
			if passed := time.Duration(after.Wall-before.Wall) - after.Set; passed != time.Second || after.Run != before.Run || after.Wall != c.Wall().UnixNano() {
				t.Errorf("%s: %v has passed between %+v and %+v", name, passed, before, after)
			}
		})
	}
}

// A log reads its clock so often that no single reading shows a leap. Beside one other place, it lost the time for good.
func TestATieOutlastsAClockThatStoodStill(t *testing.T) {
	for _, stands := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		for _, catchesUp := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				const step = 50 * time.Millisecond
				c := &offsets{began: time.Now()}
				s := NewStopwatch(c)
				s.Tie(s.Read().Run, time.Hour, 1)
				tied := s.Read()
				for range stands / step {
					time.Sleep(step)
					c.wall, c.monotonic = c.wall-step, c.monotonic-step
					s.Read()
				}
				if time.Sleep(step); catchesUp {
					c.wall, c.monotonic = 0, 0
				}
				if passed := time.Duration(s.Read().LogTime() - tied.LogTime()); passed != stands+step {
					t.Errorf("it stood for %v, and catches up: %v. The log's time has moved by %v", stands, catchesUp, passed)
				}
				if s.Tie(tied.Run, time.Minute, 2); s.Read().Offset != time.Minute {
					t.Errorf("after a new tie, it reads %+v", s.Read())
				}
			})
		}
	}
}

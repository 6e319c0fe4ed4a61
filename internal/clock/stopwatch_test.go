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

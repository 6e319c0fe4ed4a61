package hoststat

import (
	"testing"
	"time"
)

func TestOnlyAClockThatCrawlsIsTakenForStopped(t *testing.T) {
	const between, outage = 200 * time.Millisecond, 10 * time.Second
	for percent, stopped := range map[time.Duration]bool{0: true, 10: true, 30: false, 100: false, 900: false} {
		var prompt, held Clock
		var seen, seenHeld bool
		for asked := between; asked < outage; asked += between {
			reading := time.Hour + asked*percent/100
			prompt.Observe(reading, asked, asked+time.Millisecond)
			came := outage
			if asked == between {
				came = asked
			}
			held.Observe(reading, asked, came) // all answers but the first are held up, and arrive together
			seen, seenHeld = seen || prompt.Stopped(), seenHeld || held.Stopped()
		}
		if seen != stopped || seenHeld != stopped {
			t.Errorf("at %d%% of true speed: stopped is %v, and %v behind a stalled link", percent, seen, seenHeld)
		}
		if prompt.Observe(time.Second, outage, outage); prompt.Stopped() {
			t.Errorf("at %d%% of true speed: it is still stopped after a restart", percent)
		}
	}
}

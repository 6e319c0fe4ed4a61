package feed

import (
	"testing"
	"time"

	"holdout/internal/logpos"
)

func TestAnEntryIsOverdueSoonAfterItsTimeAndNeverBefore(t *testing.T) {
	const step = 7 * time.Millisecond // in which one entry is released
	var times releaseTimes
	for released := logpos.Index(1); released < 2000; released++ {
		overdue := times.overdue(time.Duration(released)*step, released)
		age := time.Duration(released-overdue) * step
		if overdue != 0 && age < overdueAfter || age > overdueAfter+releaseGrain+2*step {
			t.Fatalf("with %d released, %d is overdue, and is %v old", released, overdue, age)
		}
	}
	if most := int(overdueAfter/releaseGrain) + 2; len(times) > most {
		t.Errorf("it keeps %d releases, where %d are enough", len(times), most)
	}
}

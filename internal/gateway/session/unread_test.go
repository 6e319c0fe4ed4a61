package session

import (
	"testing"
	"time"
)

func TestEachCommandOfABacklogIsDatedByItsOwnArrival(t *testing.T) {
	const commands, size, readBytes = 5000, 100, 16_000
	var u unread
	var dates inputDates
	for n := range commands {
		u.see(uint64(n+1)*size, time.Duration(n)*time.Millisecond)
	}
	if u.pending.Len() > 250 {
		t.Errorf("it keeps %d arrivals", u.pending.Len())
	}
	for n, left := 0, 0; n < commands; n++ {
		if left == 0 {
			left = min(readBytes, (commands-n)*size)
			u.take(uint64(n*size+left), time.Minute, &dates)
			dates.given += uint64(left)
		}
		left -= size
		came := time.Duration(n) * time.Millisecond
		if dated := dates.ofCommand(left, time.Minute); dated > came || dated < came-came/arrivalPrecision-finestArrival {
			t.Fatalf("a command that came at %v is dated %v", came, dated)
		}
	}
}

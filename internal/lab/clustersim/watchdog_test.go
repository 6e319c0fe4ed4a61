package clustersim

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestTheWatchdogTellsAHangFromAWantOfCPU(t *testing.T) {
	for name, c := range map[string]struct {
		perPause time.Duration // of CPU
		want     int           // pauses
	}{
		"blocked":                    {pause / 1000, quietPauses},
		"spinning":                   {pause, quietPauses},
		"on a twentieth of one core": {pause / 20, 16 * quietPauses},
	} {
		pauses := 0
		awaitHang(new(atomic.Int64), func() time.Duration { pauses++; return time.Duration(pauses) * c.perPause })
		if pauses != c.want {
			t.Errorf("%s: caught after %d pauses, want %d", name, pauses, c.want)
		}
	}
}

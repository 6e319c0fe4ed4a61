package admission

import (
	"testing"
	"time"
)

// The stores apply everything at once here, so only their debt slows the load.
func TestAHighCompactionDebtLowersTheRateButNeverToZero(t *testing.T) {
	const wanted, settling, measured = 64 << 20, 30 * time.Second, 10 * time.Second // bytes a second
	rateAt := func(debt uint8) (rate int) {
		w := NewStoreWindow(Stores, LeastWindow, LeastLoad)
		w.SetNetworkFloor(tickEvery)
		w.Hear(0, debt)
		for now := time.Duration(0); now < settling+measured; now += tickEvery {
			w.Tick(w.Full(), now)
			bytes := min(w.Limit()-w.UnderWay(), wanted/int(time.Second/tickEvery))
			if bytes <= 0 {
				continue
			}
			w.Add(bytes)
			w.Replied(bytes, 1, now, now)
			if now >= settling {
				rate += bytes / int(measured/time.Second)
			}
		}
		return rate
	}
	for _, c := range []struct {
		debt        uint8
		least, most int
	}{{3, 32 << 20, wanted}, {6, 16 << 20, wanted}, {12, LeastLoad * 99 / 100, 4 << 20}, {255, LeastLoad * 99 / 100, LeastLoad}} {
		if rate := rateAt(c.debt); rate < c.least || rate > c.most {
			t.Errorf("with a debt of %d the rate is %d, want %d to %d", c.debt, rate, c.least, c.most)
		}
	}
}

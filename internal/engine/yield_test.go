package engine

import "testing"

// The rent had succeeded once its payer's deposit had expired. The gift is new. Both clients retry, as the manual tells them to.
func TestALostPaymentWithoutRESENDIsNotOvertaken(t *testing.T) {
	const rent, gift = "TRANSFER rent a b 70", "TRANSFER gift a b 40"
	for _, retries := range [][]string{{rent, gift}, {gift, rent}} {
		w := newRestoredBank(t, "HOLD deposit a b 50 EX 5")
		w.expectCode("UNAVAILABLE", rent, gift)
		w.resumeAndSweep()
		for _, line := range retries {
			if code := w.send(line); line == rent && code != "" {
				t.Errorf("after %q the rent gets %s", retries[0], code)
			}
		}
	}
}

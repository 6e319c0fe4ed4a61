package topology

import "testing"

func TestRoundTripsAreTheSameBothWays(t *testing.T) {
	places := append(places, "atl", "nowhere")
	for _, a := range places {
		for _, b := range places {
			if there, back := RoundTrip(a, b), RoundTrip(b, a); there != back || (there == 0) != (a == b) {
				t.Errorf("%s to %s is %v, and back %v", a, b, there, back)
			}
		}
	}
}

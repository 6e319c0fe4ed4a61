package sequencer

import (
	"testing"
	"time"
)

func TestALostFetchIsRepeatedAsSoonAsTheOnlyCopyIsBack(t *testing.T) {
	for outage := time.Second; outage <= 5*time.Second; outage += time.Second {
		s := newRig(t, noCache).register()
		s.cluster.Sites = s.cluster.Sites[:1] // the other site's stores fall silent
		s.pass(2 * time.Second)
		s.deadSite = "chi"
		b := s.send(s.batch("INCR n"))
		s.pass(outage)
		s.deadSite = ""
		s.pass(TickEvery)
		s.want(s.replyTo(b), 1)
	}
}

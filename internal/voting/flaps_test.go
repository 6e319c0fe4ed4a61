package voting

import (
	"testing"
	"time"

	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// flapper is site 1 of three. Its link to site 3 is always sound.
type flapper struct{ *Node }

func newFlapper() flapper {
	n := &Node{links: [quorum.MaxHost + 1]*link{2: newLink(0), 3: newLink(0)}}
	n.cfg = Config{Host: 1, Sites: quorum.Hosts(1, 2, 3), Timing: DefaultTiming()}
	f := flapper{n}
	f.run(time.Minute, quorum.Hosts(1, 3))
	return f
}

// run lets time pass in which some sites reach site 2. It returns for how long site 1 told of no loss on that link.
func (f flapper) run(length time.Duration, reachedBy quorum.HostSet) (trusted time.Duration) {
	for range length / probeEvery {
		f.now, f.awake = f.now+probeEvery, f.awake+probeEvery
		third := &protocol.Probe{Reach: protocol.Reach{Hears: quorum.Hosts(1, 3)}}
		if reachedBy.Has(3) {
			third.Reach.Hears = quorum.Hosts(1, 2, 3)
		}
		f.links[3].gossip, f.links[3].gossipAt = third, f.awake
		f.probe()
		f.onProbeReply(3, &protocol.ProbeReply{Sent: f.now})
		if reachedBy.Has(1) {
			if f.onProbeReply(2, &protocol.ProbeReply{Sent: f.now}); f.reach().Links[0].Loss < linkstat.DoubtfulLoss {
				trusted += probeEvery
			}
		}
	}
	return trusted
}

func TestAFlappingLinkNeverLooksSteadyUntilItHasLasted(t *testing.T) {
	for _, seconds := range []time.Duration{1, 2, 3, 5, 10, 30} {
		f, period := newFlapper(), seconds*time.Second
		for round := range 5 {
			f.run(period, quorum.Hosts(3))
			if trusted := f.run(period, quorum.Hosts(1, 3)); round > 0 && trusted > 0 {
				t.Errorf("a link that flaps every %v was trusted for %v after outage %d", period, trusted, round+1)
			}
		}
		f.run(period+20*time.Second, quorum.Hosts(1, 3)) // short outages also count as lost packets, which take that long to fade
		if f.run(time.Second, quorum.Hosts(1, 3)) == 0 {
			t.Errorf("a link that flapped every %v is never trusted again", period)
		}
	}
}

func TestOneCutAndAHostThatKeepsRestartingAreForgivenAtOnce(t *testing.T) {
	for name, outages := range map[string][]quorum.HostSet{"one cut": {quorum.Hosts(3)}, "three restarts": {0, 0, 0}} {
		f := newFlapper()
		for _, reachedBy := range outages {
			f.run(5*time.Second, reachedBy)
			if trusted := f.run(5*time.Second, quorum.Hosts(1, 3)); trusted < 5*time.Second-probeEvery {
				t.Errorf("with %s, the link was trusted for only %v of 5 s", name, trusted)
			}
		}
	}
}

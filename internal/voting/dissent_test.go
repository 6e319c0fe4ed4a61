package voting

import (
	"errors"
	"testing"
	"time"

	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// withMemory is a leader whose witnesses have agreed with it, and which has then been put back to that moment, as by a
// snapshot of a running machine. They know of a later entry of its term.
func withMemory(t *testing.T, panel quorum.HostSet) (b *bench, lost logpos.Position) {
	b = newBench(1, 2)
	b.lead(t)
	cfg := b.cfg
	cfg.Witnesses, cfg.Names = quorum.Hosts(3, 4, 5), map[quorum.Host]string{3: "nyc", 4: "den", 5: "lax"}
	b.Reconfigure(b.now, cfg)
	for h := range cfg.Witnesses.All() {
		b.receive(h, &protocol.ProbeReply{Sent: b.now, Released: b.applied})
	}
	if panel != 0 {
		b.members.Voters = quorum.Half{Sites: quorum.Hosts(1), Panel: panel, PanelID: quorum.PanelBit}
	}
	lost = b.last
	lost.Index += 400
	return b, lost
}

func TestALeaderThatComesBackWithItsMemoryHeedsItsWitnesses(t *testing.T) {
	for name, c := range map[string]struct {
		panel, knowing quorum.HostSet
		leads          bool
	}{
		"two know":                     {0, quorum.Hosts(3, 4), false},
		"its only seated witness does": {quorum.Hosts(3), quorum.Hosts(3), false},
		"one says so, and may lie":     {quorum.Hosts(3, 4, 5), quorum.Hosts(3), true},
	} {
		b, lost := withMemory(t, c.panel)
		for h := range c.knowing.All() {
			b.receive(h, &protocol.ProbeReply{Sent: b.now, Released: lost})
		}
		if b.leads() != c.leads || b.isBehind() == c.leads {
			t.Errorf("%s, and leading is %v", name, b.leads())
		}
		if b.receive(3, &protocol.ProbeReply{Sent: b.now, Released: b.applied}); b.isBehind() {
			t.Errorf("%s, and it is still behind once that word is taken back", name)
		}
	}
}

// With a lease it would soon have other entries at those very positions.
func TestAMarkerBeyondTheLeadersOwnLogGivesNoLease(t *testing.T) {
	b, lost := withMemory(t, quorum.Hosts(3))
	for _, marker := range []logpos.Position{lost, b.last} {
		b.receive(3, &protocol.HeartbeatReply{Term: b.term, For: b.term, Sent: b.now, Grant: time.Second, Vouched: true, Marker: marker})
		if counts := b.Node.lead.peers[3].leaseEnds > b.now; counts != (marker == b.last) {
			t.Errorf("that an answer with the marker %v counts is %v", marker, counts)
		}
	}
}

func TestALeaderThatComesBackWithItsMemoryHeedsTwoPlaces(t *testing.T) {
	for second, leads := range map[string]bool{"nyc/gateway": false, "dal/store-0": false, "chi/store-1": true} {
		b, lost := withMemory(t, 0)
		for _, at := range []logpos.Position{b.applied, lost} {
			b.HearCommitted(b.now, "chi/store-0", at)
			b.HearCommitted(b.now, second, at)
		}
		if b.leads() != leads {
			t.Errorf("chi/store-0 and %s know better, and leading is %v", second, b.leads())
		}
	}
}

// A thief with that gateway's key could say the same to a sound leader.
func TestALeaderThatComesBackWithItsMemoryHeedsOneGateway(t *testing.T) {
	b, lost := withMemory(t, 0)
	b.HearCommitted(b.now, "a gateway", b.applied)
	var seen error
	if b.HearCommitted(b.now, "a gateway", lost); b.leads() {
		seen = errors.New("it leads on without what the gateway has seen")
	}
	known.Limit(t, "restored-with-its-memory", "leads on", seen)
}

// It takes one at once, and its evidence would be gone, or its vote for the true history.
func TestAWitnessIsGivenNoMarkerBeforeItIsHeard(t *testing.T) {
	b := newBench(1, 2)
	b.lead(t)
	for _, heard := range []bool{false, true} {
		b.sendHeartbeats(quorum.Hosts(3))
		if got := b.Output().Messages[0].Body.(*protocol.Heartbeat).Marker; got != (logpos.Position{}) != heard {
			t.Errorf("heard is %v, and it is given %v", heard, got)
		}
		b.receive(3, &protocol.ProbeReply{Sent: b.now})
		b.Output()
	}
}

// It would go on adding entries for as long as it has that grant.
func TestAMarkerBeyondTheLeadersOwnLogEndsTheGrantThatItRemembers(t *testing.T) {
	b, lost := withMemory(t, quorum.Hosts(3))
	for _, marker := range []logpos.Position{b.last, lost} {
		b.receive(3, &protocol.HeartbeatReply{Term: b.term, For: b.term, Sent: b.now, Grant: time.Second, Vouched: true, Marker: marker})
		if leased := b.leased(); leased != (marker == b.last) {
			t.Errorf("after the marker %v, that it has a lease is %v", marker, leased)
		}
	}
}

// The site is merely behind when it hears them, and they are stopped before it has caught up.
func TestTheDissentOfARivalHistoryLapses(t *testing.T) {
	b := following(t)
	for _, at := range []logpos.Position{b.applied, {Term: 2000, Index: 6, Mark: 9}} {
		b.HearCommitted(b.now, "chi/store-0", at)
		b.HearCommitted(b.now, "nyc/gateway", at)
	}
	b.receive(2, &protocol.Append{Term: 5, Seat: b.self, Prev: b.last, Entries: entriesOf(5, 5, 8), Commit: 8})
	if b.run(rivalMemory + time.Second); b.applied.Index < 8 || b.isBehind() {
		t.Errorf("it has applied %v, and can never lead: %s", b.applied, b.whyBehind())
	}
}

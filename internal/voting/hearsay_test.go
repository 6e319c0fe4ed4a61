package voting

import (
	"errors"
	"strings"
	"testing"
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/known"
)

// exchange lets the site and a witness talk. The owner counts the log's writes as lognode does, and edit sees each answer first.
func (b *bench) exchange(w *Witness, writes uint64, edit func(*ProbeReply)) {
	for range 40 {
		b.now += TickEvery
		b.Tick(b.now)
		for _, m := range b.Output().Messages {
			w.Receive(b.now, m)
		}
		for _, m := range w.Output().Messages {
			m, _ = DecodeMessage(m.Append(nil))
			if reply, ok := m.Body.(*ProbeReply); ok {
				if edit(reply); reply.Trace.Writes > writes && b.Heeds(3) {
					b.SetOutcounted(b.now, 3, reply.Trace.Marker)
				}
			}
			b.Receive(b.now, m)
		}
	}
}

// leftByTheFirstRelease is a witness without a seat, whose state has a marker and a count of 9 writes, and no released position.
func leftByTheFirstRelease(t *testing.T, marker Position) (*bench, *Witness) {
	b := newBench(1, 2)
	b.cfg.Format = format.First
	b.lead(t)
	state := WitnessState{Self: firstID(3), Term: 2, Marker: marker, Bulletin: Bulletin{Tally: Tally{Writes: 9, Time: 5}}}
	return b, NewWitness(Config{Host: 3, Sites: Hosts(1, 2)}, state, 0)
}

func TestAWitnessIsHeardBeforeTheFormatIsRaised(t *testing.T) {
	for name, c := range map[string]struct {
		marker Position
		writes uint64
		leads  bool
	}{
		"the log has lost writes":           {Position{Term: 2, Index: 400}, 8, false},
		"the marker was never committed":    {Position{Term: 2, Index: 400}, 9, true},
		"the count is of a store that lies": {Position{Term: 2, Index: 2}, 8, true},
	} {
		b, w := leftByTheFirstRelease(t, c.marker)
		if b.exchange(w, c.writes, func(*ProbeReply) {}); b.leads() != c.leads {
			t.Errorf("%s, and leading is %v", name, b.leads())
		}
		if b.run(time.Minute); !c.leads && !strings.Contains(b.Status(b.now).Refusal, "`holdout recover`") {
			t.Errorf("%s, and a minute later the refusal is %q", name, b.Status(b.now).Refusal)
		}
	}
}

// A log that is merely behind must be able to elect, and then follow, one that lacks the marker too.
func TestAMarkerJudgesNoOtherLog(t *testing.T) {
	b := newBench(1, 2)
	b.now = time.Minute
	b.SetOutcounted(b.now, 3, Position{Term: 2, Index: 400})
	b.receive(2, &VoteRequest{Term: 5, Pre: true, Last: Position{Term: 3, Index: 9}})
	if got := b.Output().Messages[0].Body.(*VoteReply).Objection; got != NoObjection {
		t.Errorf("it answers: %v", got)
	}
	if b.receive(2, &Heartbeat{Term: 5, Last: Position{Term: 5, Index: 10}}); b.term != 5 {
		t.Error("it shuns that leader")
	}
	if b.SetOutcounted(b.now, 3, Position{}); b.isBehind() {
		t.Error("it is still behind, though it has the writes by now")
	}
}

// The witness still runs release 1.0.0, and so tells only its marker. It would tell the same if that had never been committed.
func TestAWitnessThatRunsTheFirstReleaseIsHeard(t *testing.T) {
	b, w := leftByTheFirstRelease(t, Position{Term: 2, Index: 400})
	var seen error
	if b.exchange(w, 8, func(reply *ProbeReply) { *reply = ProbeReply{Sent: reply.Sent, Disk: reply.Disk} }); b.leads() {
		seen = errors.New("the log leads on without what the witness has seen")
	}
	known.Bug(t, "old-disks-before-the-raise", "leads on", seen)
}

// withMemory is a leader whose witnesses have agreed with it, and which has then been put back to that moment, as by a
// snapshot of a running machine. They know of a later entry of its term.
func withMemory(t *testing.T, panel HostSet) (b *bench, lost Position) {
	b = newBench(1, 2)
	b.lead(t)
	cfg := b.cfg
	cfg.Witnesses, cfg.Names = Hosts(3, 4, 5), map[Host]string{3: "nyc", 4: "den", 5: "lax"}
	b.Reconfigure(b.now, cfg)
	for h := range cfg.Witnesses.All() {
		b.receive(h, &ProbeReply{Sent: b.now, Released: b.applied})
	}
	if panel != 0 {
		b.members.Voters = Half{Sites: Hosts(1), Panel: panel, PanelID: panelBit}
	}
	lost = b.last
	lost.Index += 400
	return b, lost
}

func TestALeaderThatComesBackWithItsMemoryHeedsItsWitnesses(t *testing.T) {
	for name, c := range map[string]struct {
		panel, knowing HostSet
		leads          bool
	}{
		"two know":                     {0, Hosts(3, 4), false},
		"its only seated witness does": {Hosts(3), Hosts(3), false},
		"one says so, and may lie":     {Hosts(3, 4, 5), Hosts(3), true},
	} {
		b, lost := withMemory(t, c.panel)
		for h := range c.knowing.All() {
			b.receive(h, &ProbeReply{Sent: b.now, Released: lost})
		}
		if b.leads() != c.leads || b.isBehind() == c.leads {
			t.Errorf("%s, and leading is %v", name, b.leads())
		}
		if b.receive(3, &ProbeReply{Sent: b.now, Released: b.applied}); b.isBehind() {
			t.Errorf("%s, and it is still behind once that word is taken back", name)
		}
	}
}

// With a lease it would soon have other entries at those very positions.
func TestAMarkerBeyondTheLeadersOwnLogGivesNoLease(t *testing.T) {
	b, lost := withMemory(t, Hosts(3))
	for _, marker := range []Position{lost, b.last} {
		b.receive(3, &HeartbeatReply{Term: b.term, For: b.term, Sent: b.now, Promise: time.Second, Vouched: true, Marker: marker})
		if counts := b.Node.lead.peers[3].leaseEnds > b.now; counts != (marker == b.last) {
			t.Errorf("that an answer with the marker %v counts is %v", marker, counts)
		}
	}
}

func TestALeaderThatComesBackWithItsMemoryHeedsTwoPlaces(t *testing.T) {
	for second, leads := range map[string]bool{"nyc/gateway": false, "dal/store-0": false, "chi/store-1": true} {
		b, lost := withMemory(t, 0)
		for _, at := range []Position{b.applied, lost} {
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
	known.Bug(t, "restored-with-its-memory", "leads on", seen)
}

// It takes one at once, and its evidence would be gone, or its vote for the true history.
func TestAWitnessIsGivenNoMarkerBeforeItIsHeard(t *testing.T) {
	b := newBench(1, 2)
	b.lead(t)
	for _, heard := range []bool{false, true} {
		b.sendHeartbeats(Hosts(3))
		if got := b.Output().Messages[0].Body.(*Heartbeat).Marker; got != (Position{}) != heard {
			t.Errorf("heard is %v, and it is given %v", heard, got)
		}
		b.receive(3, &ProbeReply{Sent: b.now})
		b.Output()
	}
}

// It would go on adding entries for as long as it has that promise.
func TestAMarkerBeyondTheLeadersOwnLogEndsThePromiseThatItRemembers(t *testing.T) {
	b, lost := withMemory(t, Hosts(3))
	for _, marker := range []Position{b.last, lost} {
		b.receive(3, &HeartbeatReply{Term: b.term, For: b.term, Sent: b.now, Promise: time.Second, Vouched: true, Marker: marker})
		if leased := b.leased(); leased != (marker == b.last) {
			t.Errorf("after the marker %v, that it has a lease is %v", marker, leased)
		}
	}
}

// The site is merely behind when it hears them, and they are stopped before it has caught up.
func TestTheDissentOfARivalHistoryLapses(t *testing.T) {
	b := following(t)
	for _, at := range []Position{b.applied, {Term: 2000, Index: 6, Mark: 9}} {
		b.HearCommitted(b.now, "chi/store-0", at)
		b.HearCommitted(b.now, "nyc/gateway", at)
	}
	b.receive(2, &Append{Term: 5, Seat: b.self, Prev: b.last, Entries: entriesOf(5, 5, 8), Commit: 8})
	if b.run(rivalMemory + time.Second); b.applied.Index < 8 || b.isBehind() {
		t.Errorf("it has applied %v, and can never lead: %s", b.applied, b.whyBehind())
	}
}

// The witness is heard only after the short history has trimmed the marker's entry, and has restarted.
func TestAWitnessOfTheFirstReleaseIsHeardAfterTheLogIsTrimmed(t *testing.T) {
	b := restartedAfter(8, 1, false)
	b.cfg.Format, b.lineage = format.First, lineageOf(b)
	b.lead(t)
	if b.SetOutcounted(b.now, 3, Position{Term: 2, Index: 5}); b.leads() || len(b.ahead()) != 1 {
		t.Errorf("it has fewer writes than the witness counted, and leading is %v, with %v ahead", b.leads(), b.ahead())
	}
	b.SetOutcounted(b.now, 3, Position{})
	if b.run(time.Minute); !b.leads() {
		t.Errorf("it has caught up, and refuses with %q", b.Status(b.now).Refusal)
	}
}

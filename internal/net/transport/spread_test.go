package transport

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/format"
	"holdout/internal/lab/known"
	"holdout/internal/lab/ports"
	"holdout/internal/voting/recovery"
)

func startSpreading(t *testing.T, c *cluster.Cluster, self cluster.Process) *node {
	n := start(t, c, self)
	n.spawn(n.spreadLayouts)
	return n
}

// succession gives a cluster whose only site is ash, and a later layout in which chi has taken its place.
func succession(t *testing.T) (before, after *cluster.Cluster) {
	both := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, ports.Reserve(t))
	before, after = both.Clone(), both.Clone()
	before.Sites, after.Sites = before.Sites[:1], after.Sites[1:]
	after.Version, after.Retired = 7, []cluster.Retired{{Name: "ash", Host: 1}}
	return before, after
}

func TestAProcessThatKnowsNoLivingLogCatchesUp(t *testing.T) {
	before, after := succession(t)
	away, log := startSpreading(t, before, "nyc/witness"), startSpreading(t, after, chi)
	await(t, "a frame from the new log", func() bool {
		log.Send("nyc/witness", Control, []byte("hello"))
		return len(away.received()) > 0
	})
	later := after.Clone()
	later.Version++
	if err := log.layout.Adopt(later); err != nil {
		t.Fatal(err)
	}
	await(t, "the next layout", func() bool { return away.layout.Current().Version == later.Version })
}

func TestAPeerThatHasLeftIsCutOffAndNotBelieved(t *testing.T) {
	before, after := succession(t)
	retired, witness := start(t, before, ash), start(t, before, "nyc/witness")
	await(t, "a frame", func() bool {
		retired.Send("nyc/witness", Control, []byte("hello"))
		return len(witness.received()) > 0
	})
	if err := witness.layout.Adopt(after); err != nil {
		t.Fatal(err)
	}
	await(t, "its open connection to be closed, and the next refused", func() bool {
		retired.Send("nyc/witness", Control, []byte("hello"))
		return retired.timesLogged("can never rejoin") > 0
	})

	forged := before.Clone()
	forged.Version = 99
	err := errors.Join(retired.layout.Adopt(forged), retired.compareWith(t.Context(), retired.peer("nyc/witness")))
	if err == nil || witness.layout.Current() != after {
		t.Errorf("the witness is at layout %d: %v", witness.layout.Current().Version, err)
	}
}

func TestPeersThatStartFromDifferentBackupsRefuseEachOther(t *testing.T) {
	for _, active := range []format.Version{format.Oldest, format.Newest} {
		monday := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, ports.Reserve(t))
		monday.Format, monday.RestoredFrom = active, "monday"
		tuesday := monday.Clone()
		tuesday.RestoredFrom = "tuesday"
		log, same, other := start(t, monday, ash), start(t, monday, chi), start(t, tuesday, "ash/store-0")
		awaitDelivery(t, same, log, "hello")
		for from, to := range map[*node]*node{log: other, other: log} {
			if err := from.compareWith(t.Context(), from.peer(to.self)); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "one backup") {
				t.Errorf("in format %d, %s called %s: %v", active, from.self, to.self, err)
			}
		}
	}
}

func TestPeersWhoseFirstLayoutsDifferRefuseEachOther(t *testing.T) {
	for name, edit := range map[string]func(*cluster.Cluster){
		"regions": func(c *cluster.Cluster) { c.Sites[0].Region, c.Sites[1].Region = "east", "east" },
		"sites":   func(c *cluster.Cluster) { c.Sites = c.Sites[:2] },
	} {
		t.Run(name, func(t *testing.T) {
			first := cluster.Loopback([]string{"ash", "chi", "sea"}, []string{"nyc"}, 1, ports.Reserve(t))
			first.Format = format.Oldest
			edited := first.Clone()
			edit(edited)
			log, same, other := start(t, first, ash), start(t, first, "nyc/witness"), start(t, edited, chi)
			awaitDelivery(t, same, log, "hello")
			for from, to := range map[*node]*node{log: other, other: log} {
				for _, lane := range []Lane{Control, layoutLane} {
					if _, err := from.connect(t.Context(), from.peer(to.self), lane); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "different places, regions") {
						t.Errorf("%s called %s on lane %d: %v", from.self, to.self, lane, err)
					}
				}
			}
			// A file that is merely older than the cluster's layout is no reason to refuse.
			changed := first.Clone()
			changed.Version++
			if err := log.layout.Adopt(changed); err != nil {
				t.Fatal(err)
			}
			awaitDelivery(t, other, log, "hello again")
		})
	}
}

// missedRetirement starts a witness that was down while sea was retired, and has sea's key offer it a layout.
// It reports whether that was taken. The other logs start only once the offer has come, or never.
func missedRetirement(t *testing.T, othersAnswer bool) (taken bool) {
	before := cluster.Loopback([]string{"ash", "chi", "sea"}, []string{"nyc"}, 1, ports.Reserve(t))
	after, forged := before.Clone(), before.Clone()
	after.Version, after.Sites, after.Retired = 7, after.Sites[:2], []cluster.Retired{{Name: "sea", Host: before.HostOf("sea")}}
	forged.Version, forged.Sites = 7, forged.Sites[2:]
	forged.Retired = []cluster.Retired{{Name: "ash", Host: before.HostOf("ash")}, {Name: "chi", Host: before.HostOf("chi")}}

	starting := start
	if othersAnswer {
		starting = startSteady // which waits for them, however slow the machine
	}
	away, thief := starting(t, before, "nyc/witness"), start(t, forged, "sea/log")
	offered := make(chan error, 1)
	go func() { offered <- thief.compareWith(t.Context(), thief.peer(away.self)) }()
	if othersAnswer {
		await(t, "the offer", func() bool {
			away.offers.mu.Lock()
			defer away.offers.mu.Unlock()
			return away.offers.layouts[thief.self] != nil || len(offered) > 0
		})
		startSpreading(t, after, ash)
		startSpreading(t, after, chi)
	}
	<-offered
	return !away.layout.Current().Agrees(&after.Layout) && away.layout.Current().Version > 0
}

func TestAProcessThatMissedARetirementAsksTheOtherLogs(t *testing.T) {
	if missedRetirement(t, true) {
		t.Error("it took the layout of a retired log")
	}
}

func TestAProcessThatMissedARetirementAndReachesNoOtherLog(t *testing.T) {
	var seen error
	if missedRetirement(t, false) {
		seen = errors.New("it took the layout of a retired log")
	}
	known.Limit(t, "retired-key-returns", "took the layout", seen)
}

func TestOnlyALogsKeyCanSendALayout(t *testing.T) {
	before, _ := succession(t)
	forged := before.Clone()
	forged.Version = 99
	to := start(t, before, "nyc/witness")
	for _, from := range []cluster.Process{"nyc/gateway", "nyc/witness", "ash/store-0", ash} {
		elsewhere := forged.Clone()
		elsewhere.Entries[0].Witness.Peer = "127.0.0.1:0"
		thief := start(t, elsewhere, from)
		conn, err := thief.connect(t.Context(), to.peer(to.self), layoutLane)
		must(t, err)
		version := codec.AppendUint(nil, forged.Version)
		for _, frame := range [][]byte{version, forged.EncodeLayout(), version} {
			writeFrame(conn, frame) // it may have hung up
		}
		io.Copy(io.Discard, conn)
		conn.Close()
		if taken := to.layout.Current().Version == forged.Version; taken != (from == ash) {
			t.Fatalf("from %s it was taken: %v", from, taken)
		}
	}
}

// Stores call only logs, so a witness hears of an era from one only by asking, and must do so before it votes.
func TestAStoreIsAskedForItsEraAtOnce(t *testing.T) {
	before := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, ports.Reserve(t))
	after := before.Clone()
	after.Version = uint64(recovery.Era{Number: 101}.FirstTerm())
	start(t, after, "ash/store-0")
	witness := start(t, before, "nyc/witness")
	ctx, cancel := context.WithTimeout(t.Context(), witness.timing.longAttempt/2)
	defer cancel()
	if !witness.awaitTurn(&peer{name: "ash/store-0", ctx: ctx}) {
		t.Fatal("the witness waits before it asks")
	}
	witness.spawn(witness.spreadLayouts)
	await(t, "the store's word to count against a cleared host", func() bool { return len(witness.Superseding(func() bool { return false })) == 1 })
}

// The log has told this peer its layout before, so only the peer's new start gives it a reason to do so again.
func TestAPeerThatHasForgottenTheLayoutIsToldAgain(t *testing.T) {
	for _, name := range []cluster.Process{"nyc/witness", "nyc/gateway"} {
		for _, change := range []string{"added", "moved"} {
			t.Run(string(name)+" of a log that was "+change, func(t *testing.T) {
				before, after := succession(t)
				if change == "moved" {
					unused := before.Sites[0].Log
					before = after.Clone()
					before.Version, before.Sites[0].Log = after.Version-1, unused
				}
				peer, log := startSpreading(t, before, name), start(t, after, chi)
				must(t, log.compareWith(t.Context(), log.peer(name)))
				awaitDelivery(t, log, peer, "hello")
				peer.Close()

				emptied := startSpreading(t, before, name)
				await(t, "the layout", func() bool {
					log.Send(name, Control, []byte("hello"))
					return emptied.layout.Current().Version == after.Version
				})
			})
		}
	}
}

// The second request comes while the log still pauses after the first, unless the machine stalls.
func TestARequestToCompareAgainIsNotLostBehindAnother(t *testing.T) {
	before, after := succession(t)
	log := start(t, after, chi)
	for range 3 {
		emptied := start(t, before, "nyc/gateway")
		_, told := emptied.layout.Watch()
		log.compareAgain(log.peer("nyc/gateway"))
		select {
		case <-told:
		case <-time.After(30 * time.Second):
			t.Fatal("the peer was not told the layout")
		}
		must(t, log.compareWith(t.Context(), log.peer("nyc/gateway"))) // by the end of this call, the other has ended too
		emptied.Close()
	}
}

// Each lane has a sender of its own. A log resets only that of entries, and reminds a peer when it reconnects the other.
func TestAResetOfTheBulkLaneCostsNoReminder(t *testing.T) {
	const name = "nyc/witness"
	before, after := succession(t)
	unused := before.Sites[0].Log
	before = after.Clone()
	before.Version, before.Sites[0].Log = after.Version-1, unused
	peer, log := startSpreading(t, before, name), start(t, after, chi)
	must(t, log.compareWith(t.Context(), log.peer(name)))
	awaitDelivery(t, log, peer, "hello")
	peer.Close()

	emptied := startSpreading(t, before, name)
	await(t, "the layout", func() bool {
		log.Reset(name, Bulk)
		log.Send(name, Control, []byte("hello"))
		return emptied.layout.Current().Version == after.Version
	})
}

func TestOnlyAGatewayThatHasMovedIsGivenTimeToAnswerItsClients(t *testing.T) {
	t.Parallel()
	c := cluster.Loopback([]string{"ash"}, []string{"nyc"}, 1, ports.Reserve(t))
	log := start(t, c, ash)
	gateway, witness := log.peer("nyc/gateway"), log.peer("nyc/witness")
	moved := c.Clone()
	moved.Version++
	moved.Entries[0].Gateways[0].Peer, moved.Entries[0].Witness.Peer = "127.0.0.2:1", "127.0.0.2:2"
	began := time.Now()
	must(t, log.layout.Adopt(moved))
	<-witness.ctx.Done()
	<-gateway.ctx.Done()
	if took := time.Since(began); took < DepartureGrace {
		t.Errorf("the gateway was cut off after %v", took)
	}
	if got := log.peer("nyc/gateway").address; got != "127.0.0.2:1" {
		t.Errorf("the gateway is now sought at %s", got)
	}
}

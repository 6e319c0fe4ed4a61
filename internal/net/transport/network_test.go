package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/simnet"
	"holdout/internal/lab/simtest"
	"holdout/internal/process"
)

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	c, proxy := newCluster(t)
	from, to := startSteady(t, c, ash), startSteady(t, c, chi)
	noise := make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	var sent [][]byte
	for n := range 3000 {
		frame := noise[n : n+n%700]
		if n%500 == 1 {
			frame = noise[n:]
		}
		if sent = append(sent, frame); !from.Send(chi, Bulk, frame) {
			t.Fatalf("frame %d was refused", n)
		}
	}
	await(t, "the frames", func() bool { return len(to.received()) == len(sent) })
	if !slices.EqualFunc(to.received(), sent, bytes.Equal) || proxy.tunnels.Load() != 1 {
		t.Fatalf("other frames arrived, or not by one tunnel but %d", proxy.tunnels.Load())
	}
}

func TestOnePlaceNeedsNoProxy(t *testing.T) {
	c, proxy := newCluster(t)
	proxy.cuts.Add(1)
	awaitDelivery(t, start(t, c, ash), start(t, c, "ash/store-0"), "direct")
}

func TestTrafficResumesAfterASilentCutAndARestart(t *testing.T) {
	withoutHoldUps(t, playSilentCutAndRestart)
}

func playSilentCutAndRestart(t *testing.T, heldUp func() bool) {
	c, proxy := newCluster(t)
	from, to := start(t, c, ash), start(t, c, chi)
	awaitDelivery(t, from, to, "before")
	proxy.cuts.Add(1)
	await(t, "the cut to be noticed", func() bool {
		from.Send(chi, Control, []byte("during"))
		return from.timesLogged("cannot reach") > 0
	})
	proxy.cuts.Add(1)
	awaitDelivery(t, from, to, "healed")
	if lines := from.timesLogged("\n"); lines != 2 && !heldUp() {
		t.Errorf("%d lines were logged for one outage", lines)
	}
	to.Close()
	awaitDelivery(t, from, start(t, c, chi), "restarted")
}

func TestAPatientAttemptGetsThroughALongLink(t *testing.T) {
	c, proxy := newCluster(t)
	proxy.sleepy.Store(true)
	awaitDelivery(t, start(t, c, ash), start(t, c, chi), "far")
}

func TestFramesForADeadPeerGoStale(t *testing.T) {
	c, _ := newCluster(t)
	from := start(t, c, ash)
	from.Send(chi, Control, []byte("stale"))
	await(t, "the queue to empty", func() bool { return !from.peer(chi).out[Control].queue.expire(0) })
	to := start(t, c, chi)
	if awaitDelivery(t, from, to, "fresh"); string(to.received()[0]) != "fresh" {
		t.Fatal("the stale frame arrived")
	}
}

func TestASlowLinkIsNotSilent(t *testing.T) { simtest.Run(t, testASlowLinkIsNotSilent) }

func testASlowLinkIsNotSilent(t *testing.T) {
	env := simtest.NewEnv(t)
	env.Network().Impose(simnet.Fault{Between: func(_, _ string) bool { return true }, BytesPerSecond: 100 << 10})
	c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, env.FirstPort)
	timing := testTiming
	timing.stale = timing.longAttempt
	from, to := openWithConfig(t, env.Config(c, ash), timing), openWithConfig(t, env.Config(c, chi), testTiming)
	to.Serve(to.keep)
	from.Send(chi, Bulk, make([]byte, 150<<10)) // three times the silence
	await(t, "the frame", func() bool { return len(to.received()) == 1 })
	from.Send(chi, Bulk, nil)
	await(t, "another", func() bool { return len(to.received()) == 2 })
	if n := to.peer(ash).in[Bulk].admitted.Load(); n != 1 {
		t.Errorf("it took %d connections", n)
	}
}

func TestBackPressureFillsTheQueueAndLosesNothing(t *testing.T) { withoutHoldUps(t, playBackPressure) }

func playBackPressure(t *testing.T, heldUp func() bool) {
	c, proxy := newCluster(t)
	timing := testTiming
	timing.stale = timing.longAttempt
	from, to := open(t, c, ash, timing), open(t, c, chi, timing)
	release := make(chan struct{})
	to.Serve(func(peer cluster.Process, frame []byte) {
		if len(frame) > 100 {
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		to.keep(peer, frame)
	})
	taken, frame := 0, make([]byte, 1<<20)
	refusedSince := from.clock.Monotonic()
	await(t, "lasting refusals", func() bool {
		if from.Send(chi, Reads, frame) {
			taken, refusedSince = taken+1, from.clock.Monotonic()
		}
		return from.clock.Monotonic()-refusedSince > 2*timing.silence || heldUp()
	})
	if taken > 2*queueBytes[Reads]>>20 && !heldUp() {
		t.Errorf("%d MiB were taken", taken)
	}
	from.Send(chi, Control, []byte("another lane"))
	await(t, "the other lane", func() bool { return len(to.received()) == 1 || heldUp() })
	close(release)
	await(t, "every frame", func() bool { return len(to.received()) == taken+1 || heldUp() })
	if n := proxy.tunnels.Load(); n != 2 && !heldUp() {
		t.Errorf("%d connections for two lanes", n)
	}
}

func TestTheLargestFramePassesAnyLane(t *testing.T) {
	c, _ := newCluster(t)
	from, to := startSteady(t, c, chi), startSteady(t, c, ash)
	frame := make([]byte, MaxFrameBytes+1)
	if from.Send(ash, Control, frame) || from.Send("sea/log", Control, nil) || !from.Send(ash, Control, frame[1:]) {
		t.Fatal("the wrong frames were taken")
	}
	await(t, "the frame", func() bool { return len(to.received()) == 1 })
}

func TestASupersededConnectionDeliversNoMore(t *testing.T) {
	c, _ := newCluster(t)
	from, to := startSteady(t, c, chi), startSteady(t, c, ash)
	var conns [2]net.Conn
	for n := range conns {
		var err error
		if conns[n], err = from.connect(t.Context(), from.peer(ash), Control); err != nil {
			t.Fatal(err)
		}
		defer conns[n].Close()
	}
	conns[1].Write(framed("later"))
	await(t, "the later frame", func() bool { return len(to.received()) == 1 })
	conns[0].Write(framed("earlier"))
	if io.Copy(io.Discard, conns[0]); len(to.received()) != 1 {
		t.Fatal("a frame overtook another")
	}
}

func TestStrangersAreToldWhy(t *testing.T) {
	c, _ := newCluster(t)
	to := start(t, c, chi)
	for want, h := range map[string]hello{
		"format 99":        {99, 99, c.FullID(), ash, chi, Control, 0, "", 0},
		"another cluster":  {format.Oldest, format.Newest, "other", ash, chi, Control, 0, "", 0},
		"this is chi/log":  {format.Oldest, format.Newest, c.FullID(), ash, ash, Control, 0, "", 0},
		"knows no process": {format.Oldest, format.Newest, c.FullID(), "sea/log", chi, Control, 0, "", 0},
		"is in era 0":      {format.Oldest, format.Newest, c.FullID(), ash, chi, Control, 101, "", 0},
		"no lane":          {format.Oldest, format.Newest, c.FullID(), ash, chi, laneCount, 0, "", 0},
		"takes no streams": {format.Oldest, format.Newest, c.FullID(), ash, chi, streamLane, 0, "", 0},
	} {
		conn, err := net.Dial("tcp", c.Endpoint(chi).Peer)
		if err != nil {
			t.Fatal(err)
		}
		if err := introduce(conn, h); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal that says %q", err, want)
		}
		conn.Close()
	}
	if lines := to.timesLogged("refused a connection"); lines != 1 {
		t.Errorf("%d lines were logged", lines)
	}
	if _, err := Listen(process.Config{Layout: cluster.NewLive(c), Self: chi, Clock: to.clock, Logger: to.log}); err == nil {
		t.Error("a port in use was bound")
	}
}

func TestAStreamCarriesBytesBothWaysUntilClose(t *testing.T) {
	c, _ := newCluster(t)
	from, to := start(t, c, ash), start(t, c, chi)
	to.HandleStreams(func(peer cluster.Process, conn net.Conn) {
		io.WriteString(conn, string(peer))
		io.Copy(conn, conn)
	})
	conn, err := from.Dial(t.Context(), chi)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, " echo")
	got := make([]byte, len("ash/log echo"))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != "ash/log echo" {
		t.Fatalf("got %q, error %v", got, err)
	}
	to.Close()
	if _, err := conn.Read(got); err == nil {
		t.Fatal("the stream outlived its network")
	}
}

func TestKeptLaneConnectsWithoutFramesAndAfterARestart(t *testing.T) {
	c, _ := newCluster(t)
	open(t, c, ash, testTiming).KeepOpen(cluster.RoleLog, Bulk)
	for range 2 {
		receiver := open(t, c, chi, testTiming)
		await(t, "the lane is connected", func() bool { return receiver.peer(ash).in[Bulk].admitted.Load() > 0 })
		receiver.Close()
	}
}

func TestAFrameThatIsTooLargeIsNotDroppedInSilence(t *testing.T) {
	t.Parallel()
	c, _ := newCluster(t)
	n := start(t, c, ash)
	if n.Send(chi, Bulk, make([]byte, MaxFrameBytes+1)) || n.timesLogged("too large to send") != 1 {
		t.Error("it was taken, or nothing was logged")
	}
}

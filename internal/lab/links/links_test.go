package links

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func notSooner(t *testing.T, least time.Duration, what string, action func()) {
	t.Helper()
	began := time.Now()
	action()
	if took := time.Since(began); took < least {
		t.Errorf("%s took %v, under the link's %v", what, took, least)
	}
}

func TestEverythingTravelsWithTheDelay(t *testing.T) {
	const oneWay = 40 * time.Millisecond
	w := newWorld(t, 2*oneWay)
	var a, b end
	notSooner(t, 2*oneWay, "a dial", func() { a, b = w.connect("a", "b") })
	notSooner(t, oneWay, "a message", func() { a.send("ping"); b.expect("ping") })
	notSooner(t, oneWay, "an answer", func() { b.send("pong"); a.expect("pong") })
	w.must(w.Delay("b", "a", 6*oneWay))
	notSooner(t, 3*oneWay, "a message after Delay", func() { a.send("slow"); b.expect("slow") })
	notSooner(t, 3*oneWay, "a death", func() { b.die(); a.expectClosed() })
	w.listeners["c"].Close()
	notSooner(t, 2*oneWay, "a refusal", func() { w.ask("a", "c").expect("HTTP/1.1 502") })
}

func TestHealReleasesWhatALongDelayHolds(t *testing.T) {
	w := newWorld(t, 0)
	a, b := w.connect("a", "b")
	w.must(w.Delay("a", "b", time.Hour))
	a.send("x")
	b.expectSilence()
	w.HealAll()
	b.expect("x")
}

func TestCutHoldsBytesUntilHealed(t *testing.T) {
	w := newWorld(t, 0)
	a, b := w.connect("a", "b")
	bystander, c := w.connect("a", "c")
	w.must(w.Delay("a", "b", time.Hour))
	a.send("in flight,")
	w.must(w.Cut("b", "a"))
	w.must(w.Delay("a", "b", 0))
	a.send("held")
	b.send("back")
	b.expectSilence()
	a.expectSilence()
	bystander.send("fine")
	c.expect("fine")

	w.must(w.HealLink("a", "b"))
	b.expect("in flight,held")
	a.expect("back")
}

func TestNoDeathShowsThroughACut(t *testing.T) {
	for name, cut := range map[string]func(*world) error{
		"both ways":          func(w *world) error { return w.Cut("a", "b") },
		"from the dead only": func(w *world) error { return w.CutOneWay("b", "a") },
		"isolated":           func(w *world) error { return w.Isolate("b") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 0)
			caller, deadCallee := w.connect("a", "b")
			deadCaller, callee := w.connect("b", "a")
			w.must(cut(w))
			deadCallee.die()
			deadCaller.die()
			w.listeners["b"].Close()

			dial := w.ask("a", "b")
			for _, survivor := range []end{caller, callee} {
				for range 2 { // the first write to a closed socket draws the reset
					survivor.send("anyone?")
					survivor.expectSilence()
				}
			}
			dial.expectSilence()

			w.must(w.HealPlace("b"))
			caller.expectClosed()
			callee.expectClosed()
			dial.expect("HTTP/1.1 502")
		})
	}
}

func TestASenderThatNeverReadsLearnsOfADeath(t *testing.T) {
	w := newWorld(t, 0)
	a, b := w.connect("a", "b")
	b.die()
	a.SetWriteDeadline(time.Now().Add(patience))
	if _, err := io.Copy(a, rand.NewChaCha8([32]byte{})); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("no write failed")
	}
}

func TestOneWayCut(t *testing.T) {
	w := newWorld(t, 0)
	a, b := w.connect("a", "b")
	w.must(w.CutOneWay("a", "b"))
	a.send("lost")
	b.send("heard")
	a.expect("heard")
	b.expectSilence()
}

func TestADialWaitsOutACut(t *testing.T) {
	w := newWorld(t, 0)
	w.must(w.Cut("a", "b"))
	abandoned := w.ask("a", "b")
	abandoned.CloseWrite()
	abandoned.expectClosed()

	a := w.ask("a", "b")
	a.send("eager")
	a.expectSilence()
	w.HealAll()
	a.expect(connected)
	w.accept("b").expect("eager")
}

func TestFlap(t *testing.T) {
	const period = 150 * time.Millisecond
	w := newWorld(t, 0)
	a, b := w.connect("a", "b")
	notSooner(t, period, "a message in the first cut", func() {
		w.must(w.Flap("a", "b", period))
		a.send("x")
		b.expect("x")
	})

	c := w.wires[route{"b", "a"}].current.Load()
	for phase, wantOpen := range []bool{false, true, false, true} {
		if open := c.flapSilence(c.flapStart.Add(time.Duration(phase)*period+period/2)) == 0; open != wantOpen {
			t.Errorf("in period %d open = %v", phase, open)
		}
	}

	w.must(w.Flap("a", "b", time.Hour))
	a.send("y")
	b.expectSilence()
	w.HealAll()
	b.expect("y")
}

func TestThrottleIsSharedAndFair(t *testing.T) {
	const bytesPerSecond = 62_500 // 0.5 Mbit/s
	w := newWorld(t, 0)
	heart, ear := w.connect("a", "b")
	began := time.Now()
	w.must(w.Throttle("a", "b", 0.5))
	var received [3]atomic.Int64
	for i := range received {
		from, to := w.connect("a", "b")
		go from.Write(make([]byte, 16<<20)) // minutes of backlog
		go func() {
			for buffer := make([]byte, 4096); ; {
				n, err := to.Read(buffer)
				if received[i].Add(int64(n)); err != nil {
					return
				}
			}
		}()
	}
	for range 50 {
		heart.send("beat")
		ear.expect("beat")
	}

	var total int64
	for i := range received {
		if total += received[i].Load(); received[i].Load() == 0 {
			t.Errorf("bulk connection %d starved", i)
		}
	}
	if most := (time.Since(began) + turnLength).Seconds() * bytesPerSecond; float64(total) > most {
		t.Errorf("%d bytes passed, over the cap of %.0f", total, most)
	}
}

func TestAStreamSurvivesEveryFaultIntact(t *testing.T) {
	w := newWorld(t, 4*time.Millisecond)
	a, b := w.connect("a", "b")
	b.send("hello") // a callee that has never spoken is hung up on, soon after its caller has closed
	a.expect("hello")
	want := make([]byte, 48<<20) // more than the window
	rand.NewChaCha8([32]byte{}).Read(want)
	go func() {
		for rest := want; len(rest) > 0; {
			n := min(len(rest), 1+rand.IntN(1<<rand.IntN(19)))
			a.Write(rest[:n])
			rest = rest[n:]
		}
		a.CloseWrite()
	}()

	faults := []func() error{
		func() error { return w.Flap("a", "b", 3*time.Millisecond) },
		func() error { return w.Throttle("a", "b", 2000) },
		func() error { return w.Delay("a", "b", 30*time.Millisecond) },
		func() error { return w.HealLink("a", "b") },
	}
	var got bytes.Buffer
	b.SetReadDeadline(time.Now().Add(patience))
	for i := 0; ; i++ {
		w.must(faults[i%len(faults)]())
		if _, err := io.CopyN(&got, b, 1<<20); err != nil {
			break
		}
	}
	if !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("received %d bytes that are not the %d sent", got.Len(), len(want))
	}
	b.send("still open the other way")
	a.expect("still open the other way")
}

func TestAReceiverThatNeverReadsStopsTheSender(t *testing.T) {
	w := newWorld(t, 0)
	a, _ := w.connect("a", "b")
	const tooMuch = 8 * windowBlocks * blockBytes
	chunk := make([]byte, 1<<20)
	for sent := 0; sent < tooMuch; sent += len(chunk) {
		a.SetWriteDeadline(time.Now().Add(quiet))
		if _, err := a.Write(chunk); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Fatalf("the link swallowed %d bytes", tooMuch)
}

func TestBadRequests(t *testing.T) {
	w := newWorld(t, 0)
	for request, answer := range map[string]string{
		"GET / HTTP/1.1\r\nHost: x\r\n\r\n":       "HTTP/1.1 400",
		"\x00\xff\r\n":                            "HTTP/1.1 400",
		"CONNECT example.org:80 HTTP/1.1\r\n\r\n": "HTTP/1.1 403",
	} {
		conn := w.own(net.Dial("tcp", w.cluster.Proxy("a")))
		conn.send(request)
		conn.expect(answer)
	}
	for i, err := range []error{
		w.Cut("a", "a"), w.Cut("a", "z"), w.Isolate("z"), w.Flap("a", "b", 0), w.Throttle("a", "b", 0), w.Delay("a", "b", -1),
	} {
		if err == nil {
			t.Errorf("bad fault %d was accepted", i)
		}
	}
}

func TestACallerIsNotKeptForACalleeThatNeverSpeaks(t *testing.T) {
	w := newWorld(t, 0)
	talking, callee := w.connect("a", "b")
	callee.send("hello")
	talking.expect("hello")
	w.must(talking.CloseWrite())
	callee.expectClosed()

	ignored := w.ask("a", "c") // c's kernel accepts, as that of a frozen process does
	ignored.expect(connected)
	w.must(ignored.CloseWrite())
	ignored.expectClosed()

	callee.send("a late answer")
	talking.expect("a late answer")
}

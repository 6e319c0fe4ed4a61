package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const trip = 10 * time.Millisecond

type pair struct {
	*testing.T
	network        *Network
	caller, callee *Host
	out, in        net.Conn
}

func withPair(t *testing.T, test func(p *pair)) {
	synctest.Test(t, func(t *testing.T) {
		n := New(func(string, string) time.Duration { return trip })
		p := &pair{T: t, network: n, caller: n.Attach("a"), callee: n.Attach("b")}
		l, err := p.callee.Listen("b:1")
		if err == nil {
			p.out, err = p.caller.Dial(t.Context(), "b:1")
		}
		if err == nil {
			p.in, err = l.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		test(p)
	})
}

// expect reads once, for at most a minute.
func (p *pair) expect(c net.Conn, text string, err error, after time.Duration) {
	p.Helper()
	began, b := time.Now(), make([]byte, 100)
	c.SetReadDeadline(began.Add(time.Minute))
	if n, got := c.Read(b); string(b[:n]) != text || !errors.Is(got, err) || time.Since(began) != after {
		p.Errorf("read %q, %v after %v; want %q, %v after %v", b[:n], got, time.Since(began), text, err, after)
	}
}

func (p *pair) dial() error {
	ctx, cancel := context.WithTimeout(p.Context(), time.Second)
	defer cancel()
	_, err := p.caller.Dial(ctx, "b:1")
	return err
}

func TestBytesWaitAtACut(t *testing.T) {
	withPair(t, func(p *pair) {
		heal := p.network.Impose(Fault{Between: func(from, _ string) bool { return from == "a" }})
		p.out.Write([]byte("held"))
		p.in.Write([]byte("passes"))
		p.expect(p.out, "passes", nil, trip)
		p.expect(p.in, "", os.ErrDeadlineExceeded, time.Minute)
		if err := p.dial(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial across the cut gives %v", err)
		}
		time.AfterFunc(time.Second, heal)
		p.expect(p.in, "held", nil, time.Second+trip)
	})
}

func TestAKilledProcessHangsUp(t *testing.T) {
	withPair(t, func(p *pair) {
		p.in.Write([]byte("last"))
		p.callee.Detach(false)
		p.in.Write([]byte("from beyond"))
		p.expect(p.out, "last", nil, trip)
		p.expect(p.out, "", io.EOF, 0)
		if err := p.dial(); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial gives %v", err)
		}
	})
}

func TestAMachineWithoutPowerIsSilentUntilItIsBack(t *testing.T) {
	withPair(t, func(p *pair) {
		p.callee.Detach(true)
		p.in.Write([]byte("from beyond"))
		p.in.Close()
		p.expect(p.out, "", os.ErrDeadlineExceeded, time.Minute)
		if err := p.dial(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial gives %v", err)
		}
		p.network.Attach("b")
		p.expect(p.out, "", io.EOF, trip)
	})
}

func TestAPausedHostFindsItsBytesWaiting(t *testing.T) {
	withPair(t, func(p *pair) {
		p.callee.Pause(true)
		p.out.Write([]byte("meanwhile"))
		time.AfterFunc(time.Hour, func() { p.callee.Pause(false) })
		p.expect(p.in, "meanwhile", nil, time.Hour+trip)
	})
}

func TestAResetLosesWhatIsOnItsWay(t *testing.T) {
	withPair(t, func(p *pair) {
		p.out.Write([]byte("lost"))
		p.network.Reset(func(string, string) bool { return true })
		p.expect(p.in, "", syscall.ECONNRESET, trip)
	})
}

package hostnames

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	ash       = "ash.invalid:7000"
	oneSilent = 5 * time.Second // what a lookup takes if the first name server is dead
	hasty     = 400 * time.Millisecond
)

// record is what the name server says of a name, and after how long.
type record struct {
	after time.Duration
	ips   string
	err   error
}

type connTo struct {
	net.Conn
	address string
}

func (connTo) Close() error { return nil }

type rig struct {
	*Resolver
	t    *testing.T
	zone sync.Map
}

// inRig gives a network in which the address 192.0.2.8 is silent and 192.0.2.9 refuses.
func inRig(t *testing.T, test func(r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t}
		r.Resolver = &Resolver{Lookup: r.lookup, Connect: func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case "192.0.2.8:7000":
				<-ctx.Done()
				return nil, ctx.Err()
			case "192.0.2.9:7000":
				return nil, syscall.ECONNREFUSED
			}
			return connTo{address: address}, ctx.Err()
		}}
		test(r)
		time.Sleep(Timeout) // the last lookups end
	})
}

func (r *rig) lookup(ctx context.Context, _, host string) (ips []netip.Addr, err error) {
	stored, _ := r.zone.Load(host)
	answer := stored.(record)
	select {
	case <-time.After(answer.after):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for ip := range strings.FieldsSeq(answer.ips) {
		ips = append(ips, netip.MustParseAddr(ip))
	}
	return ips, answer.err
}

func (r *rig) say(answer record) { r.zone.Store("ash.invalid", answer) }

// expect makes a hasty dial, and looks for a text in the address that it reached or in its error.
func (r *rig) expect(want string) error {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), hasty)
	defer cancel()
	conn, err := r.Dial(ctx, "tcp", ash)
	if err == nil && conn.(connTo).address != want+":7000" || err != nil && !strings.Contains(err.Error(), want) {
		r.t.Errorf("a dial gave %v and %v, want %s", conn, err, want)
	}
	return err
}

func TestALookupThatOutlastsOneDialServesTheNext(t *testing.T) {
	inRig(t, func(r *rig) {
		r.say(record{after: oneSilent, ips: "192.0.2.1"})
		r.expect("the lookup of ash.invalid is slow")
		if err := r.Problem(ash); !errors.Is(err, ErrPending) {
			r.t.Errorf("the problem is %v", err)
		}
		time.Sleep(oneSilent)
		r.say(record{after: oneSilent, ips: "192.0.2.2"})
		r.expect("192.0.2.1")
		time.Sleep(oneSilent)
		r.expect("192.0.2.2")
	})
}

func TestOnlyAnAnswerReplacesAnAddress(t *testing.T) {
	inRig(t, func(r *rig) {
		r.say(record{err: syscall.ECONNREFUSED})
		if err := r.expect("the lookup of ash.invalid failed"); errors.Is(err, syscall.ECONNREFUSED) {
			r.t.Error("the name server's refusal is taken for the host's")
		}
		for _, step := range []struct {
			record
			want string
		}{
			{record{ips: "192.0.2.1"}, "192.0.2.1"}, {record{ips: "192.0.2.2"}, "192.0.2.2"},
			{record{err: &net.DNSError{IsTimeout: true}}, "192.0.2.2"}, {record{err: &net.DNSError{IsNotFound: true}}, "no such name"},
		} {
			r.say(step.record)
			r.expect(step.want)
		}
	})
}

func TestADialTakesTheFirstAddressThatAnswers(t *testing.T) {
	for ips, want := range map[string]string{
		"192.0.2.1 192.0.2.2": "192.0.2.1", "192.0.2.8 192.0.2.9 192.0.2.2": "192.0.2.2", "192.0.2.9": "refused", "192.0.2.8 192.0.2.9": "deadline exceeded",
	} {
		inRig(t, func(r *rig) {
			r.say(record{ips: ips})
			r.expect(want)
		})
	}
}

func TestAwaitOutlastsASilentNameServerAndOnlyOnce(t *testing.T) {
	for want, await := range map[time.Duration]func(*Resolver, context.Context, []string){Timeout: (*Resolver).Await, oneSilent + 2*late: (*Resolver).AwaitBriefly} {
		inRig(t, func(r *rig) {
			r.say(record{after: oneSilent, ips: "192.0.2.1"})
			r.zone.Store("lost.invalid", record{after: time.Hour})
			began, addresses := time.Now(), []string{ash, "lost.invalid:7000", "192.0.2.3:7000"}
			await(r.Resolver, r.t.Context(), addresses)
			if waited := time.Since(began); waited != want || r.Problem(ash) != nil || r.Problem(addresses[1]) == nil || r.Problem(addresses[2]) != nil {
				r.t.Errorf("after %v, want %v, the problems are %v and %v", waited, want, r.Problem(ash), r.Problem(addresses[1]))
			}
			r.expect("192.0.2.1")
			time.Sleep(Timeout)
			began = time.Now()
			if await(r.Resolver, r.t.Context(), addresses); time.Since(began) != 0 {
				r.t.Error("names that have a result were waited for again")
			}
		})
	}
}

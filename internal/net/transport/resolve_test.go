package transport

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simnet"
	"holdout/internal/lab/simtest"
	"holdout/internal/process"
)

// resolvingSockets look a name up whenever it is used, as net.Dialer and net.Listen do.
type resolvingSockets struct {
	*simnet.Host
	addresses *sync.Map // by name
}

func (s resolvingSockets) resolve(name string) string {
	address, _ := s.addresses.LoadOrStore(name, name)
	return address.(string)
}

func (s resolvingSockets) Listen(name string) (net.Listener, error) {
	return s.Host.Listen(s.resolve(name))
}

func (s resolvingSockets) Dial(ctx context.Context, name string) (net.Conn, error) {
	return s.Host.Dial(ctx, s.resolve(name))
}

func TestANameThatResolvesAnewIsFollowed(t *testing.T) {
	for fate, silent := range map[string]bool{"refuses connections": false, "falls silent": true} {
		t.Run("when the old machine "+fate, simtest.Subtest(func(t *testing.T) {
			const name = "log.chi.invalid:7000"
			c := cluster.Loopback([]string{"ash", "chi"}, []string{"nyc"}, 1, 1)
			c.Sites[1].Log.Peer = name
			network, addresses := simnet.New(func(_, _ string) time.Duration { return time.Millisecond }), new(sync.Map)
			startOn := func(machine *simnet.Host, self cluster.Process) *node {
				sockets := resolvingSockets{machine, addresses}
				n := openWithConfig(t, process.Config{Layout: cluster.NewLive(c), Self: self, Clock: simtest.Clock(), Sockets: sockets}, defaultTiming)
				n.Serve(n.keep)
				return n
			}
			addresses.Store(name, "192.0.2.1:7000")
			caller, oldMachine := startOn(network.Attach("caller"), ash), network.Attach("old")
			awaitDelivery(t, caller, startOn(oldMachine, chi), "before the move")

			oldMachine.Detach(silent)
			time.Sleep(time.Minute) // in which the caller dials the old address in vain
			addresses.Store(name, "192.0.2.2:7000")
			moved := time.Now()
			awaitDelivery(t, caller, startOn(network.Attach("new"), chi), "after the move")
			if took := time.Since(moved); took > 3*time.Second {
				t.Errorf("the new address was reached after %v", took)
			}
		}))
	}
}

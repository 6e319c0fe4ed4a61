package gateway

import (
	"bytes"
	"fmt"
	"math"
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/fifo"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
)

func payment(id int) engine.Command {
	command, _ := engine.Parse([][]byte{[]byte("TRANSFER"), []byte(strconv.Itoa(1e9 + id)), []byte("a"), []byte("b"), []byte("1")})
	return command
}

// repeatPayments has clients send each payment again before they have its reply, as they would after a timeout.
func repeatPayments(clients []*floodClient) {
	for i, c := range clients {
		sent := 0
		c.command = func() engine.Command {
			sent++
			return payment(i*c.depth + sent%(c.depth*9/10))
		}
	}
}

// A simulated socket holds socketCommands of wireBytes each. What does not fit waits in the client, unseen by the gateway.
const socketCommands, wireBytes = 1000, 110

// modelSocket is a connection of a flood whose commands pass through a socket, and are read only while the pipeline has room.
type modelSocket struct {
	*pipeline
	unsent, unread, unanswered fifo.Queue[modelAttempt]
}

type modelAttempt struct {
	payment int
	at      time.Duration // when it was sent, or came to the socket
}

func (f *flood) dial(host byte) *modelSocket {
	near, _ := net.Pipe()
	return &modelSocket{pipeline: &pipeline{shard: f.shard, socket: near, host: netip.AddrFrom4([4]byte{10, 0, 0, host}), hostUsage: new(hostUsage)}}
}

func (f *flood) dialMany(host byte, count int) (sockets []*modelSocket) {
	shared := new(hostUsage)
	shared.connections.Store(int64(count))
	for range count {
		s := f.dial(host)
		s.hostUsage, sockets = shared, append(sockets, s)
	}
	return sockets
}

// step delivers the replies, and reads what the gateway will take.
func (s *modelSocket) step(replied func(payment int, paid bool)) {
	for s.sender.state.Swap(idle) != idle {
		for reply := range bytes.Lines(s.sender.chunk.Text) {
			replied(s.unanswered.First().payment, reply[0] != '-')
			s.unanswered.Pop()
		}
		s.noteTaken()
		s.sendReplies()
	}
	for now := s.shard.now; ; {
		for ; s.unsent.Len() > 0 && s.unread.Len() < socketCommands; s.unsent.Pop() {
			s.unread.Push(modelAttempt{s.unsent.First().payment, now})
		}
		if s.unread.Len() == 0 || s.staging.closed.Load() {
			return
		}
		var requests []session.Request
		for _, a := range s.unread.Take(min(s.unread.Len(), 32)) {
			command := payment(a.payment)
			s.unanswered.Push(a)
			deadline := now + s.shard.deadline
			if s.shard.longestWait > 0 { // as a session has it
				deadline = min(deadline, a.at+s.shard.longestWait)
			}
			requests = append(requests, session.Request{
				Call: upstream.Call{Command: command, Write: true, Cost: command.Cost(), Deadline: deadline}, Bytes: wireBytes - framingBytes, Came: a.at,
			})
		}
		s.staging.unread.Store(int64(s.unread.Len() * wireBytes))
		s.admitAll(requests)
		s.advance()
	}
}

// limitedFlood answers so many payments a millisecond. The limit is the cluster, or else a pinned window.
func limitedFlood(t *testing.T, capacity int, pinned bool) *flood {
	f := newFlood(t, capacity)
	f.stopBy, f.limits.ownWork = math.MaxInt64, 1e12 // a shard that is stopping holds no connection back
	if pinned {
		f.capacity *= 100
		f.gates.writes.window.Pin(capacity * int(floodFloor.Milliseconds()) * payment(0).Cost().Fixed)
	}
	f.connect(200, 1, 1)
	return f
}

// service pays at a rate of its own over shared connections, keeps them on a timeout, and tries again on the next.
type service struct {
	sockets  []*modelSocket
	timeout  time.Duration
	attempts int
	rate     int // new payments a millisecond

	payments []servicePayment
	timers   fifo.Queue[modelAttempt]
	turn     int
}

type servicePayment struct {
	due    time.Duration
	tries  int
	paid   bool
	onTime bool
}

func (s *service) step() {
	now := s.sockets[0].shard.now
	send := func(id int) {
		s.payments[id].tries++
		s.timers.Push(modelAttempt{id, now})
		s.sockets[s.turn%len(s.sockets)].unsent.Push(modelAttempt{id, now})
	}
	s.turn++
	for range s.rate {
		s.payments = append(s.payments, servicePayment{due: now})
		send(len(s.payments) - 1)
	}
	for ; s.timers.Len() > 0 && now-s.timers.First().at >= s.timeout; s.timers.Pop() {
		if id := s.timers.First().payment; !s.payments[id].paid && s.payments[id].tries < s.attempts {
			send(id)
		}
	}
	for _, socket := range s.sockets {
		socket.step(func(id int, paid bool) {
			if p := &s.payments[id]; paid && !p.paid {
				p.paid, p.onTime = true, now-p.due <= s.timeout
			}
		})
	}
}

// late runs on for a while, and counts the payments of that time that were not paid within the timeout.
func (s *service) late(f *flood) (count int) {
	first := len(s.payments)
	f.run(2 * time.Second)
	last := len(s.payments)
	f.run(s.timeout)
	for _, p := range s.payments[first:last] {
		if !p.onTime {
			count++
		}
	}
	return count
}

func TestPaymentsAreOnTimeAgainSoonAfterABurstOrAnOutage(t *testing.T) {
	const capacity = 8
	troubles := map[string]func(*flood, *service){
		"burst": func(f *flood, s *service) {
			s.rate *= 8
			f.run(5 * time.Second)
			s.rate /= 8
		},
		"outage": func(f *flood, _ *service) {
			was := f.capacity
			f.capacity = 0
			f.run(30 * time.Second)
			f.capacity = was
		},
	}
	for _, client := range []struct {
		connections, attempts int
		timeout               time.Duration
	}{{64, 4, time.Second}, {1, 4, time.Second}, {4, 8, 250 * time.Millisecond}, {16, 1, time.Second}, {400, 4, 500 * time.Millisecond}, {1000, 4, time.Second}} {
		for name, trouble := range troubles {
			for _, pinned := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%v/pinned=%v", name, client, pinned), func(t *testing.T) {
					t.Parallel()
					f := limitedFlood(t, capacity, pinned)
					s := &service{sockets: f.dialMany(1, client.connections), timeout: client.timeout, attempts: client.attempts, rate: capacity / 2}
					f.others = s.step
					if f.run(3 * time.Second); s.late(f) > 0 || f.counts.Overloaded > 0 {
						t.Fatal("the usual load is too much")
					}
					trouble(f, s)
					f.run(10 * time.Second)
					if late := s.late(f); late > 0 {
						t.Errorf("10 s later, %d of %d payments are late", late, 2000*s.rate)
					}
				})
			}
		}
	}
}

// loader sends new payments as fast as it may, with at most window of them unanswered on each connection.
type loader struct {
	sockets             []*modelSocket
	window              int
	sent, paid, refused int
}

func (l *loader) step() {
	for _, s := range l.sockets {
		for s.unsent.Len() < socketCommands && s.unsent.Len()+s.unread.Len()+s.unanswered.Len() < l.window {
			id := -l.sent
			if l.sent++; l.sent%50 == 0 { // its file has a few duplicates
				id += 1000
			}
			s.unsent.Push(modelAttempt{payment: id - 2000})
		}
		s.step(func(_ int, paid bool) {
			if paid {
				l.paid++
			} else {
				l.refused++
			}
		})
	}
}

func TestABulkLoadOnManyConnectionsIsNotRefusedEvenBesideAStormFromItsHost(t *testing.T) {
	const capacity, length = 8, 20 * time.Second
	for _, window := range []int{1000, 1 << 30} {
		for _, pinned := range []bool{false, true} {
			f := limitedFlood(t, capacity, pinned)
			sockets := f.dialMany(1, 8*admission.ManyConnections)
			bulk := &loader{sockets: sockets[:len(sockets)/2], window: window}
			storm := &service{sockets: sockets[len(sockets)/2:], timeout: time.Second, attempts: 4, rate: 2 * capacity}
			f.others = func() {
				bulk.step()
				storm.step()
			}
			f.run(length)
			if most := capacity * int(length.Milliseconds()); bulk.refused > 0 || bulk.paid < most/3 || f.counts.Overloaded == 0 {
				t.Errorf("window %d, pinned %v: the load had %d of %d paid and %d refused, and all had %d refused",
					window, pinned, bulk.paid, most, bulk.refused, f.counts.Overloaded)
			}
			for i, s := range storm.sockets {
				if class := s.profile.Class(); class != admission.Retrying {
					t.Fatalf("window %d, pinned %v: connection %d of the storm has class %d", window, pinned, i, class)
				}
			}
		}
	}
}

// In an outage the gateway reads on, so that commands meet their deadline. A bulk load would then fill its memory within a second.
func TestABulkLoadRidesOutAFailover(t *testing.T) {
	f := limitedFlood(t, 8, false)
	bulk := &loader{sockets: f.dialMany(1, 2*admission.ManyConnections), window: 1 << 30}
	f.others = bulk.step
	f.run(2 * time.Second)
	f.capacity = 0
	f.run(2 * time.Second)
	f.capacity = 8
	if f.run(2 * time.Second); f.counts.Overloaded > 0 || f.waiting > f.capacity*int(f.deadline.Milliseconds())/2 {
		t.Errorf("%d commands were refused, and the deadlines of %d are running", f.counts.Overloaded, f.waiting)
	}
}

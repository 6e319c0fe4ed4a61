package session

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"holdout/internal/clock"
	"holdout/internal/engine"
	"holdout/internal/gateway/feed"
	"holdout/internal/net/socket"
	"holdout/internal/resp"
)

const (
	// A connection pays for the gateway's own work a slice at a time. The first is small, since thousands of new
	// connections may each take one at once. They double, so that a large command need not wait for many turns.
	firstSliceBytes, largestSliceBytes = 4 << 10, 128 << 10
	// A long argument is only copied, which is quicker than parsing short ones by more than copiedPerCharged times.
	copiedPerCharged = 8
	// idleBytes a second of that work are free, which is enough for health checks.
	idleBytes = 1 << 10
	// The cost of opening a connection includes its first slice.
	openingCost, closingCost = 2<<10 + firstSliceBytes, 2 << 10
)

// connection reads one client's commands. It hands the shard all those of one read from the socket at once.
//
// Between commands it gives up its goroutine, if its socket allows that. While the collector marks, it makes
// every goroutine that allocates help for some tens of microseconds, so thousands of them would stall the gateway.
type connection struct {
	socket    net.Conn
	input     io.Reader        // of the socket
	suspender socket.Suspender // beneath it, or nil
	commands  *resp.Reader
	session   *session
	service   *Service
	clock     clock.Clock
	pipeline  Pipeline
	feedLine  *feed.Line
	resume    func() // serve, bound once
	ended     func()

	between      bool      // no byte of the next command has been read
	asked        time.Time // since when it has waited for input, or zero
	staged       []Request
	stagedBytes  int    // their memory
	unparsed     int    // bytes read since the last request, and not paid for
	unpaid       int    // for the commands that the gateway has answered by itself
	slice        int    // how much of both it may run up
	count        uint64 // of requests so far, and so the number of the next
	handled      uint64 // commands, and so one less than the number of the present one
	readAt       time.Duration
	arrived      time.Duration // when the commands now being parsed came, but for time in which it was held back
	came         time.Duration // and with that time
	awaitedUntil time.Duration // input from before then has waited behind an earlier command
	unblocked    time.Duration // when the present command last stopped waiting for a posting, or zero
	heldBack     time.Duration // for how long, since input began to wait so
	pauses       uint32        // that were over before the present input came: see package pause
	found        bool          // its input has been, since the gateway first heard the log's time
	unread       unread
	dates        inputDates
	refusal      []byte // the reply to the present command, if the trail must have it
	client       Presence
	peeked       chan peeked // see watchForEnd
}

// Serve starts on the commands of a connection. It may return sooner, but calls
// ended once the client has the replies to all that was read from it, or is gone.
func (s *Service) Serve(conn Conn, ended func()) {
	c := &connection{
		socket: conn.Socket, input: socket.Reader(conn.Socket), service: s, clock: s.Config.Clock,
		pipeline: conn.Pipeline, feedLine: conn.FeedLine, ended: ended, slice: firstSliceBytes, pauses: conn.Pauses,
	}
	c.session = newSession(s, c, s.lastClient.Add(1), conn.Login, conn.HostMemory)
	c.commands, c.resume = resp.NewReader(c, c.session.limits()), c.serve
	c.suspender, _ = beneathTLS(c.socket).(socket.Suspender)
	if c.unread.socket, _ = beneathTLS(c.socket).(socket.Observable); c.unread.socket != nil {
		_, c.unread.secured = c.socket.(socket.TLS)
		c.unread.holdUps = s.HoldUps
		c.unread.socket.Observe(c.look)
		c.look()
		handshake, _ := c.unread.socket.Taken()
		c.unread.take(handshake, c.clock.Monotonic(), &c.dates) // or the first command would seem as old as that
	}
	resetOnClose(c.socket, true)
	c.payIfOutsized(openingCost)
	c.serve()
}

func (c *connection) serve() {
	if more := c.readCommands(c.session); more {
		c.suspender.Suspend(c.resume)
		return
	}
	c.session.stageMerged()
	c.session.close()
	c.submit()
	delivered := c.pipeline.End(c.client)
	c.payIfOutsized(closingCost)
	c.setNonblocking(false)
	if delivered {
		closeGracefully(c.socket, c.session.Pending, c.pay)
	} else {
		c.socket.Close()
	}
	c.ended()
}

func (c *connection) pay(bytes int) { c.pipeline.Pay(bytes, 0) }

// payIfOutsized spreads out thousands of connections that one host opens or closes at once.
func (c *connection) payIfOutsized(bytes int) {
	if c.pipeline.Outsized() {
		c.pay(bytes)
	}
}

func (c *connection) setNonblocking(on bool) {
	if c.suspender != nil {
		c.suspender.SetNonblocking(on)
	}
}

// readCommands reports whether more may come.
func (c *connection) readCommands(s *session) (more bool) {
	for reader := c.commands; !s.quit && !c.pipeline.IsReset(); {
		c.between = !reader.Buffered()
		args, err := reader.Read()
		if err == nil && s.merge(args) {
			c.handled++
			s.settleMemory()
			continue
		}
		s.stageMerged()
		if c.pipeline.OneAtATime() && c.count > 0 && (err == nil || resp.Skips(err)) {
			c.await(c.count - 1)
		}
		if err == nil {
			if s.handle(args); c.refusal != nil {
				s.recordRefusal(args)
			}
		} else if err == syscall.EAGAIN {
			return true
		} else if limit, ok := errors.AsType[resp.LimitError](err); ok {
			s.rejectUnread(reader.Skipped(), limit.Error())
		} else if errors.Is(err, resp.ErrNoRoom) && s.unauthenticated() {
			s.reject(errNoLogin)
		} else if errors.Is(err, resp.ErrNoRoom) {
			s.rejectUnread(reader.Skipped(), errAssembly)
		} else if protocol, ok := errors.AsType[resp.ProtocolError](err); ok {
			s.answer(resp.AppendError(nil, protocol.Error()))
			break
		} else {
			break
		}
		c.handled, c.unblocked = c.handled+1, 0
		s.settleMemory()
		s.countCommand()
	}
	return false
}

// Read is what the parser calls when it runs out of input: the moment to pass
// on what it has, since the client may send no more until that is answered.
func (c *connection) Read(p []byte) (int, error) {
	c.session.stageMerged()
	if c.submit(); c.unparsed >= c.slice {
		c.unpaid, c.unparsed = c.unpaid+c.unparsed, 0
		c.payUp()
	}
	suspended := !c.asked.IsZero()
	if !suspended {
		c.asked = time.Now()
	}
	c.setNonblocking(c.between)
	n, err := c.readInput(p)
	if err == syscall.EAGAIN {
		if n == 0 {
			return 0, err
		}
		err = nil // TLS has looked ahead, for the end of the connection
	}
	now := c.clock.Monotonic()
	work := n
	if c.commands.InLongArgument() {
		work = min(n, n/copiedPerCharged+engine.CommandCost)
	}
	if c.unparsed += work; c.unpaid > 0 && !c.pipeline.Outsized() {
		c.unpaid = max(c.unpaid-int(idleBytes*(now-c.readAt).Seconds()), 0)
	}
	c.found = c.found || c.service.Pauses.Found()
	if past := c.service.Pauses.Past(); past != c.pauses && (suspended || c.suspender == nil && time.Since(c.asked) >= time.Millisecond) {
		c.pauses = past // the socket was empty
	}
	if c.readAt, c.arrived = now, c.arrivalAt(now); err != nil {
		pause := time.Since(c.asked)
		if c.unread.socket != nil && !c.unread.secured {
			c.look()
			pause = 0 // the kernel knows better
		}
		c.client = presenceAfter(err, pause)
	}
	c.dates.given += uint64(n)
	c.between, c.asked = false, time.Time{}
	return n, err
}

// arrivalAt follows a read, and tells from when the deadline of what it gave counts.
// If the client has given up, the pipeline knows that before it has the commands.
func (c *connection) arrivalAt(now time.Duration) time.Duration {
	if c.came = now; c.unread.socket == nil {
		return now
	}
	taken, more := c.unread.socket.Taken()
	if more {
		c.look()
	}
	c.unread.take(taken, now, &c.dates)
	c.came = min(c.dates.oldest(now), now)
	if c.came < c.awaitedUntil && c.came+c.heldBack < now {
		return max(c.came+c.heldBack, c.arrived) // what was excused in the commands before it is excused in these
	}
	c.awaitedUntil, c.heldBack = 0, 0
	return now
}

// look is for the poller too, and so touches nothing of the reader's.
func (c *connection) look() {
	client, ended := c.unread.look(c.clock.Monotonic())
	if client != Present {
		c.pipeline.Leave(client)
	}
	if ended {
		c.pipeline.Interrupt()
	}
}

// excuse leaves out of the deadline the time since the connection was held back. That slows a bulk load, and refuses none of it.
func (c *connection) excuse(since time.Duration) {
	held := c.clock.Monotonic() - since
	c.arrived, c.heldBack = c.arrived+held, c.heldBack+held
}

// answer stages the request whose reply is that of the present command.
func (c *connection) answer(r *Request) {
	if r.Answers = c.handled + 1; isRefusal(r.Text) {
		c.refusal = r.Text
	}
	c.stage(r)
}

func (c *connection) stage(r *Request) {
	r.Came = c.dates.ofCommand(c.commands.Unparsed(), c.came)
	c.stageDated(r)
}

// stageDated is stage for a request whose Came is set.
func (c *connection) stageDated(r *Request) {
	r.Login = c.session.admitted
	r.Deadline, r.Pauses = min(c.arrived+c.service.Limits.Deadline, c.came+c.service.Limits.LongestWait), c.pauses
	if c.unblocked > 0 { // the command that blocked begins anew
		r.Deadline, r.Came, r.Resumed = c.unblocked+c.service.Limits.Deadline, c.unblocked, true
	}
	if r.Text != nil {
		c.unpaid += engine.CommandCost + c.unparsed + len(r.Text) - r.discount
	}
	c.staged, c.unparsed = append(withRoom(c.staged, 1), *r), 0
	c.count++
	if c.stagedBytes += r.Memory(); int64(c.stagedBytes) > c.pipeline.Allowance() {
		c.submit()
	}
	c.payUp()
}

// payUp charges for the work that the gateway does by itself: reading a large command, or answering a PING
// or a mistake. Its price is not known beforehand, so the reader stops after each slice until that is paid for.
// Commands that have used half of their time are not made to wait for a small debt, which is left to the next ones.
func (c *connection) payUp() {
	if c.unpaid < c.slice || c.unpaid < largestSliceBytes && c.clock.Monotonic()-c.arrived > c.service.Limits.Deadline/2 {
		return
	}
	c.submit()
	since := c.clock.Monotonic()
	c.pay(c.unpaid)
	c.excuse(since)
	if c.unpaid, c.readAt = 0, c.clock.Monotonic(); !c.pipeline.Outsized() {
		c.slice = min(2*c.slice, largestSliceBytes)
	}
}

// afford charges beforehand for work on one command, and reports whether to do it. The
// wait counts towards the command's deadline, and leaves half of that for the cluster.
func (c *connection) afford(bytes int) bool {
	if c.unpaid+bytes < c.slice {
		c.unpaid += bytes
		return true
	}
	c.submit()
	return c.pipeline.Pay(bytes, c.arrived+c.service.Limits.Deadline/2)
}

func (c *connection) submit() {
	if len(c.staged) == 0 {
		return
	}
	c.pipeline.Submit(c.staged, c.backlog(), c.dates.newest)
	c.staged, c.stagedBytes = Emptied(c.staged), 0 // before the wait, which may be long
	if since, heldBack := c.pipeline.AwaitRoom(); heldBack {
		c.excuse(since)
	}
}

// backlog is how many bytes of input wait behind the present command. What the parser has
// follows at once, unless the reader has been waiting for answers. Meanwhile more may have come too.
func (c *connection) backlog() int {
	if c.awaitedUntil == 0 || c.unread.socket == nil {
		return c.dates.inSocket()
	}
	return c.commands.Unparsed() + c.unread.inSocket()
}

const errGivesWay = "UNAVAILABLE overload: commands like this one are holding up the others of this connection; give them a connection of their own"

// givesWay reports that the present command, which would make the reader wait for the cluster, is to be refused instead.
// A client that keeps its pace would otherwise fall behind until its other commands met their deadlines.
// That is left until they nearly do, since a batch that is sent slowly looks like a pace until it ends.
func (c *connection) givesWay() bool {
	if c.clock.Monotonic()-c.arrived < c.service.Limits.Deadline*3/4 {
		return false
	}
	c.submit()
	return c.pipeline.KeepsPace(c.came)
}

// await returns once the request with this number has been answered.
func (c *connection) await(number uint64) (settled bool) {
	c.submit()
	settled = c.pipeline.AwaitAnswer(number)
	c.awaitedUntil = c.clock.Monotonic()
	return settled
}

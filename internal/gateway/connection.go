package gateway

import (
	"errors"
	"io"
	"net"
	"time"

	"holdout/internal/engine"
	"holdout/internal/resp"
	"holdout/internal/socket"
)

// maxStaged bounds the commands that are parsed before the relay gets them.
const maxStaged = 256

// inputSliceBytes of a large command are paid for before any more of it is read.
const inputSliceBytes = 256 << 10

// connection reads one client's commands, in a goroutine of its own. It hands the
// relay all the commands of one read from the socket at once.
type connection struct {
	socket   net.Conn
	input    io.Reader // of the socket
	relay    *relay
	pipeline *pipeline
	staged   []request
	unparsed int           // bytes read since the last request, and not paid for
	count    uint64        // of requests so far, and so the number of the next
	arrived  time.Duration // when the commands now being parsed came
	client   presence
}

// serve returns when the client has the replies to all that was read from it, or is gone.
func (c *connection) serve(s *session) {
	c.readCommands(s)
	s.close()
	c.submit()
	c.pipeline.end(c.client)
	hangUp(c.socket)
}

func (c *connection) readCommands(s *session) {
	c.input = socket.Reader(c.socket)
	reader := resp.NewReader(c, s.limits())
	for !s.quit {
		args, err := reader.Read()
		if err == nil {
			s.handle(args)
		} else if limit, ok := errors.AsType[resp.LimitError](err); ok {
			s.rejectUnread(reader.Skipped(), limit.Error())
		} else if errors.Is(err, resp.ErrNoRoom) && s.stranger() {
			s.reject(errNoLogin)
		} else if errors.Is(err, resp.ErrNoRoom) {
			s.rejectUnread(reader.Skipped(), errAssembly)
		} else if protocol, ok := errors.AsType[resp.ProtocolError](err); ok {
			s.answer(resp.AppendError(nil, protocol.Error()))
			return
		} else {
			return
		}
		s.settleMemory()
		s.countCommand()
	}
}

// Read is what the parser calls when it runs out of input: the moment to pass
// on what it has, since the client may send no more until that is answered.
func (c *connection) Read(p []byte) (int, error) {
	if c.submit(); c.unparsed >= inputSliceBytes {
		c.pipeline.payForInput(c.unparsed)
		c.unparsed = 0
	}
	asked := time.Now()
	n, err := c.input.Read(p)
	c.unparsed += n
	if c.arrived = c.relay.clock.Monotonic(); err != nil {
		c.client = presenceAfter(err, time.Since(asked))
	}
	return n, err
}

func (c *connection) stage(r request) {
	r.deadline = c.arrived + c.relay.deadline
	if r.text != nil {
		r.cost.Fixed = engine.CommandCost + c.unparsed + len(r.text)
	}
	c.staged, c.unparsed = append(c.staged, r), 0
	c.count++
	if len(c.staged) == maxStaged {
		c.submit()
	}
}

func (c *connection) submit() {
	if len(c.staged) == 0 {
		return
	}
	if heldBack := c.pipeline.submit(c.staged); heldBack {
		c.arrived = c.relay.clock.Monotonic()
	}
	clear(c.staged)
	c.staged = c.staged[:0]
}

// await returns once the request with this number has been answered.
func (c *connection) await(number uint64) {
	c.submit()
	c.pipeline.awaitAnswer(number)
}

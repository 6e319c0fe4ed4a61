package session

import (
	"holdout/internal/format"
	"holdout/internal/gateway/feed"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

// renderedPerCharged is how many bytes of a reply of postings are made in the time for which one byte of the gateway's own work stands.
const renderedPerCharged = 24

// pastAccount is ACCOUNT with AT. It is not among localCommands, since a plain ACCOUNT is the engine's.
var pastAccount = localCommand{name: "account", arity: 4, act: (*session).readPostings, readsPages: true}

// readPostings handles the commands of package feed.
func (s *session) readPostings(args [][]byte) {
	command, err := feed.Parse(args)
	if err == nil {
		err = command.Confine(s.scope())
	}
	if err != nil {
		s.reject(err.Error())
		return
	}
	if name := command.NewInFifth(); name != "" && s.service.Config.Layout.Current().Format < format.Fifth {
		s.reply(s.service.lacksFormat(name, format.Fifth))
		return
	}
	if command.MayBlock() && s.connection.givesWay() {
		s.reject(errGivesWay)
		return
	}
	s.service.Feed.Run(command, feedClient{s})
}

// feedClient is a session as a feed.Client.
type feedClient struct{ *session }

func (s feedClient) Version() resp.Version { return s.version }

func (s feedClient) Line() *feed.Line { return s.connection.feedLine }

func (s feedClient) Reserve(bytes int) bool { return s.charge(s.transaction.memory() + bytes) }

// Answer checks the user again, since the cache may have got postings from after its removal while the command waited.
func (s feedClient) Answer(text []byte) {
	s.settleMemory() // the pipeline counts it from here on
	if !s.admits(nil) {
		return
	}
	c := s.connection
	if len(text) <= upstream.LargeReplyBytes {
		c.answer(&Request{Text: text, FromCache: true, Bytes: len(text), discount: len(text) - len(text)/renderedPerCharged})
		return
	}
	c.answer(&Request{Text: text, FromCache: true, Bytes: len(text), discount: len(text)})
	c.submit() // the client parses the reply while its connection pays
	since := c.clock.Monotonic()
	c.pay(len(text) / renderedPerCharged)
	c.excuse(since)
}

func (s feedClient) Forward(q *upstream.PostingQuery) {
	s.settleMemory()
	call := q.Call()
	call.Local = q.Account != nil && s.mayReadLocally()
	s.connection.answer(&Request{Call: call})
}

func (s feedClient) Ask(q *upstream.PostingQuery) (refusal []byte) {
	s.settleMemory()
	call, number := q.Call(), s.connection.count
	s.connection.stage(&Request{Call: call})
	s.connection.await(number)
	return call.Page.Refusal
}

func (s feedClient) Settle() bool {
	return s.connection.count == 0 || s.connection.await(s.connection.count-1)
}

// Block also leaves its time out of the deadlines of the commands that the client has sent behind this one.
func (s feedClient) Block(wait func(interrupted <-chan struct{})) bool {
	c := s.connection
	since := c.clock.Monotonic()
	c.watchForEnd()
	wait(c.pipeline.Interrupted())
	c.excuse(since)
	c.unblocked = c.clock.Monotonic()
	return s.admits(nil) // the user may have been removed meanwhile
}

// peeked is the result of a read of one byte.
type peeked struct {
	input []byte
	err   error
}

// watchForEnd has a blocked command interrupted when its client closes the connection. Where the poller
// observes the socket, that happens anyway. Elsewhere only a read can tell, and only if no other input comes first.
func (c *connection) watchForEnd() {
	if c.unread.socket != nil || c.peeked != nil {
		return
	}
	c.setNonblocking(false)
	result := make(chan peeked, 1)
	c.peeked = result
	go func() {
		input := make([]byte, 1)
		n, err := c.input.Read(input)
		if result <- (peeked{input[:n], err}); err != nil {
			c.pipeline.Interrupt()
		}
	}()
}

// readInput reads the socket, or takes over the read that watchForEnd has begun.
func (c *connection) readInput(p []byte) (int, error) {
	if c.peeked == nil {
		return c.input.Read(p)
	}
	result := <-c.peeked
	c.peeked = nil
	return copy(p, result.input), result.err
}

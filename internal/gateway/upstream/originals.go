package upstream

import (
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/engine"
)

// A payment that is sent again while its original is on its way waits for that one's answer.
// This spares the cluster the repeats. Above all, a client whose timeout is shorter than
// the present latency gets its answer in the end, where each attempt by itself would fail.
//
// It is safe because an id is decided once: after the original has succeeded, its answer tells the
// right answer to the same command from anybody. After any other answer, or none, the retry goes its own way.
// The exception is a command that carries its user's patterns. The leader has yet to judge that, so it joins only an original with the same login.

const (
	// joinableAfter is a little under the shortest timeout that clients are expected to have.
	joinableAfter = 70 * time.Millisecond
	// keptFor is how long an answer that found no client waits for its retry.
	keptFor = time.Second
)

// Originals lists the payments that have been on their way for a while, by
// command. A retry comes on another connection, so all shards share it.
type Originals struct {
	count     atomic.Int32
	mutex     sync.Mutex
	byCommand map[string]*Original
}

type Original struct {
	command   string
	login     string       // if that has patterns
	reply     engine.Reply // to a retry
	succeeded bool         // both are valid once it has ended
	ended     atomic.Bool
	until     time.Duration // if it is kept
}

// add returns nil if the command is listed already.
func (all *Originals) add(c engine.Command) *Original {
	command := c.Idempotent()
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.byCommand[string(command)] != nil {
		return nil
	}
	if all.byCommand == nil {
		all.byCommand = map[string]*Original{}
	}
	o := &Original{command: string(command)}
	if c.Login.HasScope() {
		o.login = string(c.Login)
	}
	all.byCommand[o.command] = o
	all.count.Add(1)
	return o
}

// Find returns nil if the command is not listed, or if a retry with this login may not join it.
func (all *Originals) Find(command []byte, login engine.Login) *Original {
	if all.Len() == 0 {
		return nil
	}
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if o := all.byCommand[string(command)]; o != nil && (!login.HasScope() || o.login == string(login)) {
		return o
	}
	return nil
}

func (all *Originals) remove(o *Original) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	delete(all.byCommand, o.command)
	all.count.Add(-1)
}

// listOriginals lists the payments of the batches that have become slow.
func (s *Stream) listOriginals() {
	for n := s.sent.Tail; n > s.sent.Head && !s.sent.At(n-1).listed; n-- {
		b := s.sent.At(n - 1)
		if b.listed = s.router.now()-b.sentAt >= joinableAfter; !b.listed || b.finished {
			continue
		}
		for i, c := range b.message.Commands {
			if t := &b.handles[i]; t.Alone && !t.answered && c.Idempotent() != nil {
				t.original = s.router.Originals.add(c)
			}
		}
	}
}

// conclude ends an original. The reply is the zero value if there is none.
func (r *Router) conclude(o *Original, reply engine.Reply, delivered bool) {
	o.reply, o.succeeded = reply.Repeated()
	o.ended.Store(true)
	if o.answered() && !delivered {
		o.until = r.now() + keptFor
		r.kept.Push(o)
	} else {
		r.Originals.remove(o)
	}
}

func (o *Original) answered() bool { return o.ended.Load() && o.succeeded }

// Len is the number of payments that are listed.
func (all *Originals) Len() int { return int(all.count.Load()) }

// Ended reports that the original has been answered or given up.
func (o *Original) Ended() bool { return o.ended.Load() }

// Reply returns the answer to the retries of an original that has ended, if its own answer tells that.
func (o *Original) Reply() (_ engine.Reply, ok bool) { return o.reply, o.answered() }

func (r *Router) tickOriginals() {
	r.Stream.listOriginals()
	for ; r.kept.Len() > 0 && (*r.kept.First()).until <= r.now(); r.kept.Pop() {
		r.Originals.remove(*r.kept.First())
	}
	r.kept.Shrink()
}

package gateway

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
// It is safe because an id is decided once: after the original has been answered with
// a number, that number is the right answer to the same command from anybody. After
// any other answer, or none, the retry goes its own way.

const (
	// joinableAfter is a little under the shortest timeout that clients are expected to have.
	joinableAfter = 70 * time.Millisecond
	// keptFor is how long an answer that found no client waits for its retry.
	keptFor = time.Second
)

// originals lists the payments that have been on their way for a while, by
// command. A retry comes on another connection, so all shards share it.
type originals struct {
	count     atomic.Int32
	mutex     sync.Mutex
	byCommand map[string]*original
}

type original struct {
	command string
	reply   engine.Reply // valid once ended
	ended   atomic.Bool
	until   time.Duration // if it is kept
}

// add returns nil if the command is listed already.
func (all *originals) add(command []byte) *original {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.byCommand[string(command)] != nil {
		return nil
	}
	if all.byCommand == nil {
		all.byCommand = map[string]*original{}
	}
	o := &original{command: string(command)}
	all.byCommand[o.command] = o
	all.count.Add(1)
	return o
}

func (all *originals) find(command []byte) *original {
	if all.count.Load() == 0 {
		return nil
	}
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return all.byCommand[string(command)]
}

func (all *originals) remove(o *original) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	delete(all.byCommand, o.command)
	all.count.Add(-1)
}

// joining is one relay's part in this.
type joining struct {
	kept    queue[*original]
	retries queue[ticket] // that wait for an original
}

// listOriginals lists the payments of the batches that have become slow.
func (s *stream) listOriginals() {
	for n := s.sent.tail; n > s.sent.head && !s.sent.at(n-1).listed; n-- {
		b := s.sent.at(n - 1)
		if b.listed = s.relay.now-b.sentAt >= joinableAfter; !b.listed {
			continue
		}
		for i, c := range b.message.Commands {
			if t := &b.tickets[i]; t.alone && c.Idempotent() != nil {
				t.original = s.relay.originals.add(c.Idempotent())
			}
		}
	}
}

// conclude ends an original. The reply is the zero value if there is none.
func (r *relay) conclude(o *original, reply engine.Reply, delivered bool) {
	if reply.Kind == engine.KindInteger {
		o.reply = engine.Reply{Kind: reply.Kind, Int: reply.Int}
	}
	o.ended.Store(true)
	if o.answered() && !delivered {
		o.until = r.now + keptFor
		r.joining.kept.push(o)
	} else {
		r.originals.remove(o)
	}
}

func (o *original) answered() bool { return o.ended.Load() && o.reply.Kind == engine.KindInteger }

// join reports whether the next request has an original to answer it. Commands behind it
// wait meanwhile, and it joins only with nothing before it, which keeps the connection's order.
func (p *pipeline) join(r *request) bool {
	if command := r.command.Idempotent(); r.original == nil && command != nil && !r.admitted && p.alone() {
		if r.original = p.relay.originals.find(command); r.original != nil {
			p.relay.joining.retries.push(p.ticket(r))
		}
	}
	switch o := r.original; {
	case o == nil:
		return false
	case !o.ended.Load():
		return true
	case !o.answered():
		r.original = nil
		return false
	}
	p.relay.counts.Joined++
	r.done, r.reply = true, r.original.reply
	p.settle()
	p.relay.touch(p)
	return true
}

// alone reports that nothing of the connection comes before its next request, and little behind.
func (p *pipeline) alone() bool { return p.next == p.requests.head && p.streamed == 0 && !p.deep() }

// tickJoining looks after the retries whose originals have ended, in whichever shard.
func (r *relay) tickJoining() {
	j := &r.joining
	r.stream.listOriginals()
	for ; j.kept.len() > 0 && (*j.kept.first()).until <= r.now; j.kept.pop() {
		r.originals.remove(*j.kept.first())
	}
	for range j.retries.len() {
		t := *j.retries.first()
		j.retries.pop()
		if asked := t.request(); asked != nil && asked.original != nil && asked.original.ended.Load() {
			r.touch(t.pipeline)
		} else if asked != nil && asked.original != nil {
			j.retries.push(t)
		}
	}
	j.kept.shrink()
	j.retries.shrink()
}

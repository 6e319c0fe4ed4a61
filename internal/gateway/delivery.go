package gateway

import (
	"cmp"
	"io"
	"slices"
	"sync/atomic"

	"holdout/internal/gateway/outbox"
	"holdout/internal/gateway/session"
	"holdout/internal/net/socket"
)

// No goroutine waits to write for a connection. The replies that become ready while the mutex
// is held are written afterwards, by writeAll, and mostly without the mutex being taken again.

// lightChunkBytes of a connection's replies count as taken once they are handed to a writer.
const lightChunkBytes = 4 << 10

// fewWrites of light chunks take less time than waking the threads that would otherwise share them.
const fewWrites = 8

// The states of a sender.
const (
	idle    int32 = iota
	writing       // its chunk belongs to a writer
	awaited       // and the writer must tell the shard when it is done
)

// sender is a connection's one chunk that is on its way to the socket.
type sender struct {
	state   atomic.Int32
	output  io.Writer
	hurrier socket.Hurrier // beneath it, or nil
	chunk   outbox.Chunk
	owed    int // of the chunk, in the accounts of unsent replies
}

// sendReplies hands the next chunk to a writer, or else has the present one call back.
func (p *pipeline) sendReplies() {
	s, sh := &p.sender, p.shard
	if p.out.Bytes == 0 && !p.ended || s.state.CompareAndSwap(writing, awaited) || s.state.Load() == awaited {
		return
	}
	p.out.Reuse(s.chunk)
	if s.chunk = p.out.Take(); s.chunk.Size() == 0 {
		return
	}
	buffer := s.chunk.BufferBytes()
	p.out.Bytes += buffer
	sh.unsent += buffer
	if s.owed = s.chunk.Size() + buffer; s.owed <= lightChunkBytes {
		p.noteTaken()
	}
	if p.out.Bytes > 0 || p.ended {
		s.state.Store(awaited)
	} else {
		s.state.Store(writing)
	}
	sh.ready = append(sh.ready, p)
}

func (p *pipeline) noteTaken() {
	p.out.Bytes -= p.sender.owed
	p.shard.unsent -= p.sender.owed
	p.sender.owed = 0
}

// writeAll has the chunks of some connections written, and never waits for a client.
func writeAll(ready []*pipeline) {
	if len(ready) <= fewWrites {
		ready = slices.DeleteFunc(ready, (*pipeline).writeAtOnce)
	}
	socket.Each(ready, (*pipeline).write)
}

// writeAtOnce reports whether it has dealt with the chunk.
func (p *pipeline) writeAtOnce() bool {
	s := &p.sender
	if s.hurrier == nil || !s.chunk.IsRendered() || s.chunk.Size() > lightChunkBytes || !s.hurrier.Hurry() {
		return false
	}
	err := s.chunk.Send(s.output)
	if sent := s.hurrier.EndHurry(); err != nil || !sent || !s.state.CompareAndSwap(writing, idle) {
		go func() { p.endWrite(cmp.Or(err, s.hurrier.Flush())) }()
	}
	return true
}

// write sends the chunk, however long that takes.
func (p *pipeline) write() {
	s := &p.sender
	if err := s.chunk.Send(s.output); err != nil || !s.state.CompareAndSwap(writing, idle) {
		p.endWrite(err)
	}
}

// endWrite tells the shard that the chunk has been written, or cannot be.
func (p *pipeline) endWrite(err error) {
	s := &p.sender
	p.shard.lock()
	defer p.shard.unlock()
	p.noteTaken()
	p.out.Reuse(s.chunk)
	s.chunk = outbox.Chunk{}
	if s.state.Store(idle); err != nil {
		p.discardReplies()
		p.depart(session.Gone)
	}
	p.shard.touch(p)
}

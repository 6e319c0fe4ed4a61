package gateway

import (
	"io"
	"sync/atomic"

	"holdout/internal/gateway/session"
)

// No goroutine waits to write for a connection. The replies that become ready while the mutex
// is held are written afterwards, by socket.Each, and mostly without the mutex being taken again.

// lightChunkBytes of a connection's replies count as taken once they are handed to a writer.
const lightChunkBytes = 4 << 10

// The states of a sender.
const (
	idle    int32 = iota
	writing       // its chunk belongs to a writer
	awaited       // and the writer must tell the shard when it is done
)

// sender is a connection's one chunk that is on its way to the socket.
type sender struct {
	state  atomic.Int32
	output io.Writer
	chunk  chunk
	owed   int // of the chunk, in the accounts of unsent replies
}

// sendReplies hands the next chunk to a writer, or else has the present one call back.
func (p *pipeline) sendReplies() {
	s, sh := &p.sender, p.shard
	if p.out.bytes == 0 && !p.ended || s.state.CompareAndSwap(writing, awaited) || s.state.Load() == awaited {
		return
	}
	p.out.reuse(s.chunk)
	if s.chunk = p.out.take(); s.chunk.size() == 0 {
		return
	}
	buffer := s.chunk.bufferBytes()
	p.out.bytes += buffer
	sh.unsent += buffer
	if s.owed = s.chunk.size() + buffer; s.owed <= lightChunkBytes {
		p.noteTaken()
	}
	if p.out.bytes > 0 || p.ended {
		s.state.Store(awaited)
	} else {
		s.state.Store(writing)
	}
	sh.ready = append(sh.ready, p)
}

func (p *pipeline) noteTaken() {
	p.out.bytes -= p.sender.owed
	p.shard.unsent -= p.sender.owed
	p.sender.owed = 0
}

// write sends the chunk.
func (p *pipeline) write() {
	s := &p.sender
	err := s.chunk.writeTo(s.output)
	if err == nil && s.state.CompareAndSwap(writing, idle) {
		return
	}
	p.shard.lock()
	defer p.shard.unlock()
	p.noteTaken()
	p.out.reuse(s.chunk)
	s.chunk = chunk{}
	if s.state.Store(idle); err != nil {
		p.discardReplies()
		p.depart(session.Gone)
	}
	p.shard.touch(p)
}

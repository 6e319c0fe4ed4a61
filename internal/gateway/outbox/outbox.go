// Package outbox holds a connection's replies until its socket takes them. Small replies are joined into chunks,
// so that one write sends many. A large one is rendered only as it is written, so that it is not in memory twice.
package outbox

import (
	"bufio"
	"io"
	"slices"

	"holdout/internal/engine"
	"holdout/internal/gateway/fifo"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

// chunkBytes is about how much goes to a socket in one write: enough that the system call costs little beside the copy.
const chunkBytes = 64 << 10

// Chunk is some rendered replies, or one large one that is rendered as it is written.
// The zero value is none.
type Chunk struct {
	Text  []byte
	large *largeReply
	own   bool // the outbox has made Text, so nobody else has it
}

type largeReply struct {
	reply   engine.Reply
	version resp.Version
	size    int
}

// IsRendered is false for a large reply, which takes time to write even if the socket has room.
func (c Chunk) IsRendered() bool { return c.large == nil }

// Size is in memory for a large reply, and otherwise on the wire.
func (c Chunk) Size() int {
	if c.large != nil {
		return c.large.size
	}
	return len(c.Text)
}

// BufferBytes is what writing the chunk takes besides, for as long as its client lets it wait.
func (c Chunk) BufferBytes() int {
	if c.large == nil {
		return 0
	}
	return min(chunkBytes, c.large.size)
}

// Send returns once the socket has taken all of the chunk.
func (c Chunk) Send(socket io.Writer) error {
	if c.large == nil {
		_, err := socket.Write(c.Text)
		return err
	}
	w := bufio.NewWriterSize(socket, c.BufferBytes())
	c.large.version.WriteReply(w, c.large.reply)
	return w.Flush()
}

// Outbox is the queue of one connection. The zero value is empty.
type Outbox struct {
	full  fifo.Queue[Chunk]
	open  []byte // small replies are appended here
	spare []byte
	Bytes int // including the chunk that is being written, which the caller subtracts afterwards
}

// Open gives the chunk that small replies are appended to. The result goes to Grow.
func (o *Outbox) Open() []byte { return o.open }

// Grow takes back the open chunk with a reply appended, and returns the reply's size.
func (o *Outbox) Grow(text []byte) int {
	size := len(text) - len(o.open)
	o.Bytes += size
	if o.open = text; len(text) >= chunkBytes {
		o.close()
	} else if len(text) > chunkBytes/16 && cap(text)-len(text) < size { // append would grow it by only a quarter at a time
		o.open = slices.Grow(text, len(text))
	}
	return size
}

// AddReply renders a reply that takes so much memory, unless that is large. It returns the size that it counts for.
func (o *Outbox) AddReply(reply *engine.Reply, v resp.Version, memory int) int {
	if memory > upstream.LargeReplyBytes {
		return o.Add(Chunk{large: &largeReply{*reply, v, memory}})
	}
	return o.Grow(v.AppendReply(o.open, *reply))
}

// Add puts a large reply behind all the others, and returns its size.
func (o *Outbox) Add(c Chunk) int {
	o.close()
	o.full.Push(c)
	o.Bytes += c.Size()
	return c.Size()
}

func (o *Outbox) close() {
	if len(o.open) > 0 {
		o.full.Push(Chunk{Text: o.open, own: true})
		o.open = nil
	}
}

// Take returns the oldest chunk, if any. It still counts in Bytes.
func (o *Outbox) Take() (c Chunk) {
	if o.full.Len() > 0 {
		c = *o.full.First()
		o.full.Pop()
		o.full.Shrink()
	} else if len(o.open) > 0 {
		c, o.open, o.spare = Chunk{Text: o.open, own: true}, o.spare, nil
	}
	return c
}

// Reuse takes back the memory of a chunk that has been written. A text that was added may be the reply to several commands, as a preview is.
func (o *Outbox) Reuse(c Chunk) {
	if c.own && cap(c.Text) <= chunkBytes/4 {
		o.spare = c.Text[:0]
	}
}

// Discard drops all that is not being written, and returns its size.
func (o *Outbox) Discard() int {
	size := 0
	for c := o.Take(); c.Size() > 0; c = o.Take() {
		size += c.Size()
	}
	o.Bytes -= size
	return size
}

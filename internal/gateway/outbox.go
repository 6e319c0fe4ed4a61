package gateway

import (
	"bufio"
	"io"
	"slices"

	"holdout/internal/engine"
	"holdout/internal/gateway/fifo"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

const (
	// chunkBytes is about how much goes to a socket in one write.
	chunkBytes = 64 << 10
)

// chunk is some rendered replies, or one large one that is rendered as it is written.
// The zero value is none.
type chunk struct {
	text  []byte
	large *largeReply
	own   bool // the outbox has made text, so nobody else has it
}

type largeReply struct {
	reply   engine.Reply
	version resp.Version
	size    int
}

func (c chunk) size() int {
	if c.large != nil {
		return c.large.size
	}
	return len(c.text)
}

// bufferBytes is what writing the chunk takes besides, for as long as its client lets it wait.
func (c chunk) bufferBytes() int {
	if c.large == nil {
		return 0
	}
	return min(chunkBytes, c.large.size)
}

func (c chunk) writeTo(socket io.Writer) error {
	if c.large == nil {
		_, err := socket.Write(c.text)
		return err
	}
	w := bufio.NewWriterSize(socket, c.bufferBytes())
	c.large.version.WriteReply(w, c.large.reply)
	return w.Flush()
}

// outbox holds a connection's replies until its socket takes them.
type outbox struct {
	full  fifo.Queue[chunk]
	open  []byte // small replies are appended here
	spare []byte
	bytes int // including the chunk that is being written
}

// grow takes back the open chunk with a reply appended, and returns the reply's size.
func (o *outbox) grow(text []byte) int {
	size := len(text) - len(o.open)
	o.bytes += size
	if o.open = text; len(text) >= chunkBytes {
		o.close()
	} else if len(text) > chunkBytes/16 && cap(text)-len(text) < size { // append would grow it by only a quarter at a time
		o.open = slices.Grow(text, len(text))
	}
	return size
}

// addReply renders a reply that takes so much memory, unless that is large. It returns the size that it counts for.
func (o *outbox) addReply(reply *engine.Reply, v resp.Version, memory int) int {
	if memory > upstream.LargeReplyBytes {
		return o.add(chunk{large: &largeReply{*reply, v, memory}})
	}
	return o.grow(v.AppendReply(o.open, *reply))
}

// add puts a large reply behind all the others, and returns its size.
func (o *outbox) add(c chunk) int {
	o.close()
	o.full.Push(c)
	o.bytes += c.size()
	return c.size()
}

func (o *outbox) close() {
	if len(o.open) > 0 {
		o.full.Push(chunk{text: o.open, own: true})
		o.open = nil
	}
}

// take returns the oldest chunk, if any. It still counts in bytes.
func (o *outbox) take() (c chunk) {
	if o.full.Len() > 0 {
		c = *o.full.First()
		o.full.Pop()
		o.full.Shrink()
	} else if len(o.open) > 0 {
		c, o.open, o.spare = chunk{text: o.open, own: true}, o.spare, nil
	}
	return c
}

// reuse takes back the memory of a chunk that has been written. A text that was added may be the reply to several commands, as a preview is.
func (o *outbox) reuse(c chunk) {
	if c.own && cap(c.text) <= chunkBytes/4 {
		o.spare = c.text[:0]
	}
}

// discard drops all that is not being written, and returns its size.
func (o *outbox) discard() int {
	size := 0
	for c := o.take(); c.size() > 0; c = o.take() {
		size += c.size()
	}
	o.bytes -= size
	return size
}

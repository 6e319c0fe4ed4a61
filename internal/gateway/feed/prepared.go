package feed

import (
	"sync"
	"time"

	"holdout/internal/posting"
	"holdout/internal/resp"
)

// A reader sends its next command only when it has parsed the last reply, and a large reply takes about as long
// to render as to parse. So while a reader that is far behind parses one reply, the next is rendered for it.

const (
	// leastPrepared is the number of postings from which that is worth a goroutine.
	leastPrepared = 500
	// mostPrepared bounds the replies that wait for their command, each for at most recentLife.
	mostPrepared = 8
)

// replyKey is all that decides a reply which has its whole COUNT.
type replyKey struct {
	after, end posting.Cursor
	count      int
	verb       verb
	version    resp.Version
}

func replyKeyOf(c Command, after posting.Cursor, version resp.Version) replyKey {
	return replyKey{after, c.end, c.count, c.verb, version}
}

type preparedReplies struct {
	mutex sync.Mutex
	all   map[replyKey]*preparedReply
}

type preparedReply struct {
	done   chan struct{}
	reader *rangeReader // nil if the cache could not help
	expiry *time.Timer
}

// start has a reply rendered, unless there is no room for it.
func (p *preparedReplies) start(key replyKey, background *sync.WaitGroup, render func() *rangeReader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.all) >= mostPrepared || p.all[key] != nil {
		return
	}
	if p.all == nil {
		p.all = map[replyKey]*preparedReply{}
	}
	reply := &preparedReply{done: make(chan struct{}), expiry: time.AfterFunc(recentLife, func() { p.take(key) })}
	p.all[key] = reply
	background.Go(func() {
		defer close(reply.done)
		reply.reader = render()
	})
}

// take returns nil unless that reply has been started, and not taken since.
func (p *preparedReplies) take(key replyKey) *rangeReader {
	p.mutex.Lock()
	reply := p.all[key]
	delete(p.all, key)
	p.mutex.Unlock()
	if reply == nil {
		return nil
	}
	reply.expiry.Stop()
	<-reply.done
	return reply.reader
}

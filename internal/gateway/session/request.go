package session

import (
	"sync"
	"time"

	"holdout/internal/engine"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

// Request is one command of a client, as its session hands it to the pipeline.
type Request struct {
	// Call is what is asked of the cluster, unless there is a text.
	upstream.Call
	Text []byte // the finished reply to a command that needs no cluster

	// Answers is the number of the client's command that this is the reply to, from 1, or of the last if it stands for several.
	// It is zero for a page, which its session answers for, and for a message that the client did not ask for.
	Answers uint64

	Watch *Watch // of a WATCH, which must be answered once it has its place
	Guard *Guard // of an EXEC

	// render, if set, replaces the plain rendering of the command's reply.
	Render    func(out []byte, reply engine.Reply) []byte
	Version   resp.Version
	Split     bool          // each item of the reply is the reply to one of the commands that it stands for
	FromCache bool          // the text shows postings that the gateway has read earlier
	Resumed   bool          // its command has blocked, and Came is when that ended, which says nothing of the client
	Pauses    uint32        // that were over when it came: see package pause
	Bytes     int           // of its arguments
	discount  int           // the bytes of the text that are not charged as the gateway's own work
	Came      time.Duration // when it reached the socket, which may be long before it was read
}

// RequestBytes is what a request costs beyond its arguments.
const RequestBytes = 400

// Memory is what the request is counted as while it waits.
func (r *Request) Memory() int { return r.Commands()*RequestBytes + r.Bytes }

// A connection keeps a list for keptRequests. Longer ones are borrowed, or each that has had a burst would keep hundreds of KiB.
const keptRequests = 4

var longLists sync.Pool // of *[]Request

// AppendRequests is append for a list that goes to Emptied afterwards.
func AppendRequests(list []Request, more ...Request) []Request {
	return append(withRoom(list, len(more)), more...)
}

// withRoom moves a list to a borrowed one if so many more requests would make it long.
func withRoom(list []Request, more int) []Request {
	if cap(list) <= keptRequests && len(list)+more > keptRequests {
		if long, ok := longLists.Get().(*[]Request); ok {
			return append(*long, list...)
		}
	}
	return list
}

// Emptied returns what is to be kept of a list whose requests have been passed on.
func Emptied(list []Request) []Request {
	if clear(list); cap(list) <= keptRequests {
		return list[:0]
	}
	long := list[:0]
	longLists.Put(&long)
	return nil
}

package admin

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
)

// errNoTime says that a process had less than askTimeout to answer, so that its silence means nothing.
var errNoTime = errors.New("there was no time to ask it")

// An inquiry is the requests that several collections share.
type inquiry struct {
	ctx      context.Context
	requests sync.Map // of *request, by addressee
}

type addressee struct {
	process cluster.Process
	address string
}

type request struct {
	rushed bool // it has less than askTimeout
	ended  chan struct{}
	text   json.RawMessage
	err    error
}

type inquiryKey struct{}

// AskingOnce gives a context in which all collections share one request to each process.
// A distant asker that learns of a newer layout has no time to ask again those that its own had too.
func AskingOnce(ctx context.Context) context.Context {
	return context.WithValue(ctx, inquiryKey{}, &inquiry{ctx: ctx})
}

func statusText(ctx context.Context, client *adminrpc.Client, p cluster.Process) (text json.RawMessage, err error) {
	q, shared := ctx.Value(inquiryKey{}).(*inquiry)
	if !shared {
		err = AskPatiently(ctx, client, p, &text)
		return text, err
	}
	deadline, limited := q.ctx.Deadline()
	stored, sent := q.requests.LoadOrStore(addressee{p, client.Cluster.Endpoint(p).Admin}, &request{rushed: limited && time.Until(deadline) < askTimeout, ended: make(chan struct{})})
	r := stored.(*request)
	if !sent {
		go func() {
			r.err = AskPatiently(q.ctx, client, p, &r.text)
			close(r.ended)
		}()
	}
	select {
	case <-r.ended:
	case <-ctx.Done():
	}
	select { // an answer that is there counts, even if the time is up
	case <-r.ended:
		text, err = r.text, r.err
	default:
		err = ctx.Err()
	}
	if err != nil && r.rushed && !time.Now().Before(deadline) {
		return nil, errNoTime
	}
	return text, err
}

package ledgerclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/redis/go-redis/v9"
)

// mostBeginnings ends a job whose postings lapse faster than it can read them.
const mostBeginnings = 20

var (
	// ErrGivenUp says that the feed no longer has a posting that was read, as the gateway's FORKED does.
	ErrGivenUp = errors.New("a forced recovery or a restore has given up postings")
	// ErrLapsed says that a posting which is needed is no longer kept, as the gateway's TRIMMED does.
	ErrLapsed = errors.New("postings have lapsed")
)

// A Job is a long reading of the feed, which may have been interrupted.
//
// Invariant: its work so far counts only while the feed still continues its Span. The cluster's id
// does not tell that, since it survives a recovery and a restore. Work that the feed does not continue is done anew.
type Job struct {
	Span    *Span
	Resumed bool
	// Begin sets the Span and forgets all work, for a cause that is nil the first time. If it fails, it must leave the work alone.
	Begin func(cause error) error
	// Run goes on from the Span until the work is done.
	Run func() error
}

// Do takes a job to its end.
func (c *Client) Do(ctx context.Context, job Job) (err error) {
	if job.Resumed {
		err = c.confirm(ctx, *job.Span)
	} else if err := job.Begin(nil); err != nil {
		return err
	}
	for beginnings := 1; ; beginnings++ {
		if err == nil {
			err = job.Run()
		}
		if !c.overtaken(ctx, *job.Span, err) {
			return err
		} else if beginnings == mostBeginnings {
			return fmt.Errorf("the work began %d times, and each time its postings went before it could read them: %w", beginnings, err)
		}
		if err = job.Begin(err); err != nil {
			return err
		}
	}
}

// overtaken reports whether an error says that the feed has changed under a span, so that beginning again may help.
func (c *Client) overtaken(ctx context.Context, s Span, err error) bool {
	if redis.HasErrorPrefix(err, "FORKED the feed has a gap") {
		bounds, err := c.Bounds(ctx)
		return err == nil && bounds.GapEnd != s.GapEnd
	}
	return errors.Is(err, ErrGivenUp) || errors.Is(err, ErrLapsed) || redis.HasErrorPrefix(err, "FORKED") || redis.HasErrorPrefix(err, "TRIMMED")
}

// confirm checks that a span's last posting, and so all before it, is of the cluster's present history.
func (c *Client) confirm(ctx context.Context, s Span) error {
	if s.Last.Number == 0 {
		return fmt.Errorf("%w, or there were none, so nothing shows that the ledger is still the same", ErrLapsed)
	}
	if s.Last == s.GapEnd { // which XRANGE does not take
		bounds, err := c.Bounds(ctx)
		if err == nil && bounds.GapEnd != s.GapEnd {
			err = fmt.Errorf("%w: the gap at %v is no longer the last", ErrGivenUp, s.GapEnd)
		}
		return err
	}
	found, err := c.one(ctx, "XRANGE", s.Last.String(), "+")
	if err == nil && found != s.Last {
		err = fmt.Errorf("%w, or they have lapsed: the feed no longer has %v", ErrGivenUp, s.Last)
	}
	return err
}

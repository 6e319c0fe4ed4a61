package gateway

import (
	"holdout/internal/engine"
	"holdout/internal/gateway/admission"
)

// An EXEC that waited for the reply to its WATCH would cost all behind it a round trip. So it follows that WATCH through
// the stream, and refers to it: see engine.WatchAhead. On the read path nobody could follow the reference.

// refersToWatch brings the next request up to date with the replies to its WATCHes, and answers it if one of them has failed.
func (p *pipeline) refersToWatch(r *request) bool {
	if r.Guard.Failed() {
		p.refuse(r, r.abortedExec())
		return false
	}
	return r.Guard.Update(&r.Command)
}

func (r *request) abortedExec() []byte {
	return r.Version.AppendReply(nil, engine.Reply{Kind: engine.KindNilArray})
}

// streamWatches takes the WATCHes of the next request into the stream, and reports whether to go on. A connection that
// only reads must not come to depend on the log. So unless it has written lately, the EXEC waits for them until it is late.
func (p *pipeline) streamWatches(r *request) bool {
	late := p.shard.now-r.Came >= admission.LongWait && p.shard.router.Stream.Serving()
	if !late && !p.writesLately() || !r.Write && !r.FitsLog() || p.decided < p.heavyUntil {
		return false
	}
	if p.streamUntil = p.next + 1; p.reading > 0 {
		p.rewind()
	}
	return true
}

// answerWatch is for a WATCH that has just taken its place, and so will not be taken back.
func (r *request) answerWatch() {
	if r.Text != nil {
		r.Watch.Answer(new(engine.Reply))
	} else {
		r.Watch.Answer(&r.reply)
	}
}

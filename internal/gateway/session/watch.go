package session

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"holdout/internal/engine"
	"holdout/internal/engine/rights"
	"holdout/internal/format"
	"holdout/internal/resp"
)

// Watch is one WATCH command. Its session makes it, and the pipeline answers it.
type Watch struct {
	names  [][]byte // that were not watched already
	places []int    // of those among the command's names
	scope  rights.Scope
	token  int64 // by which an EXEC can refer to it; zero before format.Sixth

	seen atomic.Pointer[[]engine.Watch] // nil until it is answered, and empty if that was with an error
}

// watch reads the log's time at the WATCH's own place in the pipeline. EXEC
// then fails if a key was changed at any later time, whatever its value. It
// also fails if the account of that name was changed.
func (s *session) watch(args [][]byte) {
	t := &s.transaction
	if t.open {
		s.reply(engine.Error("ERR WATCH inside MULTI is not allowed"))
		return
	}
	command, err := engine.Parse(args)
	if err == nil && len(t.watched)+len(args)-1 > engine.MaxWeight {
		err = engine.ErrTooHeavy
	}
	if err == nil && !s.charge(t.memory()+2*command.Size()+itemBytes*len(args)) {
		err = errors.New(errAssembly)
	}
	if err != nil {
		t.unsure = true
		s.reject(err.Error())
		return
	}
	w := t.addWatch(args[1:], s.scope())
	if reply, constant := command.Constant(); constant {
		w.Answer(&reply)
		s.reply(reply)
		return
	}
	if command = command.WatchingAccounts(); s.service.Config.Layout.Current().Format >= format.Sixth {
		w.token = 1<<61 + rand.Int64N(1<<61)
		command = command.WithToken(w.token)
	}
	r := Request{Watch: w}
	s.fillRequest(&r, &command, false, renderWatch)
	s.connection.answer(&r)
	t.lastWatch = s.connection.count - 1
}

func renderWatch(out []byte, reply engine.Reply) []byte {
	if reply.Kind == engine.KindError {
		return resp.AppendError(out, string(reply.Text))
	}
	return append(out, textOK...)
}

// addWatch leaves out keys that are watched already, since an earlier time.
func (t *transaction) addWatch(keys [][]byte, scope rights.Scope) *Watch {
	if t.watched == nil {
		t.watched = map[string]struct{}{}
	}
	w := &Watch{scope: scope}
	for place, key := range keys {
		if _, ok := t.watched[string(key)]; !ok {
			t.watched[string(key)] = struct{}{}
			t.watchSize += 2 * len(key)
			w.names, w.places = append(w.names, bytes.Clone(key)), append(w.places, place)
		}
	}
	if len(w.names) > 0 {
		t.watches = append(t.watches, w)
	}
	return w
}

// Answer takes the reply that the client gets. It is the zero Reply if the gateway has refused the WATCH.
func (w *Watch) Answer(reply *engine.Reply) {
	seen := make([]engine.Watch, len(w.names))
	for i, name := range w.names {
		watch, ok := engine.WatchOf(*reply, w.places[i], name)
		if !ok {
			seen = nil
			break
		}
		seen[i] = w.inScope(watch)
	}
	w.seen.Store(&seen)
}

// inScope does not watch an account that the user may not read, since EXEC would tell when it
// changes. The WATCH is not refused, because the key of that name is open to the user.
func (w *Watch) inScope(watch engine.Watch) engine.Watch {
	if !w.scope.MayRead(watch.Key) {
		watch.Account = 0
	}
	return watch
}

// Watches are those of one transaction.
type Watches []*Watch

// Unanswered counts those whose replies have yet to come.
func (ws Watches) Unanswered() (count int) {
	for _, w := range ws {
		if w.seen.Load() == nil {
			count++
		}
	}
	return count
}

// Seen is what an EXEC must carry. It refers to so many WATCHes that are still ahead of it. It reports false if one has failed.
func (ws Watches) Seen() (watches []engine.Watch, ahead int, ok bool) {
	for _, w := range ws {
		switch seen := w.seen.Load(); {
		case seen == nil && w.token != 0:
			ahead++
			for i, name := range w.names {
				watches = append(watches, w.inScope(engine.WatchAhead(w.token, w.places[i], name)))
			}
		case seen == nil || len(*seen) == 0:
			return nil, 0, false
		default:
			watches = append(watches, *seen...)
		}
	}
	return watches, ahead, true
}

// mayPrecedeReplies reports whether the EXEC may go to the pipeline before its WATCHes are answered.
// The pipeline may have to pack it again under its shard's mutex, so it must not be huge.
func (t *transaction) mayPrecedeReplies() bool {
	return !t.hasRehearsed() && t.memory() <= engine.MaxValueBytes && !slices.ContainsFunc(t.watches, func(w *Watch) bool { return w.token == 0 })
}

// Guard is the WATCHes of an EXEC that was read before all their replies had come.
type Guard struct {
	all   Watches
	ahead int // so many of them are references in its command
}

// Failed reports whether one of them has been answered with an error.
func (g *Guard) Failed() bool {
	return slices.ContainsFunc(g.all, func(w *Watch) bool { seen := w.seen.Load(); return seen != nil && len(*seen) == 0 })
}

// Update puts the replies that have come into the command of an EXEC that is not on
// its way, and reports whether that still refers to a WATCH. None may have failed.
func (g *Guard) Update(command *engine.Command) (refers bool) {
	if g.all.Unanswered() != g.ahead {
		watches, ahead, _ := g.all.Seen()
		*command, g.ahead = engine.Rewatched(*command, watches), ahead
	}
	return g.ahead > 0
}

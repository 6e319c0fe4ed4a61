package session

import (
	"slices"
	"strings"

	"holdout/internal/engine"
	"holdout/internal/resp"
)

// Some clients refuse a server that will not tell them when to drop a value from their cache. No such
// message could arrive before the write was acknowledged to another client, so a cache would break
// linearizability. We accept the request, and invalidate each read twice, as Redis may at any time.
//
// Invariant: no reply can be used from a cache. The first message comes before the reply, so the client
// takes the reply for outdated and does not store it. One behind the reply would not do, since a client need
// not read it before it uses the value. The second is for clients that act on a message only once they have the reply.
// The first invalidates everything, because go-redis can be set to put off a message that names keys.

// tracking is what a connection has asked for with CLIENT TRACKING and CLIENT CACHING.
type tracking struct {
	on, optIn bool
	optedIn   bool // for its next command or transaction
}

// applies reports whether the client may cache the reply to the present command.
func (t tracking) applies() bool { return t.on && (t.optedIn || !t.optIn) }

// sharingLibraries, as CLIENT SETINFO names them, answer a cached read with the reply to an equal one that is under way.
// That reply can be older than a write which was acknowledged before the second read began, and no message prevents it.
var sharingLibraries = []string{"node-redis", "rueidis", "valkey"}

const errSharedReads = "ERR this library's client-side cache can give stale values, so turn it off: " +
	"set DisableCache in rueidis and valkey-go, or leave out clientSideCache in node-redis"

func (s *session) sharesReads() bool {
	name, _, _ := strings.Cut(s.library, "(") // a framework adds its own name in brackets
	return slices.Contains(sharingLibraries, name)
}

func (s *session) setTracking(args [][]byte) engine.Reply {
	t := tracking{on: lower(args[0]) == "on"}
	if !t.on && lower(args[0]) != "off" {
		return replySyntax
	}
	for _, arg := range args[1:] {
		option := lower(arg)
		if !slices.Contains([]string{"optin", "optout", "noloop"}, option) {
			return engine.Error("ERR CLIENT TRACKING takes only OPTIN, OPTOUT and NOLOOP here")
		}
		t.optIn = t.optIn || option == "optin"
	}
	switch {
	case t.on && s.version != resp.Version3:
		return engine.Error("ERR CLIENT TRACKING needs HELLO 3 first")
	case t.on && s.sharesReads():
		return engine.Error(errSharedReads)
	}
	s.tracking = t
	return engine.OK
}

// refuseSharedRead refuses a read that such a library may cache. rueidis turns tracking on by default, and
// before it gives its name. Refusing only these reads keeps the programs working that never use its cache.
func (s *session) refuseSharedRead() bool {
	refused := s.tracking.applies() && s.sharesReads()
	if refused {
		s.reject(errSharedReads)
	}
	return refused
}

// invalidating surrounds the reply that answer gives with the messages for some names. A read without names invalidates everything.
// Nobody caches the reply to a write, but lock helpers wait for the message behind it.
func (s *session) invalidating(names [][]byte, read bool, answer func()) {
	which := engine.Nil()
	if len(names) > 0 {
		which = engine.Array()
		for _, name := range names {
			which.Items = append(which.Items, engine.Bulk(name))
		}
	}
	if read {
		s.push(s.version.AppendPush(nil, bulk("invalidate"), engine.Nil()))
	}
	if answer(); read || len(names) > 0 {
		s.push(s.version.AppendPush(nil, bulk("invalidate"), which))
	}
}

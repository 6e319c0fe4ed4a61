package session

import (
	"slices"

	"holdout/internal/engine"
	"holdout/internal/resp"
)

// Some clients refuse a server that will not tell them when to drop a value from their cache. No such
// message could arrive before the write was acknowledged to another client, so a cache would break
// linearizability. We accept the request, and follow each reply at once with the message for its keys.
// Redis may do the same at any time. Such a client works unchanged, and keeps nothing.

// tracking is what a connection has asked for with CLIENT TRACKING and CLIENT CACHING.
type tracking struct {
	on, optIn bool
	optedIn   bool // for its next command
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
	if t.on && s.version != resp.Version3 {
		return engine.Error("ERR CLIENT TRACKING needs HELLO 3 first")
	}
	s.tracking = t
	return engine.OK
}

// invalidate follows a command that has been forwarded.
func (s *session) invalidate(command engine.Command) {
	if t := &s.tracking; (t.optedIn || !t.optIn) && s.version == resp.Version3 {
		t.optedIn = false
		var keys []engine.Reply
		for _, key := range command.Keys() {
			keys = append(keys, engine.Bulk(key))
		}
		if keys != nil {
			s.follow(s.version.AppendPush(nil, bulk("invalidate"), engine.Array(keys...)))
		}
	}
}

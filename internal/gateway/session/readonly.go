package session

import (
	"slices"

	"holdout/internal/engine"
	"holdout/internal/engine/command"
)

// readOnly answers READONLY, after which the connection's reads may be local. It may still write.
func (s *session) readOnly([][]byte) engine.Reply {
	s.localReads = true
	return engine.OK
}

func (s *session) readWrite([][]byte) engine.Reply {
	s.localReads = false
	return engine.OK
}

// mayBeLocal lists the engine's commands that READONLY lets a site answer from a position that is slightly old.
// It leaves out LOOKUP, where an old "no such id" invites a second payment.
// It goes by name, since commands that must be linearizable share these opcodes, as TOUCH does that of EXISTS.
var mayBeLocal = []string{"balance", "get", "mget", "account", "exists", "strlen", "type", "ttl", "pttl"}

// readsLocally reports whether the command of that name is to be a local read.
func (s *session) readsLocally(name []byte) bool {
	return s.mayReadLocally() && slices.ContainsFunc(mayBeLocal, func(listed string) bool { return command.IsWord(name, listed) })
}

// mayReadLocally is false after a WATCH, even a refused one. EXEC checks only for changes since
// the WATCH, so it would not notice that the client had gone by an older value.
func (s *session) mayReadLocally() bool {
	return s.localReads && len(s.transaction.watched) == 0 && !s.transaction.unsure
}

// countAsLocalReader keeps the session's part in Service.LocalReaders.
func (s *session) countAsLocalReader(counted bool) {
	switch {
	case counted && !s.localReader:
		s.service.LocalReaders.Add(1)
	case !counted && s.localReader:
		s.service.LocalReaders.Add(-1)
	}
	s.localReader = counted
}

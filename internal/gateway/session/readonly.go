package session

import (
	"holdout/internal/engine"
	"holdout/internal/format"
)

// readOnly answers READONLY, after which the connection's reads may be local. It may still write.
// Gateways of release 1.1.0 refuse the command, so all gateways do until the upgrade is finished.
func (s *session) readOnly([][]byte) engine.Reply {
	if s.service.Config.Layout.Current().Format < format.Third {
		return s.service.lacksLedger()
	}
	s.localReads = true
	return engine.OK
}

func (s *session) readWrite([][]byte) engine.Reply {
	s.localReads = false
	return engine.OK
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

package session

import "holdout/internal/format"

// pastAccount is ACCOUNT with AT. It is not among localCommands, since a plain ACCOUNT is the engine's.
var pastAccount = localCommand{name: "account", arity: 4, act: (*session).readPastAccount, readsPages: true}

func (s *session) readPastAccount(args [][]byte) { s.readPagesOfFifth("ACCOUNT with AT", args) }

func (s *session) readHolds(args [][]byte) { s.readPagesOfFifth("HOLDS", args) }

// readPagesOfFifth is readPostings for a command that needs format.Fifth.
func (s *session) readPagesOfFifth(name string, args [][]byte) {
	if s.service.Config.Layout.Current().Format < format.Fifth {
		s.reply(s.service.lacksFifth(name))
		return
	}
	s.readPostings(args)
}

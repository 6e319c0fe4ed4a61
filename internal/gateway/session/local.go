package session

import (
	"bytes"
	"fmt"
	"strconv"

	"holdout/internal/engine"
	"holdout/internal/resp"
)

// redisVersion is the version whose replies are followed. Clients choose features by it.
const redisVersion = "7.0.0"

// localCommand is a command that a session handles itself.
type localCommand struct {
	name  string
	arity int // with the name; -n for at least n
	// It has one of these. In a MULTI, what reply returns is queued: see rehearse.
	reply func(s *session, args [][]byte) engine.Reply
	act   func(s *session, args [][]byte)
}

var localCommands []localCommand

// COMMAND lists the table that it is in, which an initializer may not express.
func init() {
	localCommands = []localCommand{
		{name: "multi", arity: 1, act: (*session).multi},
		{name: "exec", arity: -1, act: (*session).exec},
		{name: "discard", arity: 1, act: (*session).discard},
		{name: "watch", arity: -2, act: (*session).watch},
		{name: "unwatch", arity: 1, reply: (*session).unwatch},
		{name: "scan", arity: -2, act: (*session).scan},
		{name: "accounts", arity: -2, act: (*session).accounts},
		{name: "statement", arity: -2, act: (*session).readPostings},
		{name: "xread", arity: -4, act: (*session).readPostings},
		{name: "xrange", arity: -4, act: (*session).readPostings},
		{name: "xrevrange", arity: -4, act: (*session).readPostings},
		{name: "xlen", arity: 2, act: (*session).readPostings},
		{name: "xinfo", arity: -2, act: (*session).readPostings},
		{name: "eval", arity: -3, act: (*session).eval},
		{name: "evalsha", arity: -3, act: (*session).eval},
		{name: "eval_ro", arity: -3, act: (*session).eval},
		{name: "evalsha_ro", arity: -3, act: (*session).eval},
		{name: "script", arity: -2, reply: (*session).script},
		{name: "ping", arity: -1, reply: (*session).ping},
		{name: "echo", arity: 2, reply: (*session).echo},
		{name: "hello", arity: -1, act: (*session).hello},
		{name: "auth", arity: -2, reply: (*session).auth},
		{name: "select", arity: 2, reply: (*session).selectDatabase},
		{name: "client", arity: -2, reply: (*session).client},
		{name: "command", arity: -1, reply: (*session).command},
		{name: "info", arity: -1, reply: (*session).info},
		{name: "dbsize", arity: 1, act: (*session).dbsize},
		{name: "cluster", arity: -2, reply: (*session).cluster},
		{name: "readonly", arity: 1, reply: (*session).readOnly},
		{name: "readwrite", arity: 1, reply: (*session).readWrite},
		{name: "config", arity: -2, reply: (*session).config},
		{name: "sentinel", arity: -2, reply: (*session).sentinel},
		{name: "role", arity: 1, reply: (*session).role},
		{name: "subscribe", arity: -2, act: (*session).subscribe},
		{name: "psubscribe", arity: -2, act: (*session).subscribe},
		{name: "unsubscribe", arity: -1, act: (*session).subscribe},
		{name: "punsubscribe", arity: -1, act: (*session).subscribe},
		{name: "quit", arity: -1, act: (*session).leave},
	}
	for _, c := range localCommands {
		localLengths[c.name[0]%32] |= 1 << len(c.name)
	}
}

// localLengths has, for each first letter, a bit for the length of each name in localCommands.
// It tells of most other commands at once that they are not among those.
var localLengths [32]uint64

func findLocal(name []byte) (*localCommand, bool) {
	if len(name) == 0 || localLengths[name[0]%32]>>len(name)&1 == 0 {
		return nil, false
	}
	for i := range localCommands {
		if c := &localCommands[i]; len(name) == len(c.name) && bytes.EqualFold(name, []byte(c.name)) {
			return c, true
		}
	}
	return nil, false
}

var (
	replyPong      = engine.Status("PONG")
	replySyntax    = engine.Error("ERR syntax error")
	replyWrongUser = engine.Error("WRONGPASS invalid username-password pair or user is disabled.")
)

func wrongArity(name string) engine.Reply { return engine.Error(engine.WrongArity(name).Error()) }

func (s *session) ping(args [][]byte) engine.Reply {
	switch len(args) {
	case 1:
		return replyPong
	case 2:
		return engine.Bulk(args[1])
	}
	return wrongArity("ping")
}

func (s *session) echo(args [][]byte) engine.Reply { return engine.Bulk(args[1]) }

// cluster answers CLUSTER in the words by which clients know a single Redis.
func (s *session) cluster([][]byte) engine.Reply {
	return engine.Error("ERR This instance has cluster support disabled")
}

func (s *session) leave([][]byte) {
	s.quit = true
	s.answer(textOK)
}

func (s *session) selectDatabase(args [][]byte) engine.Reply { return engine.SelectDatabase(args[1]) }

func (s *session) hello(args [][]byte) {
	if s.refuseInMulti() {
		return
	}
	if len(args) > 1 {
		if outcome := s.negotiate(args[1], args[2:]); outcome.Kind == engine.KindError {
			s.reply(outcome)
			return
		}
	}
	if s.unauthenticated() {
		s.reject(errHelloNoLogin)
		return
	}
	s.reply(engine.Map(
		bulk("server"), bulk("holdout"),
		bulk("version"), bulk(redisVersion),
		bulk("proto"), engine.Integer(int64(s.version)),
		bulk("id"), engine.Integer(s.id),
		bulk("mode"), bulk("standalone"),
		bulk("role"), bulk("master"),
		bulk("modules"), engine.Array(),
	))
}

func (s *session) negotiate(version []byte, options [][]byte) engine.Reply {
	number, err := strconv.ParseInt(string(version), 10, 64)
	if err != nil {
		return engine.Error("ERR Protocol version is not an integer or out of range")
	}
	if number != int64(resp.Version2) && number != int64(resp.Version3) {
		return engine.Error("NOPROTO unsupported protocol version")
	}
	for len(options) > 0 {
		var outcome engine.Reply
		switch option := lower(options[0]); {
		case option == "auth" && len(options) >= 3:
			outcome, options = s.auth(options[:3]), options[3:]
		case option == "setname" && len(options) >= 2:
			outcome, options = setLabel(&s.name, "Client names", options[1]), options[2:]
		default:
			outcome = engine.Error(fmt.Sprintf("ERR Syntax error in HELLO option '%.128s'", options[0]))
		}
		if outcome.Kind == engine.KindError {
			return outcome
		}
	}
	if !s.unauthenticated() {
		s.version = resp.Version(number)
	}
	return engine.OK
}

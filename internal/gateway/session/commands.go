package session

import (
	"bytes"
	"errors"
	"fmt"

	"holdout/internal/engine"
)

// localCommand is a command that a session handles itself. The others have their rows in engine.Specs.
type localCommand struct {
	name  string
	arity int // with the name; -n for at least n
	// It has one of these. In a MULTI, what reply returns is queued: see rehearse.
	reply func(s *session, args [][]byte) engine.Reply
	act   func(s *session, args [][]byte)

	subcommands *subcommands
	notInMulti  bool
	readsPages  bool // of the cluster's data, which no MULTI can
}

// subcommands is what may follow a command's name.
type subcommands struct {
	arities map[string]int
	writing string // the one that a user who may only read is refused
	hint    string // for one that is unknown
}

var (
	ofClient = &subcommands{
		arities: map[string]int{"id": 2, "getname": 2, "info": 2, "list": 2, "setname": 3, "setinfo": 4, "tracking": -3, "caching": 3, "report": 3},
		hint:    "Try CLIENT ID, GETNAME, SETNAME, SETINFO, INFO, LIST or TRACKING.",
	}
	ofCluster = &subcommands{
		arities: map[string]int{"info": 2, "slots": 2, "shards": 2, "nodes": 2, "myid": 2, "keyslot": 3},
		hint:    errNoCluster,
	}
	ofCommand = &subcommands{
		arities: map[string]int{"count": 2, "list": -2, "info": -2, "docs": -2},
		hint:    "Try COMMAND COUNT, LIST, INFO or DOCS.",
	}
	ofConfig = &subcommands{
		arities: map[string]int{"get": -3},
		hint:    "Only CONFIG GET is supported: settings are in the cluster file.",
	}
	ofScript = &subcommands{
		arities: map[string]int{"load": 3, "exists": -3, "flush": -2, "kill": 2},
		writing: "flush",
		hint:    "Try SCRIPT LOAD, EXISTS or FLUSH.",
	}
	ofSentinel = &subcommands{
		arities: map[string]int{"masters": 2, "master": 3, "get-master-addr-by-name": 3, "sentinels": 3, "replicas": 3, "slaves": 3, "myid": 2},
		hint:    "Try SENTINEL GET-MASTER-ADDR-BY-NAME, MASTER, MASTERS, SENTINELS, REPLICAS or MYID.",
	}
)

// check finds the mistakes that Redis finds before it queues a command, and which so doom a MULTI.
func (c *localCommand) check(args [][]byte, onlyReads bool) error {
	if !engine.FitsArity(len(args), c.arity) {
		return engine.WrongArity(c.name)
	}
	if c.subcommands == nil || len(args) == 1 {
		return nil
	}
	verb := lower(args[1])
	switch arity, known := c.subcommands.arities[verb]; {
	case !known:
		return fmt.Errorf("ERR unknown subcommand '%.128s'. %s", args[1], c.subcommands.hint)
	case !engine.FitsArity(len(args), arity):
		return engine.WrongArity(c.name + "|" + verb)
	case onlyReads && verb == c.subcommands.writing:
		return errors.New(errReadOnly)
	}
	return nil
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
		{name: "scan", arity: -2, act: (*session).scan, readsPages: true},
		{name: "accounts", arity: -2, act: (*session).accounts, readsPages: true},
		{name: "holds", arity: -2, act: (*session).readPostings, readsPages: true},
		{name: "find", arity: -2, act: (*session).readPostings, readsPages: true},
		{name: "statement", arity: -2, act: (*session).readPostings, readsPages: true},
		{name: "xread", arity: -4, act: (*session).readPostings, readsPages: true},
		{name: "xrange", arity: -4, act: (*session).readPostings, readsPages: true},
		{name: "xrevrange", arity: -4, act: (*session).readPostings, readsPages: true},
		{name: "xlen", arity: 2, act: (*session).readPostings, readsPages: true},
		{name: "xinfo", arity: -2, act: (*session).readPostings, readsPages: true},
		{name: "eval", arity: -3, act: (*session).eval},
		{name: "evalsha", arity: -3, act: (*session).eval},
		{name: "eval_ro", arity: -3, act: (*session).eval},
		{name: "evalsha_ro", arity: -3, act: (*session).eval},
		{name: "script", arity: -2, reply: (*session).script, subcommands: ofScript},
		{name: "ping", arity: -1, reply: (*session).ping},
		{name: "echo", arity: 2, reply: (*session).echo},
		{name: "hello", arity: -1, act: (*session).hello, notInMulti: true},
		{name: "auth", arity: -2, reply: (*session).auth},
		{name: "select", arity: 2, reply: (*session).selectDatabase},
		{name: "client", arity: -2, reply: (*session).client, subcommands: ofClient},
		{name: "command", arity: -1, reply: (*session).command, subcommands: ofCommand},
		{name: "info", arity: -1, reply: (*session).info},
		{name: "dbsize", arity: 1, act: (*session).dbsize, readsPages: true},
		{name: "cluster", arity: -2, reply: (*session).cluster, subcommands: ofCluster},
		{name: "readonly", arity: 1, reply: (*session).readOnly},
		{name: "readwrite", arity: 1, reply: (*session).readWrite},
		{name: "config", arity: -2, reply: (*session).config, subcommands: ofConfig},
		{name: "sentinel", arity: -2, reply: (*session).sentinel, subcommands: ofSentinel},
		{name: "role", arity: 1, reply: (*session).role},
		{name: "subscribe", arity: -2, act: (*session).subscribe, notInMulti: true},
		{name: "psubscribe", arity: -2, act: (*session).subscribe, notInMulti: true},
		{name: "unsubscribe", arity: -1, act: (*session).subscribe, notInMulti: true},
		{name: "punsubscribe", arity: -1, act: (*session).subscribe, notInMulti: true},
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

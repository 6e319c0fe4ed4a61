package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/engine/command"
	"holdout/internal/wire"
)

// role is what the rules for all commands must do with one.
type role int

const (
	writesData role = iota
	readsData
	readsPostings
	scansNames
	needsNoData
)

// everyCommand has an example of each command, which succeeds however often it is given. In it, # stands for a number that is new each time.
var everyCommand = map[role][]string{
	writesData: {
		"TRANSFER t# a b 1", "POST p# LEGS a b 1", "HOLD h# a b 1", "CAPTURE captured", "RELEASE released", "ADJUST j# kept 2", "OPEN o# 0", "ALTER l# b FLOOR 0",
		"SET k v", "MSET k v", "SETNX k v", "MSETNX k v", "SETEX k 9999 v", "PSETEX k 9999999 v", "GETSET k v", "GETEX k PERSIST", "GETDEL gone", "APPEND k v",
		"SETRANGE k 0 v", "INCR n", "DECR n", "INCRBY n 1", "DECRBY n 1", "INCRBYFLOAT f 1", "DEL gone", "UNLINK gone", "RENAME k k", "RENAMENX k k", "COPY k l",
		"EXPIRE k 9999", "PEXPIRE k 9999999", "EXPIREAT k 9999999999", "PEXPIREAT k 9999999999999", "PERSIST k", "EVAL return(1) 1 k", "EVALSHA sha 1 k",
	},
	readsData: {
		"BALANCE a", "ACCOUNT a", "LOOKUP kept", "GET k", "MGET k", "STRLEN k", "GETRANGE k 0 1", "SUBSTR k 0 1", "EXISTS k", "TOUCH k", "TYPE k",
		"TTL k", "PTTL k", "EXPIRETIME k", "PEXPIRETIME k", "TIME", "EVAL_RO return(1) 1 k", "EVALSHA_RO sha 1 k",
	},
	readsPostings: {"STATEMENT a", "FIND r", "ACCOUNT a AT 1000000000000", "XREAD STREAMS postings 0", "XRANGE postings - +", "XREVRANGE postings + -", "XLEN postings", "XINFO STREAM postings"},
	scansNames:    {"SCAN 0", "DBSIZE", "ACCOUNTS 0", "HOLDS b"},
	needsNoData: {
		"PING", "ECHO e", "SELECT 0", "AUTH default x", "CLIENT ID", "COMMAND COUNT", "INFO server", "CONFIG GET save", "SCRIPT EXISTS sha",
		"SENTINEL MYID", "ROLE", "READONLY", "READWRITE", "UNWATCH",
	},
}

// testedApart change how their connection speaks, or always fail.
var testedApart = []string{"multi", "exec", "discard", "watch", "resend", "import", "hello", "quit", "cluster", "subscribe", "psubscribe", "unsubscribe", "punsubscribe"}

// eachCommand prepares a world for the examples, lets a test change it, and visits each example with a new connection.
func eachCommand(t *testing.T, prepare func(*world), visit func(w *world, c *client, command string, does role)) {
	w := newLedgerWorld(t)
	w.do(func() { w.longPages = true })
	first := w.connect()
	first.send("HOLD captured a b 1", "HOLD released a b 1", "HOLD kept a b 1", "SET k v").expect("999", "998", "997", "OK")
	sha := first.send("SCRIPT LOAD return(1)").read()
	prepare(w)
	for does := writesData; does <= needsNoData; does++ {
		for i, example := range everyCommand[does] {
			t.Run(strings.Fields(example)[0], func(t *testing.T) {
				c := w.connect()
				c.t = t
				visit(w, c, strings.NewReplacer("#", fmt.Sprint(i), " sha", " "+sha).Replace(example), does)
			})
		}
	}
}

func (c *client) expectSuccess() {
	c.t.Helper()
	if got := c.read(); len(got) > 1 && got[0] == '-' && got[1] >= 'A' {
		c.t.Fatalf("the reply is %s", got)
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	covered := slices.Clone(testedApart)
	for _, examples := range everyCommand {
		for _, example := range examples {
			covered = append(covered, strings.ToLower(strings.Fields(example)[0]))
		}
	}
	for name := range strings.FieldsSeq(strings.Trim(newWorld(t).connect().send("COMMAND LIST").read(), "[]")) {
		if !slices.Contains(covered, name) {
			t.Errorf("everyCommand lacks %s", name)
		}
	}
}

func TestNoCommandGivesDataToACache(t *testing.T) {
	eachCommand(t, func(*world) {}, func(_ *world, c *client, command string, does role) {
		c.send("HELLO 3", "CLIENT TRACKING ON OPTIN", "CLIENT CACHING YES", command, "PING").expect("{server...", "OK", noCache)
		if does == needsNoData {
			c.expectSuccess()
		} else {
			c.expect(noCache)
		}
		c.expect("PONG")
	})
}

func TestEveryCommandInAMULTI(t *testing.T) {
	eachCommand(t, func(*world) {}, func(_ *world, c *client, command string, does role) {
		c.send("MULTI", "SET ran 1", command, "EXEC", "DEL ran").expect("OK", "QUEUED")
		if does == readsPostings || does == scansNames {
			c.expect("-ERR Command not allowed...", "-EXECABORT...", "0")
		} else {
			c.expect("QUEUED", "[OK ...", "1")
		}
	})
}

// No answer comes until the payment behind the command has reached the leader, so the command costs that payment no round trip.
func TestEveryCommandBetweenPayments(t *testing.T) {
	payments := 0
	eachCommand(t, func(*world) {}, func(w *world, c *client, command string, does role) {
		payments++
		last := fmt.Sprint("after", payments)
		w.direct(holdAnswers)
		c.send(fmt.Sprint("TRANSFER before", payments, " a b 1"), command, "TRANSFER "+last+" a b 1")
		if does != scansNames { // see TestNoReplyIsOlderThanAScanBeforeIt
			w.awaitSent(last)
		}
		w.release()
		for range 3 {
			c.expectSuccess()
		}
	})
}

func TestEveryCommandThroughAGatewayThatReachesOnlyTheLeader(t *testing.T) {
	var waiting []*client
	eachCommand(t, func(w *world) { w.direct(every[*wire.Attested](drop)) }, func(_ *world, c *client, command string, _ role) {
		waiting = append(waiting, c.send(command))
	})
	for _, c := range waiting {
		c.t = t
		c.expectSuccess()
	}
}

func TestScansKeepTheirPlaceThroughAGatewayThatReachesOnlyTheLeader(t *testing.T) {
	w := newLedgerWorld(t)
	w.do(func() { w.longPages = true })
	w.direct(every[*wire.Attested](drop))
	w.connect().send("DBSIZE", "PING", "SET k v", "SCAN 0", "DEL k", "DBSIZE").expect("0", "PONG", "OK", "[0 [k]]", "1", "0")
}

func holdAnswers(p parcel) fate {
	return max(every[*wire.Replies](hold)(p), every[*wire.Fetched](hold)(p))
}

// awaitSent waits until the leader has got a command whose first key, account or id has a name.
func (w *world) awaitSent(name string) {
	w.t.Helper()
	w.await(name+" to be sent", func() bool { return w.wasSent(name) })
}

func (w *world) wasSent(name string) bool {
	return slices.ContainsFunc(seen[*wire.Batch](w), func(b *wire.Batch) bool {
		return slices.ContainsFunc(b.Commands, func(c engine.Command) bool { return len(namesIn(c)) > 0 && string(namesIn(c)[0]) == name })
	})
}

// namesIn lists the keys, accounts and ids that a command names.
func namesIn(c engine.Command) (names [][]byte) {
	c.EachPart(func(o command.Operation) {
		for o.Keys.Left > 0 {
			names = append(names, o.Keys.Bytes()[1:])
		}
	})
	return names
}

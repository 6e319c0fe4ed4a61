package session

import (
	"math/bits"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/command"
	"holdout/internal/gateway/upstream"
	"holdout/internal/resp"
)

// BALANCE commands that follow each other in one read from the socket are merged into one request: a BALANCE of all
// their accounts, whose reply is cut into theirs. GETs become an MGET likewise, while the connection's values are short.
// Most of the gateway's work is for each request, so this saves most of it.
//
// That is linearizable and keeps the connection's order, because all of them have arrived before any is
// sent, and all are answered at one position. They share a deadline, and a refusal refuses each of them.
// The windows, the fair queues and the counters go by Call.Commands, so merging gains a client no share.
// journal/gateway-cpu.md has the measurements.

// mostMergedAccounts follows from the price: a merged request must still be an ordinary one.
const mostMergedAccounts = upstream.OrdinaryBytes / engine.NameCost

// guessedValue is the most that a short value adds to the price of an MGET.
const guessedValue = 2 * upstream.LeastGuess

var balanceName, mgetName = []byte("balance"), []byte("mget")

// merged is the commands of one kind that have been read, and are yet to be staged.
type merged struct {
	gets     bool
	commands int
	args     [][]byte // of the merged command, with its name
	names    []byte   // holds the names in args
	ends     uint32   // has bit n if account n is the last of a command
	cost     int
	came     time.Duration
}

var _ = uint32(1 << mostMergedAccounts) // they fit in ends

// merge reports whether it has taken a command. If not, the caller must call stageMerged before it handles the command.
func (s *session) merge(args [][]byte) bool {
	c, b := s.connection, &s.merged
	gets, name, each := len(args) == 2 && command.IsWord(args[0], "get"), balanceName, engine.NameCost
	if gets && c.pipeline.ReadsShortValues() {
		name, each = mgetName, each+guessedValue
	} else if len(args) < 2 || !command.IsWord(args[0], "balance") {
		return false
	}
	cost := 0
	for _, name := range args[1:] {
		if cost += each + len(name); cost > upstream.OrdinaryBytes/2 || len(name) > engine.MaxNameBytes {
			return false
		}
		if scope := s.scope(); scope != "" && !gets && !scope.MayRead(name) { // only handle can refuse one command by itself
			return false
		}
	}
	came := c.dates.ofCommand(c.commands.Unparsed(), c.came)
	if b.cost+cost > upstream.OrdinaryBytes || came != b.came || gets != b.gets {
		s.stageMerged()
	}
	if b.commands == 0 {
		if !c.commands.Buffered() || !s.mayMerge() {
			return false
		}
		s.introduce()
		b.args, b.came, b.gets = append(b.args, name), came, gets
	}
	for _, name := range args[1:] {
		b.names = append(b.names, name...)
		b.args = append(b.args, b.names[len(b.names)-len(name):])
	}
	b.commands, b.cost = b.commands+1, b.cost+cost
	b.ends |= 1 << (len(b.args) - 2)
	return true
}

// mayMerge reports that handle would do nothing with such a read but forward it.
// While a partition is disputed, each command must be refused or answered by itself.
func (s *session) mayMerge() bool {
	cfg := s.service.Config
	loggedIn := cfg.Keys == nil || !s.unauthenticated() && cfg.Keys.Users() == s.admitted.List
	return loggedIn && !s.onlyListens() && !s.transaction.open && !s.wouldCache &&
		!s.connection.pipeline.OneAtATime() && cfg.Layout.Current().Disputed.Len() == 0
}

// stageMerged makes a request of the commands that merge has taken, if there are any.
func (s *session) stageMerged() {
	c, b := s.connection, &s.merged
	if b.commands == 0 {
		return
	}
	whole, err := engine.Parse(b.args)
	if err != nil {
		panic("session: merged commands do not parse: " + err.Error())
	}
	var r Request
	s.fillRequest(&r, &whole, s.readsLocally(b.args[0]), nil)
	if r.Split = b.gets; !b.gets {
		r.Render = splitBalances(s.version, b.ends)
	}
	r.Merged, r.Answers, r.Came = uint8(b.commands-1), c.handled, b.came
	*b = merged{args: b.args[:0], names: b.names[:0]}
	c.stageDated(&r)
}

// splitBalances renders the reply to a merged request as the replies to its commands.
// The balances are packed if the gateway has evaluated the request, and an array if the leader has.
func splitBalances(v resp.Version, ends uint32) func([]byte, engine.Reply) []byte {
	return func(out []byte, reply engine.Reply) []byte {
		for left := ends; left != 0; {
			accounts := bits.TrailingZeros32(left) + 1
			switch left >>= accounts; reply.Kind {
			case engine.KindBulk:
				out, reply.Text = appendPackedBalances(v, resp.AppendArray(out, accounts), reply.Text, accounts)
			case engine.KindArray:
				out, reply.Items = v.AppendItems(resp.AppendArray(out, accounts), reply.Items[:accounts]), reply.Items[accounts:]
			default:
				out = v.AppendReply(out, reply)
			}
		}
		return out
	}
}

// appendPackedBalances renders the first so many accounts, and also returns the others.
func appendPackedBalances(v resp.Version, out, packed []byte, accounts int) (_, rest []byte) {
	for range accounts {
		available, held, exists, rest := engine.NextPackedBalance(packed)
		if packed = rest; exists {
			out = resp.AppendInteger(resp.AppendInteger(resp.AppendArray(out, 2), available), held)
		} else {
			out = v.AppendReply(out, engine.Nil())
		}
	}
	return out, packed
}

package engine

import (
	"fmt"

	"holdout/internal/format"
)

// What a command costs, in bytes: those that it carries, a charge for each command and
// key in it, and the stored values that it reads. Whatever it copies, logs or returns
// is one of those. The first two parts show in the command. The third does not, so a
// command is given a limit on the length of a value, and is paid for up to that.
//
// Invariant: no value longer than its limit is fetched, copied or returned for a command.
// A command that meets one is deferred: it has no effect, and its reply says what it needs.

// The charges make a small command weigh about as much as the work of its bytes in a large one.
const (
	CommandCost = 96
	keyCost     = 32
	// Each key beyond a transfer's three is as much work as a command of its own.
	usualKeys = 3
	// NameCost is the most that one more name adds to the cost of a command, besides its own bytes.
	NameCost = CommandCost + keyCost + 3
)

// Cost is the part of a command's cost that shows in the command.
type Cost struct {
	Fixed  int // in bytes
	Values int // how many stored values it reads; their lengths come on top
	Holds  int // how many holds it may use, whose accounts it does not name: see machine.useHold
}

// Cost takes time in proportion to the number of keys.
func (c Command) Cost() Cost {
	cost := Cost{Fixed: c.Size()}
	if code := c.code(); code.ofMoney() && code != opPostRefund { // these have no surcharge and read no value, so they need not be unpacked
		cost.Fixed, cost.Holds = cost.Fixed+costOfKeys(listAt(c.body[2:]).left), code.holdsUsed()
		return cost
	}
	c.eachPart(func(o operation) {
		keys := o.keys.left
		if o.watchesAccounts() {
			keys *= 2
		}
		cost.Fixed += costOfKeys(keys) + o.surcharge()
		cost.Values, cost.Holds = cost.Values+o.valuesRead(), cost.Holds+o.code.holdsUsed()
	})
	return cost
}

// costOfKeys is the charge for a command with so many keys.
func costOfKeys(keys int) int { return CommandCost*(1+max(keys-usualKeys, 0)) + keyCost*keys }

// eachPart visits the command and, if it is a transaction, the commands in it.
func (c Command) eachPart(visit func(operation)) {
	o := c.unpack()
	visit(o)
	for o.code == opExec && o.values.left > 0 {
		visit(Command{body: o.values.bytes()}.unpack())
	}
}

// readsValues reports whether a command needs its keys' values. All others go by their heads.
func (o operation) readsValues() bool {
	switch o.code {
	case opGet, opMGet, opGetDel, opGetEx, opGetRange, opAppend, opSetRange, opIncrByFloat, opRename, opCopy, opEval:
		return true
	case opExpire, opPersist: // a new deadline rewrites the record
		return true
	}
	return o.code == opSet && o.flags.has(flagGet)
}

// valuesRead is how many values the command pays for.
func (o operation) valuesRead() int {
	switch {
	case o.code == opEval:
		return o.keys.left/len(scriptNamespaces) + scriptValues
	case o.code == opPostRefund:
		return 1 // see blockWork
	case o.readsValues():
		return o.keys.left
	}
	return 0
}

func (code opcode) holdsUsed() int {
	if code == opCapture || code == opRelease || code == opAdjust {
		return 1
	}
	return 0
}

// IsScript reports whether the command is one script.
func (c Command) IsScript() bool { return len(c.body) > 0 && c.code() == opEval }

// surcharge is the cost of work that neither the command's bytes nor a stored value stand for.
func (o operation) surcharge() int {
	switch o.code {
	case opSetRange:
		return int(o.numbers.number()) // it may have to write so many zeros first
	case opIncrByFloat:
		return floatCost
	case opEval:
		return scriptCost + argumentCost*(o.values.left-1)
	case opConstant:
		return o.decodedBytes()
	}
	return 0
}

// carried is the size of the values in a command, which one that writes puts into the log, and its surcharge.
func (c Command) carried() (size int) {
	c.eachPart(func(o operation) {
		size += o.surcharge()
		for o.code != opExec && o.values.left > 0 {
			size += len(o.values.bytes())
		}
	})
	return size
}

// Limited is c with a limit on the length of each stored value that it reads.
func (c Command) Limited(valueBytes int) Command {
	c.limit = uint32(min(max(valueBytes, shortValueBytes), MaxValueBytes))
	return c
}

// valueLimit is the longest value that c may read.
func (c *Command) valueLimit() int {
	if c.limit == 0 {
		return MaxValueBytes
	}
	return int(c.limit)
}

// Chained is c as a link in a chain, which is not zero. In a stream, the links behind
// one that is deferred are deferred too, until the gateway knows of it: see RunBatch.
func (c Command) Chained(chain uint64) Command {
	c.chain = chain
	return c
}

// Need is what a deferred command would have read. It is zero for one that only followed another, or that waits for overdue holds.
type Need struct{ Longest, Total int }

const longestBits = 21 // hold MaxValueBytes

func (n Need) reply() Reply {
	return Reply{Kind: KindDeferred, Int: int64(n.Total)<<longestBits | int64(n.Longest)}
}

// Need is for a reply of KindDeferred.
func (r Reply) Need() Need {
	return Need{Longest: int(r.Int & (1<<longestBits - 1)), Total: int(min(max(r.Int>>longestBits, 0), MaxBytes))}
}

var (
	// ReplyTooLarge answers a read whose reply would pass MaxBytes.
	ReplyTooLarge = Error(fmt.Sprintf("ERR a command or MULTI may read up to %d bytes: split it", MaxBytes))
	// ErrTooCostly refuses a command or a transaction that writes, and would pass MaxLogBytes.
	ErrTooCostly   = fmt.Errorf("ERR a command or MULTI that writes may put up to %d bytes into the log, its reply included: split it", MaxLogBytes)
	replyTooCostly = Error(ErrTooCostly.Error())
)

// meter counts the values that the running command reads.
type meter struct {
	Need
	limit, most int  // on one value, and on all
	short       bool // it has been denied a value, or a script has been stopped
	scripts     bool // it has come to a script, and Total includes what those spend
	work        int  // of its scripts
	granted     int  // to its scripts, in work and bytes
	copied      int  // into records, of which each is kept until the command ends
	names       int  // the price of the long names in the holds that it has used
}

// A command that uses a hold copies the names of its accounts into a posting and into a record. Its fixed cost
// covers usualNameBytes of those. Longer ones count, at a quarter of their length, as one value that the command reads.
const (
	usualNameBytes = 512
	// LongNamesCost is the most that one hold adds to that value.
	LongNamesCost = 2 * (1 + MaxNameBytes) / 4
)

// useHold counts the names of an open hold, and reports whether the command has paid for them. If not, it will be deferred.
// Before format.Third a gateway may be too old to pay.
func (m *machine) useHold(hold *decision) bool {
	names := len(hold.from) + len(hold.to)
	if hold.state != stateHeld || names <= usualNameBytes || m.format < format.Third {
		return true
	}
	m.meter.names = min(m.meter.names+names/4, MaxValueBytes)
	return m.meter.names <= m.paidForNames
}

// paidForNames is the most that meter.names may come to. A command that is in no chain and has no limit cannot be deferred.
func (c *Command) paidForNames() int {
	if c.chain == 0 {
		return c.valueLimit()
	}
	return int(c.limit)
}

// runaway reports a command that has copied more than any can have paid for, and so must stop. It is
// asked between the parts of a transaction or a script, in case one of them copies without asking first.
func (m *meter) runaway() bool {
	if m.copied > MaxBytes {
		m.short, m.Total = true, max(m.Total, m.copied)
	}
	return m.copied > MaxBytes
}

// valueOf gives an item's value if the command may have it. If not, the command goes on
// without, so that its whole need is known, and whatever it did is undone afterwards.
func (m *meter) valueOf(it item) (value []byte, ok bool) {
	if m.short = m.short || it.abridged(); !m.admits(it.length) {
		return nil, false
	}
	return it.value, true
}

// admits counts a value of some length, and reports whether the command has paid for it.
func (m *meter) admits(length int) bool {
	m.Longest, m.Total = max(m.Longest, length), m.Total+length
	m.short = m.short || length > m.limit || m.Total > m.most
	return !m.short
}

// metered runs a command whole or not at all. What it reads, writes and returns may
// come to most bytes. Past that, a read is deferred if it could be evaluated elsewhere.
// The command and its reply are passed by reference, here and in the callers, since copying them was a large part of a transfer's time.
func (m *machine) metered(c *Command, most int, before *savepoint, reply *Reply) {
	m.meter = meter{}
	m.awaitsSweep, m.login, m.paidForNames = false, c.login, c.paidForNames()
	m.meter.limit, m.meter.most = c.valueLimit(), most
	m.execute(c.body, reply)
	total := max(m.meter.Total, reply.size()+m.changes.charged(&before.changes))
	if m.awaitsSweep || m.meter.short || total > most || m.meter.names > m.paidForNames {
		m.rollBack(before)
		*reply = m.undone(*c, Need{Longest: m.meter.Longest, Total: total})
	}
}

// undone is the reply to a command that could not run whole.
func (m *machine) undone(c Command, need Need) Reply {
	switch {
	case m.awaitsSweep:
		return m.deferForSweep(c)
	case m.meter.names > m.paidForNames: // its next limit will be twice the longest, for each value
		longest := max(need.Longest, (m.meter.names+1)/2)
		if m.meter.scripts { // they may have ended at the first hold that was not paid for
			longest = max(longest, m.meter.names)
		}
		return Need{Longest: longest, Total: min(2*longest*max(c.Cost().Values, 1), MaxLogBytes)}.reply()
	case m.meter.scripts && m.meter.short:
		return m.meter.deferScripts(c)
	case !c.ReadOnly() && need.Total > m.meter.most:
		return replyTooCostly
	case need.Total > MaxBytes:
		return ReplyTooLarge
	}
	return need.reply()
}

package command

import "fmt"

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
	KeyCost     = 32
	// Each key beyond a transfer's three is as much work as a command of its own.
	usualKeys = 3
	// NameCost is the most that one more name adds to the cost of a command, besides its own bytes.
	NameCost = CommandCost + KeyCost + 3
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
	if code := c.Code(); code.OfMoney() && code != OpPostRefund && code != OpSameAccount { // these have no surcharge and read no value, so they need not be unpacked
		cost.Fixed, cost.Holds = cost.Fixed+costOfKeys(ListAt(c.Body[2:]).Left), code.holdsUsed()
		return cost
	}
	c.EachPart(func(o Operation) {
		keys := o.Keys.Left
		if o.WatchesAccounts() {
			keys *= 2
		}
		cost.Fixed += costOfKeys(keys) + o.surcharge()
		cost.Values, cost.Holds = cost.Values+o.ValuesRead(), cost.Holds+o.Code.holdsUsed()
	})
	return cost
}

// costOfKeys is the charge for a command with so many keys.
func costOfKeys(keys int) int { return CommandCost*(1+max(keys-usualKeys, 0)) + KeyCost*keys }

// EachPart visits the command and, if it is a transaction, the commands in it.
func (c Command) EachPart(visit func(Operation)) {
	o := c.Unpack()
	visit(o)
	for o.Code == OpExec && o.Values.Left > 0 {
		visit(Command{Body: o.Values.Bytes()}.Unpack())
	}
}

// ReadsValues reports whether a command needs its keys' values. All others go by their heads.
func (o Operation) ReadsValues() bool {
	switch o.Code {
	case OpGet, OpMGet, OpGetDel, OpGetEx, OpGetRange, OpAppend, OpSetRange, OpIncrByFloat, OpRename, OpCopy, OpEval:
		return true
	case OpExpire, OpPersist: // a new deadline rewrites the record
		return true
	}
	return o.Code == OpSet && o.Flags.Has(FlagGet)
}

// ValuesRead is how many values the command pays for.
func (o Operation) ValuesRead() int {
	switch {
	case o.Code == OpEval:
		return o.Keys.Left/len(ScriptNamespaces) + scriptValues
	case o.Code == OpPostRefund:
		return 1 // see blockWork
	case o.ReadsValues():
		return o.Keys.Left
	}
	return 0
}

func (code Opcode) holdsUsed() int {
	if code == OpCapture || code == OpRelease || code == OpAdjust {
		return 1
	}
	return 0
}

// IsScript reports whether the command is one script.
func (c Command) IsScript() bool { return len(c.Body) > 0 && c.Code() == OpEval }

// HasScript reports whether the command is a script, or a transaction with one.
func (c Command) HasScript() (has bool) {
	c.EachPart(func(o Operation) { has = has || o.Code == OpEval })
	return has
}

// HugeWriteBytes is the most that a command may put into the log without counting as huge. It has room for the longest value.
const HugeWriteBytes = MaxValueBytes + 64<<10

// MostChangeBytes is the most that a command with FlagChanges may ask for.
const MostChangeBytes = 48 << 10

// ScriptsMayBeHuge reports whether the scripts of c may log more than HugeWriteBytes beyond the command's own size.
// A script is paid for by what it might spend, which says little about that. So from format.Fourth it takes the highest limit.
func (c *Command) ScriptsMayBeHuge() bool { return c.ValueLimit() == MaxValueBytes }

// surcharge is the cost of work that neither the command's bytes nor a stored value stand for.
func (o Operation) surcharge() int {
	switch o.Code {
	case OpSetRange:
		return int(o.Numbers.Number()) // it may have to write so many zeros first
	case OpUnchanged, OpSameAccount:
		if o.Flags.Has(FlagChanges) {
			return int(o.Numbers.Number()) // its reply may be so long
		}
	case OpIncrByFloat:
		return floatCost
	case OpEval:
		return ScriptCost + argumentCost*(o.Values.Left-1)
	case OpConstant:
		return o.decodedBytes()
	}
	return 0
}

// Carried is the size of the values in a command, which one that writes puts into the log, and its surcharge.
func (c Command) Carried() (size int) {
	c.EachPart(func(o Operation) {
		size += o.surcharge()
		for o.Code != OpExec && o.Values.Left > 0 {
			size += len(o.Values.Bytes())
		}
	})
	return size
}

// Limited is c with a limit on the length of each stored value that it reads.
func (c Command) Limited(valueBytes int) Command {
	c.limit = uint32(min(max(valueBytes, ShortValueBytes), MaxValueBytes))
	return c
}

// ValueLimit is the longest value that c may read.
func (c *Command) ValueLimit() int {
	if c.limit == 0 {
		return MaxValueBytes
	}
	return int(c.limit)
}

// Chained is c as a link in a chain, which is not zero. In a stream, the links behind
// one that is deferred are deferred too, until the gateway knows of it: see RunBatch.
func (c Command) Chained(chain uint64) Command {
	c.Chain = chain
	return c
}

// Need is what a deferred command would have read. It is zero for one that waits for overdue holds.
// One that only followed another has no Total, and from format.Fourth it may have a Longest.
type Need struct{ Longest, Total int }

const longestBits = 21 // hold MaxValueBytes

func (n Need) Deferral() Reply {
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
	ReplyTooCostly = Error(ErrTooCostly.Error())
)

// PaidForNames is the most that meter.names may come to. A command that is in no chain and has no limit cannot be deferred.
func (c *Command) PaidForNames() int {
	if c.Chain == 0 {
		return c.ValueLimit()
	}
	return int(c.limit)
}

// floatCost is the surcharge for the arithmetic of INCRBYFLOAT.
const floatCost = 1400

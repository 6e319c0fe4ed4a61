package engine

import (
	"hash/maphash"

	"holdout/internal/codec"
)

// Command is a checked command, in the very bytes that travel to the leader:
// an opcode, flags, and lists of keys, numbers and values. The keys already
// carry their namespace, so the leader runs it without allocating or copying.
// The zero Command is not valid.
type Command struct {
	body  []byte
	chain uint64 // see Chained
	limit uint32 // see Limited; zero for none
	index uint32 // in its batch, once that has been prepared; it does not travel
	login Login  // see By
}

// opcode says what a command does. The numbers travel: add only at the end.
type opcode uint8

const (
	opConstant opcode = iota + 1 // values: the reply
	opGet
	opMGet
	opExists
	opStrlen
	opType
	opTTL
	opPTTL
	opSet // numbers: milliseconds; values: the value
	opSetNX
	opMSet // values: one for each key
	opMSetNX
	opGetDel
	opDel
	opIncrBy // numbers: the increment
	opExpire // numbers: milliseconds
	opPersist
	opOpen // numbers: the balance and, since format.Third, maybe the floor; values: with the floor, the asset
	opBalance
	opTransfer // keys: the id, then from and to for each leg; numbers: the amounts
	opHold     // keys: id, from, to; numbers: the amount, milliseconds or 0; values: the memo, if any
	opCapture  // numbers: the amount, or 0 for all
	opRelease
	opLookup
	opWatch
	opExec // keys: those watched; numbers: since when and, with flagAccounts, Watch.Account; values: the commands
	opSweep
	opSetEx       // as opSet, but for the name in its errors
	opGetEx       // numbers: milliseconds, or 0 to persist; values: none, or the error to give if the key exists
	opAppend      // values: what to append
	opSetRange    // numbers: the offset; values: what to write there
	opGetRange    // numbers: the first and the last offset
	opIncrByFloat // values: the increment
	opRename      // keys: from, to
	opCopy        // likewise
	opTime
	opEval // keys: each declared name in each of scriptNamespaces; values: the source, then the arguments

	// Since format.Third.
	opPost       // as opTransfer, but an amount may be amountAll; values: the memo, if any
	opPostHold   // likewise, with the hold's id after its own
	opPostRefund // likewise, with the original's
	opAdjust     // keys: id, hold; numbers: the amount, milliseconds or 0
	opAlter      // keys: id, account; numbers: the floor, the posting.State
	opAccount
)

// ofMoney reports whether a command works on accounts and ids.
func (code opcode) ofMoney() bool {
	return code >= opOpen && code <= opLookup || code >= opPost && code <= opAccount
}

// hasLegs reports whether a command has an amount for each leg, and no other numbers.
func (code opcode) hasLegs() bool {
	return code == opTransfer || code >= opPost && code <= opPostRefund
}

// ids is how many of a command's first keys are ids.
func (code opcode) ids() int {
	switch code {
	case opPostHold, opPostRefund, opAdjust:
		return 2
	case opTransfer, opHold, opCapture, opRelease, opLookup, opPost, opAlter:
		return 1
	}
	return 0
}

// flags are a command's options. Their meaning depends on the opcode.
type flags uint8

// Of the commands on keys.
const (
	flagNX flags = 1 << iota
	flagXX
	flagGet
	flagKeepTTL
	flagAbsolute // the milliseconds count from 1970, not from now
	flagGT
	flagLT
	flagSeconds // the client counts in seconds
)

const (
	flagUnlimited flags = 1 // of OPEN or ALTER
	flagStrict    flags = 2 // of OPEN
	flagFloor     flags = 2 // of ALTER: it sets the floor
	flagState     flags = 4 // of ALTER: it sets the state
	flagForce     flags = 1 // of POST
	flagKeep      flags = 2 // of POST with HOLD
	flagReadOnly  flags = 1 // of a transaction or a script
	flagAccounts  flags = 2 // of a WATCH or a transaction, since format.Third: see WatchingAccounts
)

// has reports whether any of some is set.
func (f flags) has(some flags) bool { return f&some != 0 }

func (c Command) code() opcode { return opcode(c.body[0]) }

// ReadOnly reports whether the command never changes anything, so that Evaluate may answer it.
func (c Command) ReadOnly() bool {
	return c.code().readOnly() || c.code() == opExec && flags(c.body[1]).has(flagReadOnly)
}

func (code opcode) readOnly() bool {
	switch code {
	case opConstant, opGet, opMGet, opExists, opStrlen, opType, opTTL, opPTTL, opBalance, opLookup, opWatch, opAccount:
		return true
	}
	return false
}

// Writes reports whether the command may change anything. One that is not ReadOnly may
// still write nothing: it runs at the leader for the exact time, to stay near a long value, or because it is a script.
func (c Command) Writes() (writes bool) {
	c.eachPart(func(o operation) {
		switch o.code {
		case opExec, opGetRange, opTime:
		case opEval:
			writes = writes || !o.flags.has(flagReadOnly)
		default:
			writes = writes || !o.code.readOnly()
		}
	})
	return writes
}

// Keys lists the client keys that the command names.
func (c Command) Keys() (names [][]byte) {
	c.eachPart(func(o operation) {
		for o.keys.left > 0 {
			if key := o.keys.bytes(); key[0] == NamespaceKey {
				names = append(names, key[1:])
			}
		}
	})
	return names
}

// Idempotent gives the bytes of a command that is decided once and gives no receipt, or else nil.
// If such a command is answered with an integer, so is each later one with the same bytes.
func (c Command) Idempotent() []byte {
	switch c.code() {
	case opTransfer, opHold, opCapture, opRelease:
		return c.body
	}
	return nil
}

// Hash is equal for commands that ask the same.
func (c Command) Hash() uint64 { return maphash.Bytes(commandSeed, c.body) }

var commandSeed = maphash.MakeSeed()

// Size is the length of the command's encoding, give or take a length prefix.
func (c Command) Size() int { return len(c.body) + len(c.login) }

// Weight is the number of keys or legs, as counted against MaxWeight.
func (c Command) Weight() int {
	o := c.unpack()
	switch o.code {
	case opTransfer, opPost, opPostHold, opPostRefund:
		return o.numbers.left
	case opHold, opAdjust, opAlter:
		return 1
	case opEval:
		return o.keys.left / len(scriptNamespaces)
	case opExec:
		weight := 0
		for o.values.left > 0 {
			weight += Command{body: o.values.bytes()}.Weight()
		}
		return weight
	}
	return o.keys.left
}

// Constant makes a command that does nothing and answers with reply. It holds
// the place, in a transaction, of a command such as PING.
func Constant(reply Reply) Command {
	return draft{code: opConstant, values: [][]byte{appendReply(nil, &reply)}}.pack()
}

// Refused is a Constant that takes the place of c in its chain.
func (c Command) Refused(reply Reply) Command { return Constant(reply).Chained(c.chain) }

// IsConstant reports whether the command needs no state.
func (c *Command) IsConstant() bool { return opcode(c.body[0]) == opConstant }

// Constant gives the reply of a command that needs no state, such as one with a syntax error.
func (c Command) Constant() (Reply, bool) {
	if c.code() != opConstant {
		return Reply{}, false
	}
	o := c.unpack()
	return decodeConstant(o.values.bytes())
}

// Memory is what the command takes until it has been answered: its size and, if it is a Constant, its decoded reply.
func (c Command) Memory() int {
	if c.code() == opConstant {
		return c.Size() + c.unpack().decodedBytes()
	}
	return c.Size()
}

// decodedBytes is the memory that the items of a constant's reply take. Encoded, each may be a single byte.
func (o operation) decodedBytes() int {
	items := 0
	for r := codec.NewReader(o.values.bytes()); r.Len() > 0 && r.Err() == nil; {
		switch Kind(r.Byte()) {
		case KindInteger:
			r.Int()
		case KindStatus, KindError, KindBulk:
			r.Bytes()
		case kindReceipt:
			readReceipt(r)
			items += receiptItems
		case KindArray, KindMap:
			items += r.Count() // which follow in line
		}
	}
	return itemBytes * items
}

// FitsConstant reports whether a reply is shallow enough to travel as a Constant.
func FitsConstant(reply *Reply) bool { return reply.depth() < maxReplyDepth-1 }

func (r *Reply) depth() (levels int) {
	if r.Kind != KindArray && r.Kind != KindMap {
		return 0
	}
	for i := range r.Items {
		levels = max(levels, r.Items[i].depth())
	}
	return 1 + levels
}

func decodeConstant(data []byte) (Reply, bool) {
	r, budget := codec.NewReader(data), min(len(data), maxConstantItems)
	// Two levels are kept for the list of a batch and the list of a transaction.
	reply := readReply(r, maxReplyDepth-1, &budget)
	return reply, r.Finish() == nil
}

// Append appends the encoding of c.
func (c Command) Append(b []byte) []byte {
	b = codec.AppendSoleField(codec.AppendBytes(b, c.body), loginTag, c.login)
	return codec.AppendUint(codec.AppendUint(b, c.chain), c.limit)
}

// ReadCommand decodes what Append wrote, and fails r unless it is safe to run.
// The result aliases the input.
func ReadCommand(r *codec.Reader) Command {
	c := Command{body: r.Bytes(), login: readLogin(r), chain: r.Uint(), limit: uint32(min(r.Uint(), MaxValueBytes))}
	if !c.valid() {
		r.Fail()
		return Command{}
	}
	return c
}

// ReadCommands decodes a count and so many commands, and fails r unless they are within the limits of a batch.
func ReadCommands(r *codec.Reader) []Command {
	count := r.Count()
	if count > MaxBatchCommands {
		r.Fail()
	}
	if count == 0 || r.Err() != nil {
		return nil
	}
	commands, keys, cost := make([]Command, count), 0, 0
	for i := range commands {
		if commands[i] = ReadCommand(r); r.Err() != nil {
			return nil
		}
		commands[i].eachPart(func(o operation) { keys, cost = keys+o.keys.left, cost+CommandCost+o.surcharge() })
		if keys > maxBatchKeys || cost > maxBatchCost {
			r.Fail()
			return nil
		}
	}
	return commands
}

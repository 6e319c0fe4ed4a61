package engine

import (
	"holdout/internal/codec"
	"holdout/internal/posting"
)

// valid reports whether a command that came over the network can run without
// breaking an invariant. Parse makes only such commands; the leader checks
// again, because one bad frame must not stop it or create money.
func (c Command) valid() bool {
	if !c.wellFramed() {
		return false
	}
	o := c.unpack()
	return o.wellShaped() && o.validArguments()
}

// wellFramed checks that the lists can be walked, and that keys are in their namespaces.
func (c Command) wellFramed() bool {
	r := codec.NewReader(c.body)
	code := opcode(r.Byte())
	r.Byte()
	for i := range r.Count() {
		if key := r.Bytes(); len(key) == 0 || len(key) > 1+MaxNameBytes || key[0] != code.namespace(i) {
			return false
		}
	}
	for range r.Count() {
		r.Int()
	}
	for range r.Count() {
		r.Bytes()
	}
	return r.Finish() == nil
}

// wellShaped checks the lengths of the lists. A sweep never travels, so it fails.
func (o operation) wellShaped() bool {
	keys, numbers := o.keys.left, o.numbers.left
	shape := [3]int{keys, numbers, o.values.left}
	switch o.code {
	case opConstant:
		return shape == [3]int{0, 0, 1}
	case opGet, opStrlen, opType, opTTL, opPTTL, opGetDel, opPersist, opRelease, opLookup, opAccount:
		return shape == [3]int{1, 0, 0}
	case opMGet, opExists, opDel, opBalance, opWatch:
		return keys > 0 && shape == [3]int{keys, 0, 0}
	case opIncrBy, opExpire, opCapture:
		return shape == [3]int{1, 1, 0}
	case opOpen:
		return shape == [3]int{1, 1, 0} && !o.flags.has(flagStrict) || shape == [3]int{1, 2, 1}
	case opAdjust, opAlter:
		return shape == [3]int{2, 2, 0}
	case opPost, opPostHold, opPostRefund:
		return numbers > 0 && keys == o.code.ids()+2*numbers && o.values.left <= 1
	case opSet, opSetEx, opSetRange:
		return shape == [3]int{1, 1, 1}
	case opGetEx:
		return keys == 1 && numbers == 1
	case opGetRange:
		return shape == [3]int{1, 2, 0}
	case opAppend, opIncrByFloat:
		return shape == [3]int{1, 0, 1}
	case opRename, opCopy:
		return shape == [3]int{2, 0, 0}
	case opEval:
		return keys%len(scriptNamespaces) == 0 && numbers == 0 && o.values.left > 0
	case opTime:
		return shape == [3]int{}
	case opSetNX, opMSet, opMSetNX:
		return keys > 0 && shape == [3]int{keys, 0, keys}
	case opTransfer:
		return numbers > 0 && shape == [3]int{1 + 2*numbers, numbers, 0} && o.flags == 0
	case opHold:
		return keys == 3 && numbers == 2 && o.values.left <= 1
	case opExec:
		if o.watchesAccounts() {
			return 2*keys == numbers
		}
		return keys == numbers
	}
	return false
}

func (o operation) validArguments() bool {
	for values := o.values; values.left > 0 && o.code != opConstant && o.code != opExec && o.code != opEval; {
		if len(values.bytes()) > MaxValueBytes {
			return false
		}
	}
	switch o.code {
	case opConstant:
		_, ok := decodeConstant(o.values.bytes())
		return ok
	case opSet, opSetEx, opGetEx, opCapture:
		return o.numbers.number() >= 0
	case opOpen:
		return o.validOpening()
	case opAdjust:
		amount, ms := o.numbers.number(), o.numbers.number()
		return amount >= 0 && ms >= 0
	case opAlter:
		floor, state := o.numbers.number(), o.numbers.number()
		return (floor == 0 || !o.flags.has(flagUnlimited)) && uint64(state) <= uint64(posting.StateClosed)
	case opSetRange:
		return uint64(o.numbers.number()) <= MaxValueBytes
	case opTransfer, opHold, opPost, opPostHold, opPostRefund:
		return o.validLegs()
	case opExec:
		return o.validTransaction()
	case opEval:
		return o.validScript()
	}
	return true
}

func (o operation) validOpening() bool {
	start, terms := openingOf(o)
	if o.values.left == 0 {
		return start.balance >= 0
	}
	return len(o.values.bytes()) <= posting.MaxAssetBytes && start.allowed(terms.Unlimited)
}

func (o operation) validLegs() bool {
	for range o.code.ids() {
		o.keys.bytes()
	}
	for o.keys.left > 0 {
		from, to, amount := o.keys.bytes(), o.keys.bytes(), o.numbers.number()
		if string(from) == string(to) || amount < 0 || amount == amountAll && o.code != opPost {
			return false
		}
	}
	return len(o.memo()) <= posting.MaxMemoBytes && (o.code != opHold || o.numbers.number() >= 0)
}

func (o operation) validTransaction() bool {
	for o.values.left > 0 {
		c := Command{body: o.values.bytes()}
		if len(c.body) == 0 || c.code() == opExec || !c.valid() {
			return false
		}
		if o.flags.has(flagReadOnly) && !c.ReadOnly() {
			return false
		}
	}
	return true
}

// validScript checks that each declared name is there in all its namespaces, so that all will be fetched.
func (o operation) validScript() bool {
	for o.keys.left > 0 {
		name := o.keys.bytes()[1:]
		for range len(scriptNamespaces) - 1 {
			if string(o.keys.bytes()[1:]) != string(name) {
				return false
			}
		}
	}
	return len(o.values.bytes()) <= MaxScriptBytes
}

// Package reach tells which records a command may need besides those that it names, such as the accounts of a hold. It does no I/O.
package reach

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
)

// Follow visits the keys that a command needs because of the record under a key that it names.
// It leaves out a large block that the command's limit on values cannot pay for, since a refund would be deferred before it read that.
func Follow(code command.Opcode, limit int, key, record []byte, visit func(key []byte)) {
	if record == nil || key[0] != command.NamespaceID {
		return
	}
	if from, to := schema.PayerAndPayee(record); from != nil && code != command.OpLookup && code != command.OpPostRefund {
		if visit(from); code == command.OpCapture || code == command.OpAdjust || code == command.OpEval {
			visit(to)
		}
	}
	shows, refunds := code == command.OpLookup || code == command.OpEval, MayRefund(code)
	if !shows && !refunds && (code != command.OpPostHold || !schema.IsEndedHold(record)) {
		return
	}
	d := schema.DecisionOf(key, record)
	if d.CountsPaid && d.State.Ended() {
		visit(schema.SinceEndKey(d.Number))
	}
	if d.Hold != nil && refunds {
		visit(d.Hold)
		visit(schema.SinceEndKey(d.HoldNumber))
	}
	if d.Payment() != 0 && (shows || refunds) {
		visit(schema.SiblingKey(command.NamespaceRefunds, key)) // the record does not tell which of the two it has
		visit(schema.RepaidKey(d.Payment()))
	}
	if d.Block != 0 && (shows && !d.Described || refunds && d.Payment() != 0 && !d.PaysOnePair() && (!d.Described || d.LeastBlockWork() <= limit)) {
		visit(schema.BlockKey(d.Block))
	}
}

func MayRefund(code command.Opcode) bool {
	return code == command.OpPostRefund || code == command.OpEval
}

// SiblingOf is the key, if there is one, that a command reads under the same name as a key that it names. o has the keys after that one.
func SiblingOf(o *command.Operation, key []byte) []byte {
	switch {
	case o.WatchesAccounts():
		return schema.SiblingKey(command.NamespaceAccount, key)
	case o.Code == command.OpOpen && o.Flags.Has(command.FlagStrict), o.Code == command.OpEval && key[0] == command.NamespaceAccount,
		o.Code == command.OpImportAccount && o.Flags.Has(command.FlagHolds):
		return schema.SiblingKey(command.NamespaceOpening, key)
	case MayKeepAllsAside(o.Code, o.Keys.Left) && key[0] == command.NamespaceID:
		return schema.SiblingKey(command.NamespaceRefunds, key)
	}
	return nil
}

// MayKeepAllsAside reports whether a command whose legs name so many accounts may have more amounts of ALL than the record of its id can keep.
func MayKeepAllsAside(code command.Opcode, accounts int) bool {
	return code == command.OpPost && accounts > 2*(1+schema.MostLaterAlls)
}

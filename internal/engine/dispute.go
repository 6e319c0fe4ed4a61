package engine

import "slices"

// ReplyDisputed refuses a command that needs a partition of which no copy is known to be right.
var ReplyDisputed = Error("UNAVAILABLE the copies of this data disagree, and an operator must choose one: see `holdout status`")

var replySweepDisputed = Error("UNAVAILABLE this depends on money in holds that may have expired, and some cannot be released while the copies of a partition disagree: see `holdout status`")

// SetSweepDisputed tells whether some partition is refused, so that its holds cannot be released.
func (x *Executor) SetSweepDisputed(disputed bool) { x.sweepDisputed = disputed }

// Touches reports whether a command may read or write a record that is disputed. If there is a view, that
// includes the accounts of the holds that the command names; Missing must then have listed nothing for it.
//
// Streams do not count. A gateway needs its stream for every write, whichever partitions that concerns,
// and each batch overwrites the stream's record in all copies.
func (c Command) Touches(disputed func(key []byte) bool, view View) (touches bool) {
	c.eachPart(func(o operation) {
		for o.keys.left > 0 && !touches {
			key := o.keys.bytes()
			if len(key) == 0 || key[0] == NamespaceStream {
				continue
			}
			touches = disputed(key) || o.watchesAccounts() && disputed(accountKeyOf(key))
			if !touches && view != nil && o.code.followsHolds() {
				record, _ := view.Lookup(key)
				touches = slices.ContainsFunc(AccountsOfHold(key, record), disputed)
			}
		}
	})
	return touches
}

// RefuseDisputed puts a refusal in the place of each command that Touches a disputed record.
func RefuseDisputed(commands []Command, disputed func(key []byte) bool, view View) {
	for i, c := range commands {
		if c.Touches(disputed, view) {
			commands[i] = c.Refused(ReplyDisputed)
		}
	}
}

package reach

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/schema"
)

// Touches reports whether a command may read or write a record that is disputed. If there is a view, that
// includes the keys that the records of its ids name; Missing must then have listed nothing for it.
//
// Only the records that schema.Kinds calls frozen count.
func Touches(c command.Command, disputed func(key []byte) bool, view schema.View) (touches bool) {
	visit := func(key []byte) { touches = touches || schema.IsFrozenByDispute(key) && disputed(key) }
	Citations(c, func(key []byte) (record []byte, fetched bool) {
		if visit(key); view == nil {
			return nil, false
		}
		return view.Lookup(key)
	}, func(uint64, Source) {})
	c.EachPart(func(o command.Operation) {
		for i := 0; o.Keys.Left > 0 && !touches; i++ {
			key := o.Keys.Bytes()
			if len(key) == 0 || !schema.IsFrozenByDispute(key) {
				continue
			}
			visit(key)
			if o.Code == command.OpOpen || o.Code == command.OpImportAccount {
				visit(schema.SiblingKey(command.NamespaceOpening, key)) // it may write that
			} else if sibling := SiblingOf(&o, key); sibling != nil {
				visit(sibling)
			}
			if view != nil && o.Code.Follows(i) {
				record, _ := view.Lookup(key)
				Follow(o.Code, command.MaxValueBytes, key, record, visit)
				if key[0] == command.NamespaceID && MayRefund(o.Code) {
					visit(schema.SiblingKey(command.NamespaceRefunds, key)) // whatever the record says, since the same batch may make the payment
				}
			}
		}
	})
	return touches
}

// RefuseDisputed puts a refusal in the place of each command that Touches a disputed record.
func RefuseDisputed(commands []command.Command, disputed func(key []byte) bool, view schema.View) {
	for i, c := range commands {
		if Touches(c, disputed, view) {
			commands[i] = c.Refused(ReplyDisputed)
		}
	}
}

// ReplyDisputed refuses a command that needs a partition of which no copy is known to be right.
var ReplyDisputed = command.Error("UNAVAILABLE the copies of this data disagree, and an operator must choose one: see `holdout status`")

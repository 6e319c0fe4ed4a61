package engine

import (
	"bytes"
	"testing"

	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
)

// The leader drops a whole read that asks for one disputed record, so Touches must know every key that is fetched.
func TestACommandTouchesEveryRecordThatIsFetchedForIt(t *testing.T) {
	watches := []Watch{{Key: []byte("a"), Since: 1, Account: 1}}
	commands := map[string]Command{
		"a WATCH of accounts":       mustParse(t, "WATCH a b").WatchingAccounts(),
		"a watched EXEC of a read":  Transaction([]Command{mustParse(t, "GET k")}, watches),
		"a watched EXEC of a write": Transaction([]Command{mustParse(t, "INCR k")}, watches),
	}
	for _, line := range []string{"WATCH a", "MGET a b", "BALANCE a b", "TRANSFER t a b 1", "HOLD h a b 1", "CAPTURE h"} {
		commands[line] = mustParse(t, line)
	}
	for name, c := range commands {
		for _, fetched := range Named([]Command{c}).Keys() {
			if !reach.Touches(c, func(key []byte) bool { return bytes.Equal(key, fetched) }, nil) {
				t.Errorf("%s fetches %q without touching it", name, fetched)
			}
		}
		if reach.Touches(c, func(key []byte) bool { return string(key[1:]) == "other" }, nil) {
			t.Errorf("%s touches a record that it does not name", name)
		}
	}
}

// A batch is checked before any of its commands has run, so the payment that is refunded may have no record yet.
func TestARefundTouchesItsTotalBeforeItsPaymentIsMade(t *testing.T) {
	script, _ := Script(nil, words("t"), nil, false)
	total := schema.SiblingKey(NamespaceRefunds, []byte("it"))
	for name, c := range map[string]Command{"a refund": mustParse(t, "POST r REFUND t LEGS b a 1"), "a script": script} {
		if !reach.Touches(c, func(key []byte) bool { return bytes.Equal(key, total) }, Records{"it": nil}) {
			t.Errorf("%s may write the total of the refunds without touching it", name)
		}
	}
}

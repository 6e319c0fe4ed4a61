package engine

import (
	"reflect"
	"testing"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/money"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
)

var fuzzLines = []string{
	"GET k", "MGET k l", "SET k 1 NX GET PX 50", "MSETNX k 1 l 2", "DEL k", "INCRBY k 5", "EXPIRE k 5 GT", "WATCH k",
	"SET k v FROB", "OPEN c 5 UNLIMITED", "BALANCE a", "TRANSFER t a b 1 b a 2", "HOLD g a b 5 EX 1", "CAPTURE h 3",
	"RELEASE h", "LOOKUP h", "SETEX k 5 v", "GETEX k PXAT 5", "APPEND k v", "SETRANGE k 9 v", "GETRANGE k -5 2", "INCRBYFLOAT k 1e3",
	"RENAME k l", "COPY k l REPLACE", "TIME",
	"OPEN c -5 FLOOR -9 ASSET USD STRICT", "ALTER x a FLOOR NONE STATE FROZEN", "ACCOUNT a", "HOLD g a b 5 MEMO m", "ADJUST x h 20 EX 5",
	"POST p FORCE MEMO m LEGS a b ALL b a 1", "POST q HOLD h KEEP LEGS a b 3", "POST s REF r MEMO m LEGS a b 1", "POST r REFUND t LEGS b a 1", "LOOKUP t",
}

// runAmongMoney checks that a command, whatever it is, leaves 100 in the two
// accounts it finds, unless it opens a third, and has a reply that can travel.
func runAmongMoney(t *testing.T, c Command) {
	w := newLedgerWorld(t)
	for _, line := range []string{"OPEN a 100", "OPEN b 0", "HOLD h a b 10", "TRANSFER t a b 2", "SET k 1 EX 5"} {
		w.do(mustParse(t, line))
	}
	r := codec.NewReader(AppendReplies(nil, []Reply{w.do(c)}))
	if ReadReplies(r); r.Finish() != nil {
		t.Fatal("the reply does not decode")
	}
	accounts, total := 0, int64(0)
	for key, e := range w.stored {
		if key[0] == NamespaceAccount {
			var a money.Account
			schema.DecodeAccount(e.Key, e.Value, &a)
			accounts, total = accounts+1, total+a.Available+a.Held
		}
	}
	if accounts == 2 && total != 100 {
		t.Fatalf("100 became %d", total)
	}
}

func FuzzParse(f *testing.F) {
	for _, line := range fuzzLines {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		if c, err := Parse(words(line)); err == nil {
			runAmongMoney(t, c)
		}
	})
}

func FuzzReadCommand(f *testing.F) {
	for _, line := range fuzzLines {
		c := mustParse(f, line)
		f.Add(c.Body)
		script, _ := Script([]byte(line), words("k a b h"), nil, false)
		f.Add(script.Body)
		f.Add(Transaction([]Command{c, c}, []Watch{{Key: []byte("k"), Since: 2 * testEpoch}}).Body)
		f.Add(Transaction([]Command{c}, []Watch{{Key: []byte("k"), Since: 2 * testEpoch, Account: 1}}).Body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		r := codec.NewReader(Command{Body: body, Login: NewLogin("ann", false)}.Append(nil))
		if c := ReadCommand(r); r.Err() == nil {
			runAmongMoney(t, c)
		}
	})
}

func TestTheLeaderRefusesForgedCommands(t *testing.T) {
	pay := func(names string, amount int64) Command {
		return command.Draft{Code: command.OpTransfer, Names: words(names), Numbers: []int64{amount}}.Pack()
	}
	wrongNamespace := mustParse(t, "SET x 1")
	wrongNamespace.Body[4] = NamespaceAccount
	for name, c := range map[string]Command{
		"a negative amount":           pay("t a b", -1),
		"a payment to oneself":        pay("t a a", 1),
		"a leg without a payee":       pay("t a", 1),
		"a forced transfer":           command.Draft{Code: command.OpTransfer, Flags: command.FlagForce, Names: words("t a b"), Numbers: []int64{1}}.Pack(),
		"a transfer of all":           pay("t a b", command.AmountAll),
		"a refund of all":             command.Draft{Code: command.OpPostRefund, Names: words("t r a b"), Numbers: []int64{command.AmountAll}}.Pack(),
		"a reference that is missing": command.Draft{Code: command.OpPost, Flags: command.FlagRef, Names: words("t a b"), Numbers: []int64{1}}.Pack(),
		"an empty reference":          command.Draft{Code: command.OpHold, Flags: command.FlagRef, Names: words("t a b"), Numbers: []int64{1, 0}, Values: [][]byte{nil}}.Pack(),
		"a state that is none":        command.Draft{Code: command.OpAlter, Flags: command.FlagState, Names: words("t a"), Numbers: []int64{0, 4}}.Pack(),
		"a hold adjusted below zero":  command.Draft{Code: command.OpAdjust, Names: words("t h"), Numbers: []int64{-1, 0}}.Pack(),
		"a balance below the floor":   command.Draft{Code: command.OpOpen, Names: words("a"), Numbers: []int64{-2, -1}, Values: words("USD")}.Pack(),
		"a SET of an account":         wrongNamespace,
		"a script's stray id":         command.Draft{Code: command.OpEval, Names: words("a a b"), Values: words("source")}.Pack(),
		"a sweep":                     Sweep(words("kk")),
		"a nested transaction":        Transaction([]Command{Transaction(nil, nil)}, nil),
		"a write passed as read":      command.Draft{Code: command.OpExec, Flags: command.FlagReadOnly, Values: [][]byte{pay("t a b", 1).Body}}.Pack(),
	} {
		if c.Valid() {
			t.Errorf("%s is accepted", name)
		}
	}
	if !pay("t a b", 1).Valid() {
		t.Error("a good transfer is refused")
	}
}

func FuzzDecodeEntry(f *testing.F) {
	entry := Entry{Format: format.First, Times: Times{Time: testEpoch, Skew: 0, Uptime: 3}, Writes: 7, Effects: []Effect{{Key: []byte("ka"), Value: []byte("v"), Due: 5}, {Key: []byte("kb")}, {Key: []byte("kc"), Value: []byte{}}}}
	if decoded, _ := logentry.DecodeEntry(entry.Append(nil)); !reflect.DeepEqual(decoded, entry) {
		f.Fatalf("got %v, want %v", decoded, entry)
	}
	f.Add(entry.Append(nil))
	w := newLedgerWorld(f)
	for _, line := range []string{"OPEN a 100", "OPEN b 0", "HOLD h a b 10 EX 5", "TRANSFER t a b 2", "POST p LEGS a b 1", "CAPTURE h 3"} {
		w.execute(mustParse(f, line))
	}
	f.Add(w.x.Finish().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, _ := logentry.DecodeEntryHeader(data)
		entry, err := logentry.DecodeEntry(data)
		if err != nil {
			return
		}
		again, err := logentry.DecodeEntry(entry.Append(nil))
		if entry.Format >= format.Third { // effects that follow from postings come back in another order
			entry.Effects, again.Effects = sortedEffects(entry), sortedEffects(again)
		}
		entry.Notes, again.Notes = nil, nil
		if err != nil || !reflect.DeepEqual(again, entry) || header.Time != entry.Time || header.Writes != entry.Writes {
			t.Fatalf("%v came back as %v with header %v: %v", entry, again, header, err)
		}
	})
}

func FuzzReadReplies(f *testing.F) {
	f.Add(AppendReplies(nil, []Reply{OK, Nil(), Array(Integer(-1), Bulk(nil), Map(OK, replyNoHold)), {Kind: command.KindReceipt, Text: command.Receipt{}.Append(nil)}, {Kind: KindNilArray}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		replies := ReadReplies(r)
		if r.Err() != nil {
			return
		}
		encoded := AppendReplies(nil, replies)
		if again := ReadReplies(codec.NewReader(encoded)); !reflect.DeepEqual(again, replies) || len(encoded) > Array(replies...).Size() {
			t.Fatalf("%v came back as %v, in %d bytes", replies, again, len(encoded))
		}
	})
}

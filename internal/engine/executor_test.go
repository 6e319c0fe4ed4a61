package engine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
)

func TestEffectsOnOneKeyCoalesce(t *testing.T) {
	w := newWorld(t)
	w.expect("OPEN a 1000", "1")
	w.expect("OPEN b 0", "1")
	for i := range 1000 {
		w.execute(mustParse(t, fmt.Sprintf("TRANSFER %d a b 1", i)))
	}
	bound := w.x.Size()
	entry := w.commit()
	size := len(logentry.AppendEffects(nil, entry.Effects))
	records := slices.DeleteFunc(slices.Clone(entry.Effects), func(e Effect) bool { _, isBlock := posting.ParseKey(e.Key); return isBlock })
	if len(records) != 1002 || size > bound {
		t.Errorf("%d records, and effects of %d bytes; want 1002, and at most %d", len(records), size, bound)
	}
	w.expect("BALANCE a b", "[[0, 0], [1000, 0]]")
}

func TestAWatchSeesAChangeLaterInTheSameEntry(t *testing.T) {
	w := newWorld(t)
	w.execute(mustParse(t, "SET k 1"))
	watches := []Watch{{Key: []byte("k"), Since: Time(w.execute(mustParse(t, "WATCH k")).Int)}}
	exec := Transaction([]Command{mustParse(t, "INCR k")}, watches)
	for _, want := range []string{"[2]", "aborted"} {
		if got := show(w.execute(exec)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestMissing(t *testing.T) {
	w := newWorld(t)
	w.expect("OPEN a 10", "1")
	w.expect("OPEN b 0", "1")
	w.expect("HOLD h a b 1", "9")
	withHold := Records{"ih": w.stored["ih"].Value}
	for _, tc := range []struct {
		line string
		view Records
		want string
	}{
		{"SET k v EX 5", nil, "[]"},
		{"MSET k v l v", nil, "[]"},
		{"SET k v KEEPTTL", nil, "[kk]"},
		{"MGET k l k m", Records{"km": nil}, "[kk kl]"},
		{"TRANSFER t a b 1 b a 1", nil, "[it aa ab]"},
		{"CAPTURE h", nil, "[ih]"},
		{"CAPTURE h", withHold, "[aa ab]"},
		{"RELEASE h", withHold, "[aa]"},
		{"LOOKUP h", withHold, "[]"},
	} {
		if got := fmt.Sprintf("%s", Missing([]Command{mustParse(t, tc.line)}, tc.view)); got != tc.want {
			t.Errorf("%s: missing %s, want %s", tc.line, got, tc.want)
		}
	}
}

func TestAnUnfetchedIDIsNeverTakenForANewOne(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the transfer ran")
		}
	}()
	NewExecutor(Records{"aa": nil, "ab": nil}, Entry{}, testRetention, keyhash.Secret{1, 2}).Run(mustParse(t, "TRANSFER t a b 1"))
}

func TestLimitsOfOneCommand(t *testing.T) {
	name, value := strings.Repeat("n", MaxNameBytes), strings.Repeat("v", MaxValueBytes)
	for line, want := range map[string]error{
		"SET " + name + " " + value:                          nil,
		"SET n" + name + " v":                                command.ErrLongName,
		"SET k v" + value:                                    command.ErrLongValue,
		"TRANSFER t a b" + name + " 1":                       command.ErrLongName,
		"WATCH n" + name:                                     command.ErrLongName,
		"DEL" + strings.Repeat(" k", MaxWeight):              nil,
		"DEL" + strings.Repeat(" k", MaxWeight+1):            ErrTooHeavy,
		"TRANSFER t" + strings.Repeat(" a b 1", MaxWeight):   nil,
		"TRANSFER t" + strings.Repeat(" a b 1", MaxWeight+1): ErrTooHeavy,
	} {
		if _, err := Parse(words(line)); err != want {
			t.Errorf("%.40s (%d bytes): got %v, want %v", line, len(line), err, want)
		}
	}
	if _, err := Parse(append(words("MSET"), slices.Repeat(words("k "+value), 65)...)); err != ErrTooCostly {
		t.Errorf("MSET of 65 MiB: got %v", err)
	}
}

func TestLimitsOfATransaction(t *testing.T) {
	legs := mustParse(t, "TRANSFER t a b 1 b a 1")
	large := mustParse(t, "SET k "+strings.Repeat("v", MaxValueBytes))
	for _, tc := range []struct {
		command Command
		times   int
		refused bool
	}{{legs, MaxWeight / 2, false}, {legs, MaxWeight/2 + 1, true}, {large, 65, true}} {
		if _, refused := Transaction(slices.Repeat([]Command{tc.command}, tc.times), nil).Constant(); refused != tc.refused {
			t.Errorf("%d commands: refused is %v", tc.times, refused)
		}
	}
}

func TestWhatReadsOrWritesTooMuchHasNoEffect(t *testing.T) {
	w := newWorld(t)
	w.expect("SET big "+strings.Repeat("v", MaxValueBytes), "OK")
	incr, readAll := mustParse(t, "INCR n"), "MGET"+strings.Repeat(" big", 65)
	w.expect(readAll, show(ReplyTooLarge))
	for _, cmds := range [][]Command{
		{incr, mustParse(t, readAll)},
		append([]Command{incr}, slices.Repeat([]Command{mustParse(t, "EXPIRE big 100")}, 5000)...),
	} {
		if got := show(w.do(Transaction(cmds, nil))); got != show(command.ReplyTooCostly) {
			t.Errorf("got %.80s", got)
		}
		w.expect("EXISTS n", "0")
		w.expect("TTL big", "-1")
	}
}

// accountsOnly is a view in which every account is rich and every id is new.
type accountsOnly struct {
	Records
	account []byte
}

func (v accountsOnly) Lookup(key []byte) ([]byte, bool) {
	switch key[0] {
	case NamespaceAccount:
		return v.account, true
	case NamespaceID:
		return nil, true
	}
	return v.Records.Lookup(key)
}

const benchmarkBatch = 1000

// transferArgs has a 16-byte id. One payee gets a third of the payments.
func transferArgs(i int) [][]byte {
	payee := i*7919 + 1
	if i%3 == 0 {
		payee = 40_000_000
	}
	args := words(fmt.Sprintf("TRANSFER id acct:%d acct:%d 250", i*31, payee))
	args[1] = binary.BigEndian.AppendUint64(make([]byte, 8), uint64(i))
	return args
}

// BenchmarkTransfer times the leader's work for a transfer, given a view that
// costs nothing: the last check for missing keys, the run, and the encoding.
func BenchmarkTransfer(b *testing.B) { benchmarkLeader(b, transferArgs) }

// BenchmarkPost is BenchmarkTransfer for a POST of the same leg.
func BenchmarkPost(b *testing.B) {
	benchmarkLeader(b, func(i int) [][]byte {
		args := transferArgs(i)
		return slices.Concat(words("POST"), args[1:2], words("LEGS"), args[2:])
	})
}

// BenchmarkDecodeEntry times each log's work for a transfer: working out its effects from its posting.
func BenchmarkDecodeEntry(b *testing.B) {
	encoded := benchmarkLeader(b, transferArgs)
	b.ResetTimer()
	for done := 0; done < b.N; done += benchmarkBatch {
		if _, err := logentry.DecodeEntry(encoded); err != nil {
			b.Fatal(err)
		}
	}
}

// benchmarkLeader returns the last entry.
func benchmarkLeader(b *testing.B, args func(i int) [][]byte) (encoded []byte) {
	w := newLedgerWorld(b)
	w.expect("OPEN a 1000000000", "1")
	view := accountsOnly{Records{}, w.stored["aa"].Value}
	x := NewExecutor(view, w.last, testRetention, keyhash.Secret{1, 2})
	x.Activate(format.Newest)
	batch := Batch{Stream: x.Register()}
	for i := range benchmarkBatch {
		c, _ := Parse(args(i))
		batch.Commands = append(batch.Commands, c)
	}
	b.ReportAllocs()
	b.ResetTimer()
	for done := 0; done < b.N; done += benchmarkBatch {
		batch.Number, batch.Confirmed = batch.Number+1, batch.Number
		if missing := MissingForBatch(batch, x); missing != nil {
			b.Fatalf("missing %q", missing)
		}
		if replies, _ := x.RunBatch(batch); replies[0].Kind == KindError {
			b.Fatal(show(replies[0]))
		}
		entry := x.Finish()
		encoded = entry.Append(encoded[:0])
		for _, e := range entry.Effects {
			if e.Key[0] == NamespaceStream {
				view.Records[string(e.Key)] = e.Value
			}
		}
	}
	b.ReportMetric(float64(len(encoded))/benchmarkBatch, "logged-B/op")
	return encoded
}

// BenchmarkParseTransfer times the gateway's work for a transfer.
func BenchmarkParseTransfer(b *testing.B) {
	args := transferArgs(1)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Parse(args); err != nil {
			b.Fatal(err)
		}
	}
}

// A record keeps this hash for a day, so a change to it would refuse every retry across an upgrade.
func TestFingerprintsNeverChangeAndNeedTheSecret(t *testing.T) {
	of := func(secret keyhash.Secret, line string) string {
		return fmt.Sprintf("%x", (&machine{secret: secret}).fingerprint(mustParse(t, line).Body))
	}
	for line, want := range map[string]string{"TRANSFER t a b 1 b c 2": "ee7757acb1f18991a505c2cd", "HOLD h a b 1 EX 5": "6e4b5aef2f023029d59046eb"} {
		if got := of(keyhash.Secret{1, 2}, line); got != want || got == of(keyhash.Secret{1, 3}, line) {
			t.Errorf("%s has the fingerprint %s", line, got)
		}
	}
}

func TestWithoutRoomCommandsMayOnlyReadAndDelete(t *testing.T) {
	w := newWorld(t)
	w.expect("MSET k 1 l 2 m 3 n 4", "OK")
	w.expect("OPEN a 10", "1")
	w.expect("OPEN b 0", "1")
	w.expect("TRANSFER t a b 1", "9")
	w.x.RefuseGrowth("no room")
	w.execute(mustParse(t, "DEL n")) // so that the SET below replaces an effect of the open entry
	for _, c := range []Command{
		mustParse(t, "SET n 5"), mustParse(t, "INCR k"), mustParse(t, "TRANSFER u a b 1"), mustParse(t, "RENAME k o"),
		Transaction([]Command{mustParse(t, "DEL k"), mustParse(t, "SET o 1")}, nil),
	} {
		if got := w.execute(c); !strings.Contains(show(got), "UNAVAILABLE no room") {
			t.Errorf("got %s", show(got))
		}
	}
	w.commit()
	w.expect("EXISTS k l m n o", "3")
	w.expect("TRANSFER t a b 1", "9")
	w.expect("DEL k l", "2")
	w.x.RefuseGrowth("")
	w.expect("TRANSFER u a b 1", "8")
}

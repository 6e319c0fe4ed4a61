package engine

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/lab/golden"
)

// goldenCommands has every command, with & between those of a transaction. Only the newest format's file is written from it.
const goldenCommands = `OPEN bank 0 UNLIMITED; OPEN a 100; OPEN b 0; BALANCE a b
TRANSFER t1 a b 30; TRANSFER t2 bank a 7 a b 2; TRANSFER t3 b a 99; TRANSFER t4 a nobody 1; LOOKUP t1
HOLD h1 a b 10 EX 60; HOLD h2 a b 5; HOLD h3 a b 4; HOLD h4 a b 999; CAPTURE h1 3; CAPTURE h2; RELEASE h3; RELEASE h5
SET k v; SET k v NX; SET k v XX GET EX 60; SET k w KEEPTTL; SET k v PX 900; GET k; STRLEN k; TYPE k; TTL k; PTTL k
MSET k 1 l 2; MSETNX m 1 n 2; SETNX o 1; MGET k l; EXISTS k l; INCR k; DECR k; INCRBY k 5; DECRBY k 2
EXPIRE k 60; PEXPIRE l 900; PERSIST k; GETDEL l; DEL m n
SETEX k 60 v; PSETEX k 900 v; GETSET k 1; GETEX k EX 60; GETEX k PERSIST; APPEND k 0; SETRANGE k 1 5; GETRANGE k 0 1; SUBSTR k 0 1; INCRBYFLOAT k 0.5
TOUCH k; WATCH k; RENAME k l; RENAMENX l m; COPY m n; UNLINK m; EXPIREAT n 1900000000; PEXPIREAT n 1900000000001 GT; EXPIRETIME n; PEXPIRETIME n; TIME
OPEN c -5 FLOOR -9 ASSET USD STRICT; ACCOUNT c; ALTER x1 c FLOOR NONE STATE NODEBIT; HOLD h6 a b 9 MEMO m; ADJUST x2 h6 8 EX 60
POST p1 MEMO m LEGS a b 1 b a ALL; POST p2 HOLD h6 KEEP LEGS a b 2; POST p3 REFUND p2 FORCE LEGS b a 1; POST p4 LEGS a c 1
INCR n & GET n & TRANSFER t5 a b 1; EVAL source key argument; RESEND & TRANSFER t6 a b 999
TRANSFER t7 bank a 2000; HOLD h7 a b UPTO 9999; ADJUST x3 h7 BY -900; POST p5 HOLD h7 KEEP LEGS a b 5 a b 0; POST p6 REFUND h7 DRAWS LEGS b a 1; RELEASE h7; POST p7 HOLD h7 LATE LEGS a b 2
OPEN d 50 DAILY 20 MONTHLY 30 CEILING 60 ZONE +05:30; HOLD h8 d b 15; TRANSFER t8 d b 6; TRANSFER t9 a d 11; RELEASE h8; ALTER x4 d DAILY NONE ZONE -03:00
IMPORT ACCOUNT 5 e USD 1 2; IMPORT HOLD 0 2 h9 e c 3 2; RESEND AT 1000000000000 & OPEN f 0`

func goldenCommand(t testing.TB, text string) Command {
	if args := words(text); string(args[0]) == "EVAL" {
		c, _ := Script(args[1], args[2:3], args[3:], false)
		return c
	}
	var parts []Command
	for part := range strings.SplitSeq(text, " & ") {
		parts = append(parts, mustParse(t, part))
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return Transaction(parts, nil)
}

// transcribe runs commands in a format, and gives for each its packed form and the entry that it made.
func transcribe(t *testing.T, v format.Version, commands []string) (lines []string) {
	w := newWorld(t)
	w.x.Activate(v)
	for _, text := range commands {
		lines = append(lines, w.transcribe(text))
	}
	return lines
}

func (w *world) transcribe(text string) string {
	c := goldenCommand(w.t, text)
	if !c.ReadOnly() && c.Code() != command.OpEval { // a script writes only what its commands do
		w.execute(c)
	}
	return fmt.Sprintf("%s\t%x\t%x\n", text, c.Append(nil), w.commit().Append(nil))
}

// expectOlderEntries checks the lines of a format that no executor writes any more. Its entries must still be
// read whole, and leave the records that the same commands leave today, as far as that format had them.
func expectOlderEntries(t *testing.T, v format.Version, lines []string) {
	w, older := newWorld(t), map[string]Effect{}
	for _, line := range lines {
		parts := strings.Split(strings.TrimSpace(line), "\t")
		encoded, _ := hex.DecodeString(parts[2])
		entry, err := logentry.DecodeEntry(encoded)
		if err != nil || !bytes.Equal(entry.Append(nil), encoded) {
			t.Fatalf("the entry of %s is read as %+v, %v", parts[0], entry, err)
		}
		for _, e := range entry.Effects {
			if older[string(e.Key)] = e; e.Value == nil {
				delete(older, string(e.Key))
			}
		}
		w.transcribe(parts[0])
	}
	if v < format.Third {
		w.beforeTheLedger()
	}
	for name, want := range older {
		if got := w.stored[name]; !bytes.Equal(got.Value, want.Value) {
			t.Errorf("%q was %x, and is now %x", name, want.Value, got.Value)
		}
	}
	if len(w.stored) != len(older) {
		t.Errorf("there were %d records, and are now %d", len(older), len(w.stored))
	}
}

// While the last release's format is active, a command must make the very bytes that it made in that release.
func TestTheEntriesOfEachFormatAreStillReadOrWritten(t *testing.T) {
	golden.Each(t, "commands.txt", func(t *testing.T) []byte {
		commands := strings.Split(strings.ReplaceAll(goldenCommands, "\n", "; "), "; ")
		for _, spec := range command.Table {
			if !slices.ContainsFunc(commands, func(c string) bool { return strings.EqualFold(strings.Fields(c)[0], spec.Name) }) {
				t.Errorf("goldenCommands lacks %s", spec.Name)
			}
		}
		return []byte(strings.Join(transcribe(t, format.Newest, commands), ""))
	}, func(t *testing.T, v format.Version, text []byte) {
		want := slices.Collect(strings.Lines(string(text)))
		if v < format.Oldest {
			expectOlderEntries(t, v, want)
			return
		}
		var commands []string
		for _, line := range want {
			commands = append(commands, line[:strings.IndexByte(line, '\t')])
		}
		for i, got := range transcribe(t, v, commands) {
			if got != want[i] {
				t.Fatalf("was\n%sand is now\n%s", want[i], got)
			}
		}
	})
}

package engine

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"holdout/internal/format"
)

// These tests follow the runbook HoldoutExpiryPaused to the letter. Its client knows only what it sent, and what it was answered.

// followedRules are the sentences of the runbook that runbookClient carries out.
var followedRules = []string{
	"Leave out what was refused, and an OPEN that answered 0 at its first attempt.",
	"Replace ALL and UPTO by the amounts in the receipt's `amount` and `all`.",
	"Keep every leg of 0, but if ALL makes the first leg 0, drop the legs before the first that moved money, or the command if none did.",
	"Give each CAPTURE the amount that it paid, and replace a script by the commands that it ran. Of a MULTI or a script, keep only the parts that succeeded.",
	"So first read its key, or LOOKUP a payment in its MULTI that repeated no earlier write. If it has survived, leave it out, with all earlier writes of that key.",
	"RESEND an ALTER with a new id, for its floor and limits, except those that a later ALTER on any list sets.",
	"Unless the error says `only the limits differ`, also pay in the balance from an UNLIMITED account.",
	"Send that command alone, without RESEND, exactly as you first sent it, with any ALL or UPTO.",
	"If it succeeds, that command has survived, so RESEND the rest of its MULTI without it. If it gets IDCONFLICT too, another command has taken the id: use a new one",
	"Once a write has a new id, every later command that names it must name the new one: CAPTURE, RELEASE, ADJUST, POST with HOLD, and a refund, which also drops its AT.",
}

func TestTheRunbookSaysWhatItsTestsFollow(t *testing.T) {
	runbook, err := os.ReadFile("../../docs/runbooks.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, rule := range followedRules {
		if !strings.Contains(string(runbook), rule) {
			t.Errorf("the runbook no longer says %q", rule)
		}
	}
}

// answered is a command that succeeded, alone or as a part.
type answered struct {
	line  string
	reply Reply
}

func (a answered) pair(name string) string {
	for pair := range slices.Chunk(a.reply.Items, 2) {
		if string(pair[0].Text) == name {
			return string(pair[1].Text)
		}
	}
	return ""
}

// named is step 3. It is empty for a command that is dropped.
func (a answered) named() string {
	w := strings.Fields(a.line)
	if w[0] == "CAPTURE" {
		return fmt.Sprint("CAPTURE ", w[1], " ", a.reply.Int)
	} else if at := slices.Index(w, "UPTO"); at > 0 {
		return strings.Join(slices.Replace(w, at, at+2, a.pair("amount")), " ")
	}
	first := slices.Index(w, "LEGS") + 1
	if first == 0 {
		return a.line
	}
	later := strings.Fields(a.pair("all"))
	for i := first + 2; i < len(w); i += 3 {
		if w[i] == "ALL" && i == first+2 {
			w[i] = a.pair("amount")
		} else if w[i] == "ALL" && len(later) > 0 {
			w[i], later = later[0], later[1:]
		}
	}
	for w[first+2] == "0" {
		if w = slices.Delete(w, first, first+3); len(w) == first {
			return ""
		}
	}
	return strings.Join(w, " ")
}

type runbookClient struct {
	*world
	list    [][]answered
	renamed []string // the ids that others have taken
}

// write sends a line, which is a script if it begins with EVAL, and does step 2 for it.
func (c *runbookClient) write(line string) {
	var parts []string
	var replies []Reply
	if source, isScript := strings.CutPrefix(line, "EVAL "); isScript {
		parts = strings.Split(source, ";")
		script, _ := Script([]byte(source), words(strings.ReplaceAll(source, ";", " ")), nil, false)
		c.x.Interpret(everyReply{})
		replies = c.do(script).Items
	} else if parts = strings.Split(line, ";"); len(parts) > 1 {
		replies = c.do(parseLine(c.t, line)).Items
	} else {
		replies = []Reply{c.do(parseLine(c.t, line))}
	}
	var succeeded []answered
	for i, part := range parts {
		if refused := replies[i].Kind == KindError; refused != strings.Contains(part, "refused") {
			c.t.Fatalf("%s gets %s", part, show(replies[i]))
		} else if !refused && (!strings.HasPrefix(part, "OPEN") || replies[i].Int == 1) {
			succeeded = append(succeeded, answered{part, replies[i]})
		}
	}
	c.list = append(c.list, succeeded)
}

// everyReply runs a script whose commands semicolons divide, and returns all their replies.
type everyReply struct{}

func (everyReply) Run(r *ScriptRun) (all Reply, failed bool) {
	var replies []Reply
	for line := range strings.SplitSeq(string(r.Source), ";") {
		reply, _ := r.Call(words(line))
		replies = append(replies, reply)
	}
	return Array(replies...), false
}

// isOfTheKey tells the writes of the one plain key that these tests have.
func isOfTheKey(a answered) bool { return strings.Contains(a.line, " count ") }

// resendAll is step 4.
func (c *runbookClient) resendAll() {
	survived := -1 // the last write of the key that is known to have
	for i, write := range c.list {
		if len(write) > 1 && slices.ContainsFunc(write, isOfTheKey) && c.do(mustParse(c.t, "LOOKUP "+strings.Fields(write[0].line)[1])).Kind != KindNil {
			survived = i
		}
	}
	for i, write := range c.list {
		if i > survived || !slices.ContainsFunc(write, isOfTheKey) {
			c.resend(slices.Clone(write), c.list[i+1:])
		}
	}
}

var blamed = regexp.MustCompile(`^ERR .* command (\d+) of its MULTI got: (\w+)`)

// resend sends one write, and follows the table. The writes come in their order, so none waits for another.
func (c *runbookClient) resend(write []answered, later [][]answered) {
	write = slices.DeleteFunc(write, func(a answered) bool { return a.named() == "" })
	for i := range write {
		write[i].line = c.withNewIDs(write[i].line)
	}
	if len(write) == 0 {
		return
	}
	line := "RESEND"
	for _, part := range write {
		line += ";" + part.named()
	}
	reply := c.do(parseLine(c.t, line))
	if reply.Kind == KindArray {
		return
	}
	match := blamed.FindStringSubmatch(string(reply.Text))
	if match == nil {
		c.t.Fatalf("%.200s gets %s", line, show(reply))
	}
	number, _ := strconv.Atoi(match[1])
	part := &write[number-2]
	switch w := strings.Fields(part.line); match[2] {
	case "IDCONFLICT":
		switch code := c.send(part.line); code {
		case "":
			write = slices.Delete(write, number-2, number-1)
		case "IDCONFLICT":
			c.renamed = append(c.renamed, w[1])
		default:
			c.t.Fatalf("%.200s, sent as at first, gets %s", part.line, code)
		}
	case "EXISTS":
		write = slices.Replace(write, number-2, number-1, insteadOfOPEN(w, string(reply.Text), later)...)
	default:
		c.t.Fatalf("%.200s gets %s", line, show(reply))
	}
	c.resend(write, later)
}

func (c *runbookClient) withNewIDs(line string) string {
	w := strings.Fields(line)
	for i := 0; i < len(w); i++ {
		if !slices.Contains(c.renamed, w[i]) {
			continue
		}
		if w[i] += "-anew"; i+1 < len(w) && w[i+1] == "AT" {
			w = slices.Delete(w, i+1, i+3)
		}
	}
	return strings.Join(w, " ")
}

// insteadOfOPEN takes the words of one whose options all have a value.
func insteadOfOPEN(w []string, failure string, later [][]answered) (parts []answered) {
	options := ""
	for option := range slices.Chunk(w[3:], 2) {
		if !slices.ContainsFunc(slices.Concat(later...), func(a answered) bool {
			alter := strings.Fields(a.line)
			return alter[0] == "ALTER" && alter[2] == w[1] && slices.Contains(alter, option[0])
		}) {
			options += " " + strings.Join(option, " ")
		}
	}
	if options != "" {
		parts = append(parts, answered{line: "ALTER terms-" + w[1] + " " + w[1] + options})
	}
	if w[2] != "0" && !strings.Contains(failure, "only the limits differ") {
		parts = append(parts, answered{line: fmt.Sprintf("TRANSFER balance-%s mint %s %s", w[1], w[1], w[2])})
	}
	return parts
}

// everyKindOfWrite has $cursor for that of the first receipt. A command with the word "refused" is so.
func everyKindOfWrite() []string {
	return []string{
		"POST fee LEGS a b 10 a c 0",
		"OPEN limited 0 DAILY 1000 CEILING 5000", "OPEN funded 500 FLOOR -5 MONTHLY 4000 DAILY 3000 ZONE +01:00", "OPEN a 0", "ALTER lower funded DAILY 2000",
		"SET count 5", "TRANSFER plain funded limited 7;INCRBY count 1",
		"TRANSFER two a b 1 b c 1", "POST forced FORCE MEMO chargeback REF r LEGS c a 3",
		"POST nothing LEGS c a ALL", "POST first-is-0 LEGS c a ALL c b 0 b c ALL", "POST later-is-0 LEGS c a 1 b a ALL c b ALL",
		"POST sweep LEGS a b 1" + strings.Repeat(" limited c ALL c limited ALL", 30),
		"HOLD whole a b 5 EX 5", "CAPTURE whole", "HOLD part a b 5", "CAPTURE part 2", "HOLD back a b 5", "RELEASE back", "RELEASE early",
		"HOLD most limited b UPTO 100", "ADJUST less most BY -1", "POST draw HOLD most KEEP LEGS limited b 2 limited c 0", "ADJUST set most 2", "POST last HOLD most LEGS limited b 1",
		"HOLD slow a b 9 EX 5", expiry, "POST late HOLD slow LATE LEGS a b 8",
		"POST by-id REFUND fee LEGS b a 1", "POST by-cursor REFUND fee AT $cursor LEGS b a 2", "POST by-hold REFUND most DRAWS LEGS b limited 3", "POST of-sweep REFUND sweep LEGS b a 1",
		"TRANSFER in-multi a b 1;TRANSFER refused c b 900;POST all-in-multi LEGS a b 1 limited a ALL;INCRBY count 10",
		"EVAL TRANSFER in-script a b 1;HOLD up-to a b UPTO 3;CAPTURE up-to;POST all-in-script LEGS b a ALL;INCRBY count 100",
		"HOLD again a b 4", "POST repeated LEGS a c 1 c b ALL", "CAPTURE again;POST repeated LEGS a c 1 c b ALL",
		"ALTER freeze limited STATE FROZEN CEILING NONE",
	}
}

func TestTheRunbookBringsBackEveryKindOfWriteExactlyOnce(t *testing.T) {
	writes := everyKindOfWrite()
	others := []string{"OPEN limited 0", "OPEN funded 0", "OPEN sink 0", "HOLD part mint sink 9", "HOLD back mint sink 9", "HOLD most mint sink 9"}
	for _, id := range []string{"fee", "two", "first-is-0"} {
		others = append(others, "TRANSFER "+id+" mint sink 1")
	}
	for _, v := range []format.Version{format.Fifth, format.Sixth} {
		for survivors := range len(writes) + 1 {
			for _, meanwhile := range [][]string{nil, others} {
				c := runbookClient{world: newBank(t, v)}
				c.expectCode("", "OPEN c 0", "OPEN mint 0 UNLIMITED")
				var backup *world
				for i, line := range append(writes, expiry) {
					if i == survivors {
						backup = c.restored()
						backup.failOverIn(v)
					}
					if line == expiry {
						c.resumeAndSweep()
					} else if i == 0 {
						c.write(line)
					} else {
						c.write(strings.ReplaceAll(line, "$cursor", c.list[0][0].pair("cursor")))
					}
				}
				want := c.books()
				c.world = backup
				for _, line := range meanwhile { // other clients open the accounts, and take ids, unless those have survived
					c.send(line)
				}
				c.resendAll()
				if c.resumeAndSweep(); c.books() != want {
					t.Fatalf("in format %d, with %d survivors and after %q, the books are\n%s\nand were\n%s", v, survivors, meanwhile, c.books(), want)
				}
			}
		}
	}
}

func (w *world) books() (text string) {
	for _, read := range []string{"ACCOUNT a", "ACCOUNT b", "ACCOUNT c", "ACCOUNT limited", "ACCOUNT funded", "GET count"} {
		text += read + ": " + show(w.do(mustParse(w.t, read))) + "\n"
	}
	return text
}

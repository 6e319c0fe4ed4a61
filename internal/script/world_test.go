package script

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
)

// world is a leader that fetches only what is asked for, and a gateway that pays what it is told.
type world struct {
	t               testing.TB
	stored, fetched engine.Records
	x               *engine.Executor
	attempts, paid  int // for the last command
}

func newWorld(t testing.TB) *world {
	w := &world{t: t, stored: engine.Records{}, fetched: engine.Records{}}
	w.x = engine.NewExecutor(w.fetched, engine.Entry{Times: engine.Times{Time: engine.Time(1_800_000_000 * time.Second)}}, time.Hour, keyhash.Secret{1, 2})
	w.x.Interpret(NewInterpreter())
	return w
}

func (w *world) run(c engine.Command) engine.Reply {
	const firstLimit = 128
	cost := c.Cost()
	c, w.attempts, w.paid = c.Limited(firstLimit), 0, cost.Fixed+firstLimit*cost.Values
	for {
		r := codec.NewReader(c.Append(nil))
		if c = engine.ReadCommand(r); r.Finish() != nil {
			w.t.Fatal("the leader refuses the command")
		}
		for range 2 {
			for _, key := range engine.Missing([]engine.Command{c}, w.x) {
				w.fetched[string(key)] = w.stored[string(key)]
			}
		}
		r = codec.NewReader(engine.AppendReplies(nil, []engine.Reply{w.x.Run(c)}))
		replies, effects := engine.ReadReplies(r), w.x.Finish().Effects
		if w.attempts++; r.Finish() != nil || w.attempts > 10 {
			w.t.Fatalf("attempt %d: %v", w.attempts, r.Finish())
		}
		clear(w.fetched)
		for _, e := range effects {
			w.stored[string(e.Key)] = e.Value
		}
		if replies[0].Kind != engine.KindDeferred {
			return replies[0]
		}
		need := replies[0].Need()
		c, w.paid = c.Limited(2*need.Longest), w.paid+cost.Fixed+need.Total
	}
}

func words(line string) (args [][]byte) {
	for word := range strings.FieldsSeq(line) {
		args = append(args, []byte(word))
	}
	return args
}

func (w *world) must(c engine.Command, err error) engine.Command {
	if err != nil {
		w.t.Fatal(err)
	}
	return c
}

func (w *world) script(source, keys, args string) engine.Command {
	return w.must(engine.Script([]byte(source), words(keys), words(args), false))
}

func (w *world) expect(c engine.Command, want string) {
	w.t.Helper()
	if got := show(w.run(c)); !strings.HasPrefix(got, want) || want[0] != '-' && got != want {
		w.t.Errorf("got %.200s, want %s", got, want)
	}
}

// do takes lines of "COMMAND => reply". The start of an error stands for all of it.
func (w *world) do(lines ...string) {
	w.t.Helper()
	for _, line := range lines {
		command, want, _ := strings.Cut(line, " => ")
		w.expect(w.must(engine.Parse(words(command))), want)
	}
}

func show(r engine.Reply) string {
	switch r.Kind {
	case engine.KindInteger:
		return fmt.Sprint(r.Int)
	case engine.KindStatus:
		return string(r.Text)
	case engine.KindError:
		return "-" + string(r.Text)
	case engine.KindBulk:
		return strconv.Quote(string(r.Text))
	case engine.KindNil:
		return "nil"
	}
	var items []string
	for _, item := range r.Items {
		items = append(items, show(item))
	}
	return fmt.Sprint(items)
}

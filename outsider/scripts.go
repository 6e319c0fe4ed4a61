package main

import (
	_ "embed"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/anishathalye/porcupine"
)

// The script workload races scripts, and the commands that rewrite a key's value, name or deadline, in a new world for each episode.
// Half of its clients time out and send again. The others are patient, so that a command which ran twice cannot pass for a retry.

//go:embed testdata/scripts.txt
var scriptsTranscript string

// interpreter runs each of its arguments as a command, and returns the last reply. So the model needs no Lua.
// TRY catches the error of the command behind it, FAIL raises one, and SPIN uses up the budget.
const interpreter = `local last
for _, line in ipairs(ARGV) do
  local words = {}
  for word in string.gmatch(line, '%S+') do words[#words+1] = word end
  if words[1] == 'FAIL' then error('on purpose')
  elseif words[1] == 'SPIN' then for i = 1, tonumber(words[2]) do end
  elseif words[1] == 'TRY' then last = redis.pcall(unpack(words, 2))
  else last = redis.call(unpack(words)) end
end
return last --`

const (
	longSpin    = "SPIN 20000"   // within the budget, but more than a gateway pays for at first, so the script is undone and sent again
	endlessSpin = "SPIN 1000000" // beyond the budget
	farDeadline = "9000000000000"
)

// withScripts adds these clients to a story, and those of withRetries.
func withScripts(faults func(*stage)) func(*stage) {
	return withRetries(func(s *stage) {
		for _, gateway := range slices.Repeat(entries, 4) {
			s.crowd.spawn("script", gateway, scripter(s.gateways()))
		}
		faults(s)
	})
}

func scripter(gateways []string) func(*client) func() {
	return func(c *client) func() {
		count := 0
		return func() {
			count++
			g := fmt.Sprintf("script:%s:%d", c.name, count)
			if !c.do(multi(g, "", cmd("OPEN %s:a 100", g), cmd("OPEN %s:b 0", g), cmd("SET %s:x 1 GET", g))).definite() {
				c.rest(100)
				return
			}
			draw, patient := pick(c.Rand, randomPayment, randomRewrite), c.IntN(2) == 0
			for range 2 {
				var rivals sync.WaitGroup
				first := draw(c.Rand, g)
				for _, request := range []command{first, pick(c.Rand, first, draw(c.Rand, g), draw(c.Rand, g))} {
					rival := c.twin(pick(c.Rand, c.gateway, pick(c.Rand, gateways...)))
					rival.Rand = rand.New(rand.NewPCG(c.Uint64(), 0))
					rivals.Go(func() {
						defer rival.hangUp()
						if patient {
							rival.pipeline(single(g, "", request), viewScript(g, "behind"))
						} else {
							rival.insist(g, request, gateways)
						}
					})
				}
				rivals.Wait()
				c.do(viewScript(g, "read"))
			}
		}
	}
}

// script is an EVAL of these lines, in which $ stands for the group. Now and then its source is one that nobody has seen.
func script(r *rand.Rand, g string, lines ...string) command {
	source := interpreter
	if r.IntN(30) == 0 {
		source += g
	}
	words := slices.Concat(command{"EVAL", source, "7", "$", "$:u", "$:a", "$:b", "$:n", "$:x", "$:y"}, lines)
	for i := 2; i < len(words); i++ {
		words[i] = strings.ReplaceAll(words[i], "$", g)
	}
	return words
}

// randomPayment marks an order, the key y, as paid. The payer can afford only one of the larger amounts.
func randomPayment(r *rand.Rand, g string) command {
	pay, other := "TRANSFER $ $:a $:b "+pick(r, "60", "60", "60", "101"), "TRANSFER $:u $:a $:b 70"
	const mark, count = "SET $:y paid GET", "INCR $:n"
	if r.IntN(6) == 0 {
		return cmd("%s", strings.ReplaceAll(pick(r, pay, other), "$", g))
	}
	return script(r, g, pick(r,
		[]string{pay, mark},
		[]string{mark, count, pay},
		[]string{count, pay, longSpin, mark},
		[]string{mark, pay, other},
		[]string{mark, pay, pick(r, "FAIL", "FAIL", "FAIL", endlessSpin)},
		[]string{count, "TRY " + pay},
		[]string{"TRY " + other, count, pick(r, pay, "FAIL")},
		[]string{"HOLD $ $:a $:b 60", mark, pick(r, count, "CAPTURE $ 4", other)},
		[]string{count, pick(r, "CAPTURE $", "RELEASE $")})...)
}

// randomRewrite is one command on the keys x and y, or a script of two.
func randomRewrite(r *rand.Rand, g string) command {
	line := func() string {
		keys := pick(r, [2]string{"$:x", "$:y"}, [2]string{"$:x", "$:y"}, [2]string{"$:y", "$:x"})
		return strings.NewReplacer("K", keys[0], "J", keys[1]).Replace(pick(r, "APPEND K 2", "SETRANGE K 1 3", "GETRANGE K 1 -1",
			"RENAME K J", "RENAMENX K J", "COPY K J", "COPY K J REPLACE", "GETEX K PXAT "+farDeadline, "GETEX K PERSIST", "INCRBYFLOAT $:n 1"))
	}
	if r.IntN(3) == 0 {
		return script(r, g, line(), line())
	}
	return cmd("%s", strings.ReplaceAll(line(), "$", g))
}

func viewScript(g, role string) op {
	return multi(g, role, cmd("LOOKUP %s", g), cmd("LOOKUP %s:u", g), cmd("BALANCE %[1]s:a %[1]s:b", g),
		cmd("MGET %[1]s:n %[1]s:x %[1]s:y", g), cmd("PEXPIRETIME %s:x", g), cmd("PEXPIRETIME %s:y", g))
}

func auditScript(g string, _ []op) []op { return []op{viewScript(g, audit)} }

func judgeScript(v *verdict, h *history, g string, ops []op) {
	result := linearize(h.asGiven(ops))
	v.check(scripted, result == porcupine.Ok, "Porcupine says %s of %s: %s", result, g, func() string {
		return list(ops, func(o op) string {
			if c := o.Commands[0]; c[0] == "EVAL" {
				o.Commands = []command{c[3+atoi(c[2]):]}
			}
			return "\n\t" + strings.ReplaceAll(o.String(), g, "$")
		})
	}())
}

// eval is what docs/scripts.md says of a script: one that fails leaves nothing, except its refused ids if it fails by a refusal.
func (w world) eval(lines []string) (last string) {
	draft := w.clone()
	for _, line := range lines {
		if line == "FAIL" || line == endlessSpin {
			return "-ERR"
		} else if line == longSpin {
			continue
		}
		line, caught := strings.CutPrefix(line, "TRY ")
		if last = draft.run(strings.Fields(line)); caught || !strings.HasPrefix(last, "-") {
			continue
		}
		for id, d := range draft.ids {
			if d.state == "refused" && (last == "-NOFUNDS" || last == "-NOACCOUNT") {
				w.ids[id] = d
			}
		}
		return last
	}
	clear(w.keys)
	maps.Copy(w.keys, draft.keys)
	maps.Copy(w.accounts, draft.accounts)
	maps.Copy(w.ids, draft.ids)
	return last
}

// rewrite models the commands of randomRewrite. A key's deadline is kept as another key, under a name that no client uses.
func (w world) rewrite(c command) string {
	const until = " until"
	key := c[1]
	value, exists := w.keys[key]
	switch c[0] {
	case "APPEND":
		w.keys[key] += c[2]
		return integer(int64(len(w.keys[key])))
	case "SETRANGE": // always one byte, at offset 1
		w.keys[key] = (value + "\x00")[:1] + c[3] + value[min(2, len(value)):]
		return integer(int64(len(w.keys[key])))
	case "GETRANGE": // always from offset 1 to the end
		return fmt.Sprintf("%q", value[min(1, len(value)):])
	case "INCRBYFLOAT": // always by 1
		w.run(command{"INCR", key})
		return w.get(key)
	case "GETEX":
		if delete(w.keys, key+until); exists && c[2] == "PXAT" {
			w.keys[key+until] = c[3]
		}
		return w.get(key)
	case "PEXPIRETIME":
		if deadline, expires := w.keys[key+until]; expires {
			return ":" + deadline
		}
		return map[bool]string{true: ":-1", false: ":-2"}[exists]
	case "RENAME", "RENAMENX", "COPY":
		_, taken := w.keys[c[2]]
		if !exists && c[0] != "COPY" {
			return "-ERR"
		} else if !exists || taken && c[0] != "RENAME" && len(c) == 3 {
			return ":0"
		}
		for _, suffix := range []string{"", until} {
			delete(w.keys, c[2]+suffix)
			if moved, there := w.keys[key+suffix]; there {
				w.keys[c[2]+suffix] = moved
			}
			if c[0] != "COPY" {
				delete(w.keys, key+suffix)
			}
		}
		return map[bool]string{true: "+OK", false: ":1"}[c[0] == "RENAME"]
	}
	panic(fmt.Sprint("the model lacks ", c))
}

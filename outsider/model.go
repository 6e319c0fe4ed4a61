package main

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
)

// A world is the documented meaning of the commands, for a few keys, accounts and ids, without time.
// Its replies are in the form of outcome.
type world struct {
	keys     map[string]string
	accounts map[string]account
	ids      map[string]decision
}

type account struct{ available, held int64 }

type decision struct {
	request, first, state string
	from, to              string
	amount, paid          int64
}

func newWorld() world {
	return world{map[string]string{}, map[string]account{}, map[string]decision{}}
}

func (w world) clone() world {
	return world{maps.Clone(w.keys), maps.Clone(w.accounts), maps.Clone(w.ids)}
}

func (w world) equal(o world) bool {
	return maps.Equal(w.keys, o.keys) && maps.Equal(w.accounts, o.accounts) && maps.Equal(w.ids, o.ids)
}

func integer(n int64) string { return ":" + strconv.FormatInt(n, 10) }

func list[T any](of []T, show func(T) string) string {
	parts := make([]string, len(of))
	for i, item := range of {
		parts[i] = show(item)
	}
	return "[" + strings.Join(parts, " ") + "]"
}

// outcome keeps what the documents fix of a reply: of an error its code, of a LOOKUP its state.
func outcome(c command, r reply) string {
	switch {
	case r.Kind == '-':
		return "-" + r.code()
	case c[0] == "LOOKUP":
		return r.state()
	}
	return r.String()
}

func (w world) run(c command) string {
	switch c[0] {
	case "OPEN":
		if _, exists := w.accounts[c[1]]; exists {
			return ":0"
		}
		w.accounts[c[1]] = account{available: atoi(c[2])}
		return ":1"
	case "BALANCE":
		return list(c[1:], w.balance)
	case "TRANSFER", "HOLD":
		return w.decide(c)
	case "CAPTURE", "RELEASE":
		return w.settle(c)
	case "LOOKUP":
		return w.ids[c[1]].state
	case "EVAL": // always of the interpreter
		return w.eval(c[3+atoi(c[2]):])
	}
	return w.runOnKeys(c)
}

func (w world) runOnKeys(c command) string {
	old := w.get(c[1])
	switch c[0] {
	case "GET":
		return old
	case "MGET":
		return list(c[1:], w.get)
	case "GETDEL":
		delete(w.keys, c[1])
		return old
	case "SET": // always with GET
		w.keys[c[1]] = c[2]
		return old
	case "INCR":
		n := atoi(w.keys[c[1]]) + 1
		w.keys[c[1]] = strconv.FormatInt(n, 10)
		return integer(n)
	case "MSET":
		w.keys[c[1]], w.keys[c[3]] = c[2], c[4]
		return "+OK"
	case "MSETNX":
		if old != "nil" || w.get(c[3]) != "nil" {
			return ":0"
		}
		w.keys[c[1]], w.keys[c[3]] = c[2], c[4]
		return ":1"
	}
	return w.rewrite(c)
}

func (w world) get(key string) string {
	if value, exists := w.keys[key]; exists {
		return strconv.Quote(value)
	}
	return "nil"
}

func (w world) balance(name string) string {
	if a, exists := w.accounts[name]; exists {
		return fmt.Sprintf("[:%d :%d]", a.available, a.held)
	}
	return "nil"
}

func (w world) add(name string, available, held int64) {
	a := w.accounts[name]
	w.accounts[name] = account{a.available + available, a.held + held}
}

func (w world) decide(c command) string {
	request := strings.Join(c, " ")
	if d, spent := w.ids[c[1]]; spent {
		switch {
		case d.request == request:
			return d.first
		case d.request == "" && c[0] == "HOLD":
			return "-SETTLED"
		}
		return "-IDCONFLICT"
	}
	d := decision{request: request, state: "refused", first: w.refusal(c[2:])}
	if d.first == "" {
		if c[0] == "HOLD" {
			d.state, d.from, d.to, d.amount = "held", c[2], c[3], atoi(c[4])
			w.add(d.from, -d.amount, d.amount)
		} else {
			d.state = "posted"
			for leg := c[2:]; len(leg) > 0; leg = leg[3:] {
				w.add(leg[0], -atoi(leg[2]), 0)
				w.add(leg[1], atoi(leg[2]), 0)
			}
		}
		d.first = integer(w.accounts[c[2]].available)
	}
	w.ids[c[1]] = d
	return d.first
}

// refusal is the error that these legs get, or "".
func (w world) refusal(legs []string) (refusal string) {
	moved := map[string]int64{}
	for ; len(legs) > 0; legs = legs[3:] {
		from, to := legs[0], legs[1]
		if w.balance(from) == "nil" || w.balance(to) == "nil" {
			return "-NOACCOUNT"
		}
		moved[from] -= atoi(legs[2])
		moved[to] += atoi(legs[2])
		if w.accounts[from].available+moved[from] < 0 {
			refusal = "-NOFUNDS"
		}
	}
	return refusal
}

func (w world) settle(c command) string {
	d, known := w.ids[c[1]]
	state, paid := "released", int64(0)
	if c[0] == "CAPTURE" {
		state, paid = "captured", d.amount
		if len(c) > 2 {
			paid = atoi(c[2])
		}
	}
	switch {
	case !known && state == "released":
		w.ids[c[1]] = decision{state: state}
	case !known || d.state == "posted" || d.state == "refused":
		return "-NOHOLD"
	case d.state == "held":
		w.add(d.from, d.amount-paid, -d.amount)
		w.add(d.to, paid, 0)
		d.state, d.paid = state, paid
		w.ids[c[1]] = d
	case d.state != state || d.paid != paid:
		return "-SETTLED"
	}
	if state == "captured" {
		return integer(paid)
	}
	return integer(d.amount)
}

package main

import (
	"maps"
	"slices"
	"sort"
	"strings"
)

// A question is an answered request, which some state of its wallet must explain while the feed had least to most postings.
type question struct {
	*Op
	least, most int64
}

// wallet runs the model through one wallet's postings. The feed gives the order of the commands that succeeded, so no search is needed.
// Each must make exactly the postings that the model makes. Refusals, repeats and reads make none, and must fit some state in their window.
func (f *Feed) wallet(ops []*Op) {
	sent, waiting := map[string][]string{}, []question(nil)
	for _, o := range ops {
		c := o.Cmds[0]
		if slices.Contains(verbsWithIDs, c[0]) {
			sent[c[1]] = c
		} else {
			sent[c[0]+" "+c[1]] = c
		}
		if decided(o) && !listsPostings(o) && !asksOfThePast(o) && c[0] != "OPEN" {
			waiting = append(waiting, f.question(o))
		}
	}
	sort.SliceStable(waiting, func(a, b int) bool { return waiting[a].least < waiting[b].least })
	f.repeats(ops)

	model, open := newWallet(), []question(nil)
	ask := func(next, nextTime int64) { // the model's state lasts until the posting of this number
		since := model.now
		for ; len(waiting) > 0 && waiting[0].least < next; waiting = waiting[1:] {
			open = append(open, waiting[0])
		}
		open = slices.DeleteFunc(open, func(q question) bool {
			model.old = q.Call < f.raise.From
			explained := slices.ContainsFunc([]int64{since, nextTime}, func(now int64) bool { // a day may begin in between
				model.now = now
				return f.explains(&model, q.Op)
			})
			if !explained && q.most < next {
				f.found("rules", q.Call, "no state after postings %d to %d explains %v", q.least, q.most, q.Op)
			}
			return explained || q.most < next
		})
	}
	for rest := f.postings; len(rest) > 0; {
		p := rest[0]
		if !strings.HasPrefix(p.fields["to"], ops[0].Obj+":") {
			rest = rest[1:]
			continue
		}
		ask(p.number, p.time)
		model.now, model.old = p.time, p.number <= f.raise.N
		c := commandOf(p, sent)
		if c == nil {
			f.found("feed", 0, "nobody asked for %v", p)
			return
		}
		d := model.try(c)
		got := rest[:min(len(rest), len(d.postings))]
		same := slices.EqualFunc(got, d.postings, func(p Posting, want map[string]string) bool { return maps.Equal(p.fields, want) })
		if f.checked("rules"); d.refusal() != "" || len(got) == 0 || !same {
			f.found("rules", 0, "`%s` should have given %s%v, and the feed has %v", strings.Join(c, " "), d.refusal(), d.postings, rest[:max(1, len(got))])
			return
		}
		d.commit(p.cursor)
		rest = rest[len(got):]
	}
	ask(forever, f.postings[len(f.postings)-1].time)
}

func (f *Feed) question(o *Op) question {
	call := o.Call
	if slices.Contains(verbsWithIDs, o.name()) { // an earlier attempt may have been refused, which spent the id
		call = f.firstSent[o.Cmds[0][1]].Call
	}
	least, most := f.window(call, o.Ret)
	return question{o, least, most}
}

// commandOf finds the command that a posting is the first of.
func commandOf(p Posting, sent map[string][]string) []string {
	id, kind := p.fields["id"], p.fields["kind"]
	switch c := sent[id]; {
	case kind == "open":
		return sent["OPEN "+p.fields["to"]]
	case kind == "expire":
		return cmd("expire", id)
	case c != nil && c[0] == "HOLD" && kind != "hold":
		return sent[strings.ToUpper(kind)+" "+id]
	default:
		return c
	}
}

// explains tells whether a request would get its reply in the model's present state, without changing it.
// A command that succeeded is explained by the states after its own postings, in which it is a repeat.
func (f *Feed) explains(model *wallet, o *Op) bool {
	c, r := o.Cmds[0], o.reply()
	f.checked("rules")
	got, want := pairs(r), map[string]string{}
	if c[0] == "HOLDS" {
		return listsHolds(model, c, r)
	} else if c[0] == "ACCOUNT" || c[0] == "LOOKUP" {
		if want = model.read(c); want == nil {
			return r.T == '_'
		}
	} else if d := model.try(c); r.T == '-' {
		return slices.Contains(c, resent) && d.refusal() != "" || slices.Contains(d.refusals, "ERR") && r.code() == "ERR" || d.refusal() == r.code()
	} else if d.refusal() != "" || len(d.postings) > 0 {
		return false
	} else {
		maps.Copy(want, d.answer)
	}
	if postings := f.byID[c[1]]; r.T == '*' && postings != nil {
		want["cursor"], want["time"] = postings[0].cursor, itoa(postings[0].time)
	}
	return has(got, want)
}

func has(got, want map[string]string) bool {
	for name, value := range want {
		if got[name] != value {
			return false
		}
	}
	return true
}

func listsHolds(model *wallet, c []string, r Reply) bool {
	if _, exists := model.accounts[c[1]]; !exists {
		return r.code() == "NOACCOUNT"
	}
	return r.T == '*' && slices.EqualFunc(r.A, model.holds(c), func(item Reply, id string) bool {
		want := model.read(cmd("LOOKUP", id))
		want["refundable"] = ""
		return len(item.A) == 2 && item.A[0].S == id && has(pairs(item.A[1]), want)
	})
}

// resent stands among the options of a POST that was sent in a MULTI with RESEND.
const resent = "(RESEND)"

// unwrapResend makes such a MULTI look like its one POST, with that POST's reply or the error of EXEC.
func unwrapResend(o *Op) {
	if o.Kind != "wallet" || o.name() != "MULTI" {
		return
	}
	var raw []string
	if r := o.reply(); r.T != 0 {
		raw = cmd(strings.TrimPrefix(o.Raw[3], "*2\r\n+OK\r\n"))
	}
	o.Cmds, o.Raw = [][]string{slices.Insert(slices.Clone(o.Cmds[2]), 2, resent)}, raw
}

// repeats checks that an id has one outcome, and that a receipt says truly whether it is a repeat.
func (f *Feed) repeats(ops []*Op) {
	outcome, original := map[string]*Op{}, map[string]*Op{}
	attempts := map[string]int{}
	for _, o := range ops {
		if slices.Contains(verbsWithIDs, o.name()) {
			attempts[o.Cmds[0][1]]++
		}
	}
	for _, o := range ops {
		if !slices.Contains(verbsWithIDs, o.name()) || o.outcome() != answered {
			continue
		}
		id, r := o.Cmds[0][1], o.reply()
		earlier := outcome[id]
		if f.checked("id"); earlier == nil {
			outcome[id] = o
		} else if earlier.reply().code() != r.code() {
			f.found("id", o.Call, "%v, and then %v", earlier, o)
		}
		switch replayed := r.field("replayed"); {
		case r.T != '*':
		case replayed == "0" && original[id] == nil && (earlier == nil || earlier.Ret > o.Call):
			original[id] = o
		case replayed != "1" || attempts[id] == 1:
			f.found("rules", o.Call, "replayed is %q, in one of %d attempts: %v", replayed, attempts[id], o)
		}
	}
}

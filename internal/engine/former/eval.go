package former

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"holdout/internal/engine/command"
	"holdout/internal/engine/keyset"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
)

// A script is a command like any other: it names its keys beforehand, runs once, at the
// leader, and only its effects and its reply are logged. What it may do is decided here.
// Its language is an Interpreter's business.
//
// Its cost does not show beforehand, as the length of a stored value does not, and is handled
// in the same way. It is paid for as if it read scriptValues values besides those of its keys, and
// may spend that much. If it needs more it is undone and deferred, and comes back with more paid.

var (
	// ErrLongScript refuses a source above MaxScriptBytes.
	ErrLongScript = fmt.Errorf("ERR a script may be up to %d bytes", MaxScriptBytes)

	replyOverBudget       = Error(fmt.Sprintf("ERR the script is over its budget of %d units of work or %d bytes, and took no effect", MaxScriptWork, MaxLogBytes))
	replyScriptArity      = Error("ERR Wrong number of args calling Redis command from script")
	replyUndeclaredCursor = Error("ERR a script may refund AT only a cursor that stands in its source or in ARGV, and at most one for each of its KEYS")
	replyScriptReads      = Error("ERR Write commands are not allowed from read-only scripts.")
)

// Interpreter runs scripts.
type Interpreter interface {
	// Run reports whether the script failed, and the reply is then its error.
	// It must return soon after Spend or Call has reported false, with any results.
	Run(*ScriptRun) (reply Reply, failed bool)
}

// Script makes the command that runs source with these KEYS and ARGV. Errors are as those of Parse.
func Script(source []byte, keys, args [][]byte, readOnly bool) (Command, error) {
	d := command.Draft{Code: command.OpEval, Values: append([][]byte{source}, args...)}
	if readOnly {
		d.Flags = command.FlagReadOnly
	} else if command.MayCite(d.Values) {
		d.Flags = command.FlagAt
	}
	for _, key := range keys {
		d.Names = append(d.Names, key, key, key)
	}
	return d.Checked()
}

// ScriptRun is one run of a script, and its only way to the data.
type ScriptRun struct {
	Source     []byte
	Keys, Args [][]byte
	Now        Time
	// Unsupported is set by a Call whose error Redis might not have given. The script must end
	// with that error: if it went on, it would silently compute something else than on Redis.
	Unsupported bool

	m        *machine
	readOnly bool
	declared keyset.Set // Keys, once declares has needed it
	cited    []uint64   // the postings that were fetched for it
	ceiling  int        // of the meter's total: what has been paid for
	refusals []Effect   // the records of the ids that were refused
	settling [][]byte   // the ids of the holds that it has tried to use
	fault    any        // a panic below Call
}

// eval runs a script whole or not at all.
func (m *machine) eval(o command.Operation) Reply {
	r := &ScriptRun{Now: m.now, m: m, readOnly: o.Flags.Has(command.FlagReadOnly)}
	for number := range o.Cited {
		r.cited = append(r.cited, number)
	}
	r.Source = o.Values.Bytes()
	r.ceiling = min(m.meter.Total+command.ScriptCost+m.meter.limit*o.ValuesRead(), m.meter.most)
	m.meter.scripts = true
	r.Keys = make([][]byte, 0, o.Keys.Left/len(command.ScriptNamespaces))
	for o.Keys.Left > 0 {
		if key := o.Keys.Bytes(); key[0] == NamespaceKey {
			r.Keys = append(r.Keys, key[1:])
			m.meter.valueOf(m.item(key)) // it was fetched, whether or not the script reads it
		}
	}
	if !r.Spend(0, 0) {
		return Nil()
	}
	r.Args = make([][]byte, o.Values.Left)
	for i := range r.Args {
		r.Args[i] = o.Values.Bytes()
	}
	var before savepoint
	m.save(&before)
	m.meter.inScript = true
	reply, failed := m.interpreter.Run(r)
	if m.meter.inScript = false; r.fault != nil {
		panic(reportedFault{r.fault})
	}
	if failed {
		m.rollBack(&before)
		r.keepExpiries()
		r.keepRefusals(reply)
	}
	return reply
}

// keepExpiries expires again the holds that a failed script found past their deadline. That was
// the work of the log's time and not of the script, whose error may have told the client of it.
func (r *ScriptRun) keepExpiries() {
	for _, id := range r.settling {
		r.m.currentHold(id, new(schema.Decision))
	}
}

// keepRefusals spends the refused ids again, if the script has failed with a refusal. Its client
// takes that as final, so a stray copy of the script must not move the money later.
func (r *ScriptRun) keepRefusals(failure Reply) {
	if !r.isRefusal(failure) {
		return
	}
	for _, e := range r.refusals {
		var d schema.Decision
		if !r.m.recall(e.Key, &d) {
			schema.DecodeDecision(e.Key, e.Value, &d)
			r.m.decide(e.Key, &d)
		}
	}
}

// isRefusal reports whether an error has the code of a refusal that the script was given. NOFUNDS and NOACCOUNT always
// count. The other codes do not, since CAPTURE and RELEASE use some of them without spending an id.
func (r *ScriptRun) isRefusal(failure Reply) bool {
	is := func(s schema.State) bool { return bytes.HasPrefix(failure.Text, []byte(refusalTexts[s].code)) }
	return failure.Kind == KindError &&
		(is(schema.StateNoFunds) || is(schema.StateNoAccount) || slices.ContainsFunc(r.refusals, func(e Effect) bool { return is(schema.State(e.Value[0])) }))
}

// remember notes what must outlast the script if it fails, after one of its commands has run.
func (r *ScriptRun) remember(o command.Operation, reply Reply) {
	if o.Code.Ids() == 0 || o.Code == command.OpLookup {
		return
	}
	id := o.Keys.Bytes()
	switch o.Code {
	case command.OpCapture, command.OpRelease:
		r.settling = append(r.settling, id)
		return
	case command.OpPostHold, command.OpAdjust:
		r.settling = append(r.settling, o.Keys.Bytes())
	}
	if reply.Kind != KindError {
		return
	}
	var d schema.Decision
	if r.m.recall(id, &d) && d.State.Refused() {
		r.refusals = append(r.refusals, Effect{Key: id, Value: r.m.read(id)})
	}
}

// Spend charges for work, and for bytes that are only allocated or copied. It must come before what it pays for,
// unless that is small. It reports whether the script may go on, and once it has reported false it always does.
func (r *ScriptRun) Spend(work, bytes int) bool {
	m := &r.m.meter
	if !m.short {
		m.work, m.Total = m.work+work, m.Total+work+bytes
		m.short = m.work > MaxScriptWork || m.Total > r.ceiling
	}
	if !m.short {
		m.granted += work + bytes
	}
	return !m.short
}

// declares reports whether a name is among the script's KEYS.
func (r *ScriptRun) declares(name []byte) bool {
	const fewKeys = 8 // which are not worth a hash table
	if len(r.Keys) <= fewKeys {
		return slices.ContainsFunc(r.Keys, func(key []byte) bool { return bytes.Equal(key, name) })
	}
	if len(r.declared.Keys) == 0 {
		for _, key := range r.Keys {
			r.declared.Add(key)
		}
	}
	return r.declared.Has(name)
}

// Call runs a command for the script, and reports whether the script may go on.
//
// An interpreter would take a panic for the script's own error, which only the client hears of.
// So a panic is reported here, where its stack is whole. It stops the script, and eval raises it again once the interpreter has returned.
func (r *ScriptRun) Call(args [][]byte) (_ Reply, goesOn bool) {
	defer func() {
		if fault := recover(); fault != nil {
			if r.fault, r.m.meter.short = fault, true; r.m.ledger.report != nil {
				r.m.ledger.report(fault)
			}
		}
	}()
	c, err := Parse(args)
	if err != nil {
		if r.Unsupported = !strings.HasPrefix(err.Error(), command.WrongArityPrefix); !r.Unsupported {
			return replyScriptArity, r.Spend(CommandCost, 0)
		}
		return Error(err.Error()), r.Spend(CommandCost, 0)
	}
	if !r.Spend(c.Cost().Fixed-c.Size(), 0) {
		return Nil(), false
	}
	o := c.Unpack()
	switch {
	case o.Code == command.OpWatch || o.Code == command.OpResend || o.Code.IsImport():
		return Error("ERR This Redis command is not allowed from script"), true
	case r.readOnly && c.Writes():
		return replyScriptReads, true
	}
	for keys := o.Keys; keys.Left > 0; {
		if name := keys.Bytes()[1:]; !r.declares(name) {
			r.Unsupported = true
			return Error(fmt.Sprintf("ERR the script uses %.128q, which is not in KEYS: declare every key, account and id", name)), r.Spend(CommandCost, 0)
		}
	}
	for number := range o.Cited {
		if r.m.format >= format.Fifth && !slices.Contains(r.cited, number) {
			r.Unsupported = true
			return replyUndeclaredCursor, r.Spend(CommandCost, 0)
		}
	}
	var reply Reply
	r.m.execute(c.Body, &reply)
	reply = reply.Unpacked()
	r.Unsupported = reply.Kind == KindError && (o.Code == command.OpIncrByFloat || bytes.Equal(reply.Text, command.ReplyLongString.Text)) // our limits are lower
	r.remember(o, reply)
	return reply, !r.m.meter.runaway() && r.Spend(0, 0)
}

// deferScripts answers a command with scripts that has run short. Nobody knows
// what they would have spent in all, so it asks for four times as much.
func (m *meter) deferScripts(c Command) Reply {
	if m.work > MaxScriptWork || m.Total > m.most {
		return replyOverBudget
	}
	values := c.Cost().Values
	longest := min(max(m.Longest, 2*m.limit, m.Total/values), MaxValueBytes)
	return Need{Longest: longest, Total: min(2*longest*values, m.most)}.Deferral() // its next limit will be twice the longest
}

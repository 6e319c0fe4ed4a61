package engine

import (
	"math"
	"runtime"
	"slices"
	"unsafe"

	"holdout/internal/engine/command"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/plan"
	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/posting/stored"
)

// All writes of a cluster pass through the executor's one goroutine. So whatever can be known of a
// batch before its turn is worked out by the goroutine that has read it, and is kept in the batch's Table.
//
// Invariant: a preparation changes no outcome. The executor works out again whatever it does not find prepared.

// preparedCommand is what has been worked out for one command.
type preparedCommand struct {
	body             *byte              // tells the command from a refusal that has taken its place
	arguments        schema.Fingerprint // if it has an id
	firstKey, endKey uint32             // its part of Table.needed
	follows          bool               // the records of its ids may name further keys
	followed         bool               // its part has those too, by the records that the table has
	written          uint16             // 1 + its place in Table.written, or 0
	step             uint16             // 1 + its place in Table.plans, or 0
}

// Prepare gives a table that wants what MissingForBatch lists when nothing has been fetched.
// It is for an Executor with the same secret: see Executor.Show.
func (b Batch) Prepare(secret keyhash.Secret) *Table {
	t := tableFor(b.Commands)
	t.secret, t.prepared, t.hashes = secret, true, make([]overlay.Key, 0, cap(t.wanted.Keys))
	t.plans = plan.NewSet(b.Commands)
	t.Want(schema.StreamKey(b.Stream))
	t.batch, t.commands, t.unplanned = b.Commands, make([]preparedCommand, len(b.Commands)), make([]uint32, len(b.Commands))
	for i := range b.Commands {
		c, p := &b.Commands[i], &t.commands[i]
		t.unplanned[i], c.Index, p.body, p.follows = uint32(i), uint32(i), &c.Body[0], c.MayFollow()
		if command.Opcode(c.Body[0]).Ids() > 0 {
			p.arguments = schema.FingerprintOf(secret, c.Body)
		}
		if t.listNeeded(c, p); c.Code() == command.OpSet && p.firstKey == p.endKey {
			t.listWritten(c, p)
		} else if i < MaxBatchCommands && t.plans.AddNew(c, p.arguments, t.needed[p.firstKey:]) {
			p.step = uint16(len(t.plans.Steps))
		}
	}
	t.allow(b.Commands)
	return t
}

func (t *Table) listNeeded(c *Command, p *preparedCommand) {
	p.firstKey = uint32(len(t.needed))
	if code := command.Opcode(c.Body[0]); code.Ids() > 0 && !code.MayFollow() { // as most commands, it needs just the keys that it names
		named := command.ListAt(c.Body[2:])
		for keys := named; keys.Left > 0; {
			t.needed = append(t.needed, t.Want(keys.Bytes()))
		}
		if reach.MayKeepAllsAside(code, named.Left-1) { // it comes last, since only a repeat reads it
			t.needed = append(t.needed, t.Want(schema.SiblingKey(NamespaceRefunds, named.Bytes())))
		}
	} else {
		(&shortfall{preparing: t}).command(c)
	}
	p.endKey = uint32(len(t.needed))
}

// listWritten hashes the key of a SET that needs no record, and so has no part of Table.needed.
func (t *Table) listWritten(c *Command, p *preparedCommand) {
	if len(t.written) < math.MaxUint16 {
		if t.written == nil {
			room := min(len(t.batch)/8+1, 256)
			t.written, t.writtenHashes = make([][]byte, 0, room), make([]overlay.Key, 0, room)
		}
		key := new(command.ListAt(c.Body[2:])).Bytes()
		t.written, t.writtenHashes = append(t.written, key), append(t.writtenHashes, overlayKey(t.secret, key))
		p.written = uint16(len(t.written))
	}
}

// Follow wants the keys that some commands of the table's batch need because of the records that the table has, such as the accounts of a hold.
func (t *Table) Follow(cmds []Command) {
	for i := range cmds {
		if p := t.preparedFor(&cmds[i]); p != nil && p.follows {
			t.follow(&cmds[i], p)
		}
	}
}

func (t *Table) follow(c *Command, p *preparedCommand) {
	p.followed = t.canFollow(p)
	code := c.Code()
	if code != command.OpCapture && code != command.OpRelease && code != command.OpLookup {
		t.listNeeded(c, p)
		p.followed = p.followed && !t.lacksAnyOf(p, stored.CitationNamespace) // one citation can lead to another
		return
	}
	id := t.needed[p.firstKey] // these name nothing else, so it need not be looked for again
	p.firstKey, t.needed = uint32(len(t.needed)), append(t.needed, id)
	reach.Follow(code, c.ValueLimit(), t.wanted.Keys[id], t.values[id], func(named []byte) { t.needed = append(t.needed, t.Want(named)) })
	p.endKey = uint32(len(t.needed))
}

// canFollow reports whether the table has each record by which a command may need further keys.
func (t *Table) canFollow(p *preparedCommand) bool {
	return !t.lacksAnyOf(p, NamespaceID) && !t.lacksAnyOf(p, stored.CitationNamespace)
}

func (t *Table) lacksAnyOf(p *preparedCommand, namespace byte) bool {
	return slices.ContainsFunc(t.needed[p.firstKey:p.endKey], func(number uint32) bool {
		return !t.fetched[number] && t.wanted.Keys[number][0] == namespace
	})
}

// Plan lets the steps of the table's batch use the records that the table has, and adds those that end holds. It comes after Follow, and at most once.
func (t *Table) Plan() {
	t.unplanned = t.unplanned[:0]
	for i := range t.batch {
		c := &t.batch[i]
		p := t.preparedFor(c)
		if p == nil {
			continue
		}
		if code := c.Code(); p.followed && i < MaxBatchCommands && (code == command.OpCapture || code == command.OpRelease) {
			if keys := t.needed[p.firstKey:p.endKey]; t.plans.AddEnd(c, t.values[keys[0]], keys, usualNameBytes) {
				p.step = uint16(len(t.plans.Steps))
			}
		}
		if p.step == 0 {
			t.unplanned = append(t.unplanned, uint32(i))
		} else {
			step := &t.plans.Steps[p.step-1]
			step.IsNew = t.isAbsent(step.Key)
			if t.plans.Know(&step.From, t.wanted.Keys[step.From.Key], t.values[step.From.Key]); step.Kind != plan.Release {
				t.plans.Know(&step.To, t.wanted.Keys[step.To.Key], t.values[step.To.Key])
			}
			if !step.From.IsKnown() || !step.To.IsKnown() && step.Kind != plan.Release {
				t.unplanned = append(t.unplanned, uint32(i))
			}
		}
	}
}

// preparedFor is nil unless the table was prepared for this very command. The table may be nil.
func (t *Table) preparedFor(c *Command) *preparedCommand {
	if t == nil || int(c.Index) >= len(t.commands) || t.commands[c.Index].body != &c.Body[0] {
		return nil
	}
	return &t.commands[c.Index]
}

// completePreparation is preparedFor, but nil unless that shows that the table has all that the command needs by the table's own records.
func (t *Table) completePreparation(c *Command) *preparedCommand {
	p := t.preparedFor(c)
	if p == nil || p.follows && !p.followed {
		return nil
	}
	if !t.Complete() && slices.ContainsFunc(t.needed[p.firstKey:p.endKey], func(number uint32) bool { return !t.fetched[number] }) {
		return nil
	}
	return p
}

// isReady reports whether a command's preparation shows that it lacks no record.
func (x *Executor) isReady(c *Command) bool {
	t := x.table
	p := t.completePreparation(c)
	if p == nil || !p.follows {
		return p != nil
	}
	if p.step != 0 {
		if step := &t.plans.Steps[p.step-1]; step.Kind.EndsHold() && x.isStillOpen(step.Key, t.plans.HoldOf(step).Open.Number) {
			return true
		}
	}
	return !slices.ContainsFunc(t.needed[p.firstKey:p.endKey], x.hasOtherRecordOfID) // which may name other keys
}

// hasOtherRecordOfID reports whether a key of the table is an id whose record in the overlay may differ from that in the table.
// The overlay often has the very same record of a hold, because it keeps all that the slowest store lacks.
func (x *Executor) hasOtherRecordOfID(number uint32) bool {
	t, o := x.table, &x.changes.Overlay
	if t.wanted.Keys[number][0] != NamespaceID {
		return false
	}
	at := o.Find(t.hashes[number])
	return at != 0 && string(x.changes.RecordAt(at)) != string(t.values[number])
}

// usePreparation lets the machine use what the table knows of the command that is about to run.
func (m *machine) usePreparation(c *Command) {
	m.prepared, m.nextKey, m.endKey = m.table.preparedFor(c), 0, 0
	if p := m.prepared; p != nil {
		m.nextKey, m.endKey = p.firstKey, p.endKey
	}
}

// prefetchTable loads what the commands of a table will read, which other cores wrote some time ago.
// A batch that has waited is loaded again, unless few of its commands are left. It changes nothing. The loads of each loop do not depend on each other, so the processor waits for many at a time.
func (x *Executor) prefetchTable(t *Table) {
	const versionsInCache = 2000
	now := x.Overlay().Last() + 1
	if t == nil || t.fewLeft || t.prefetchedAt != 0 && now-t.prefetchedAt < versionsInCache {
		return
	}
	t.prefetchedAt = now
	holds, limits := t.plans.Lists()
	sum := touch(t.batch) + touch(t.commands) + touch(t.plans.Steps) + touch(holds) + touch(limits) + touch(t.links) + touch(t.writtenHashes) + touch(t.written) + touch(t.unplanned)
	x.Overlay().Prefetch(&t.hints)
	if t.commands == nil {
		return
	}
	for _, index := range t.unplanned {
		body := t.batch[index].Body
		sum += body[0] + body[len(body)/2] + body[len(body)-1]
	}
	for _, index := range t.unplanned {
		for _, number := range t.needed[t.commands[index].firstKey:t.commands[index].endKey] {
			if sum += byte(len(t.wanted.Keys[number])) + byte(t.hashes[number].Hash); len(t.values[number]) > 0 {
				sum += t.values[number][0]
			}
		}
	}
	runtime.KeepAlive(sum)
}

// touch reads a byte from each cache line of a list.
func touch[T any](list []T) (sum byte) {
	const lineBytes = 64
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)*int(unsafe.Sizeof(list[0])))
	for i := 0; i < len(bytes); i += lineBytes {
		sum += bytes[i]
	}
	return sum
}

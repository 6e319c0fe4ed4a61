package former

import (
	"math"
	"runtime"
	"slices"
	"unsafe"

	"holdout/internal/engine/command"
	"holdout/internal/engine/former/overlay"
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
	plainPayment
}

// Prepare gives a table that wants what MissingForBatch lists when nothing has been fetched.
// It is for an Executor with the same secret: see Executor.Show.
func (b Batch) Prepare(secret keyhash.Secret) *Table {
	t := tableFor(b.Commands)
	t.secret, t.prepared, t.keyed = secret, true, make([]uint64, 0, cap(t.wanted.Keys))
	t.Want(schema.StreamKey(b.Stream))
	t.commands = make([]preparedCommand, len(b.Commands))
	for i := range b.Commands {
		c, p := &b.Commands[i], &t.commands[i]
		c.Index, p.body, p.follows = uint32(i), &c.Body[0], c.MayFollow()
		if command.Opcode(c.Body[0]).Ids() > 0 {
			p.arguments = schema.FingerprintOf(secret, c.Body)
		}
		if code := command.Opcode(c.Body[0]); code == command.OpTransfer || code == command.OpPost {
			p.plainPayment.prepare(c)
		}
		if t.listNeeded(c, p); c.Code() == command.OpSet && p.firstKey == p.endKey {
			t.listWritten(c, p)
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
		key := new(command.ListAt(c.Body[2:])).Bytes()
		t.written = append(t.written, hashedKey{key, overlayKey(t.secret, key)})
		p.written = uint16(len(t.written))
	}
}

// Follow wants the keys that some commands of the table's batch need because of the records that the table has, such as the accounts of a hold.
func (t *Table) Follow(cmds []Command) {
	for i := range cmds {
		if p := t.preparedFor(&cmds[i]); p != nil && p.follows {
			p.followed = true
			for _, number := range t.needed[p.firstKey:p.endKey] {
				p.followed = p.followed && (t.fetched[number] || t.wanted.Keys[number][0] != NamespaceID && t.wanted.Keys[number][0] != stored.CitationNamespace)
			}
			t.listNeeded(&cmds[i], p)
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
	return !slices.ContainsFunc(t.needed[p.firstKey:p.endKey], x.hasOtherRecordOfID) // which may name other keys
}

// hasOtherRecordOfID reports whether a key of the table is an id whose record in the overlay may differ from that in the table.
// The overlay often has the very same record of a hold, because it keeps all that the slowest store lacks.
func (x *Executor) hasOtherRecordOfID(number uint32) bool {
	t, o := x.table, &x.changes.Overlay
	if t.wanted.Keys[number][0] != NamespaceID {
		return false
	}
	at := o.Find(t.hashesOf(number))
	return at != 0 && (o.At(at).Kind != overlay.KindRecord || string(o.RecordAt(at).Value) != string(t.values[number]))
}

// usePreparation lets the machine use what the table knows of the command that is about to run.
func (m *machine) usePreparation(c *Command) {
	m.prepared, m.nextKey, m.endKey = m.table.preparedFor(c), 0, 0
	if p := m.prepared; p != nil {
		m.nextKey, m.endKey = p.firstKey, p.endKey
	}
}

// prefetchedCommands is how many commands are prefetched together. Each step of that waits for memory at least once,
// so more are cheaper, as long as their lines and pages stay in the caches of the core.
const prefetchedCommands = 128

// prefetch loads what some consecutive commands of the table's batch will read, which other cores wrote some time ago.
// It changes nothing. The loads of each loop do not depend on each other, so the processor waits for many at a time.
func (x *Executor) prefetch(cmds []Command) {
	t := x.table
	if t == nil {
		return
	}
	t.prefetchLists()
	sum := touch(cmds)
	for i := range cmds {
		body := cmds[i].Body
		sum += body[0] + body[len(body)/2] + body[len(body)-1]
	}
	numbers, hashes := make([]uint32, 0, 4*prefetchedCommands), make([]uint32, 0, 4*prefetchedCommands)
	for i := range cmds {
		if p := t.preparedFor(&cmds[i]); p != nil {
			numbers = append(numbers, t.needed[p.firstKey:p.endKey]...)
			if p.written != 0 {
				hashes = append(hashes, t.written[p.written-1].hashes.Hash)
			}
		}
	}
	for _, number := range numbers {
		if hashes = append(hashes, uint32(t.wanted.Hashes[number])); len(t.values[number]) > 0 {
			sum += t.values[number][0]
		}
	}
	x.changes.Overlay.Prefetch(hashes)
	runtime.KeepAlive(sum)
}

// prefetchLists loads the lists of the table, the first time that the executor uses it.
func (t *Table) prefetchLists() {
	if !t.isPrefetched {
		t.isPrefetched = true
		runtime.KeepAlive(touch(t.commands) + touch(t.needed) + touch(t.written) + touch(t.wanted.Keys) + touch(t.wanted.Hashes) + touch(t.keyed) + touch(t.values) + touch(t.fetched))
	}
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

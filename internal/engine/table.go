package engine

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/keyset"
	"holdout/internal/engine/overlay"
	"holdout/internal/engine/plan"
	"holdout/internal/keyhash"
)

// Table is a View for a request's path: the keys that are wanted, each with a number
// of its own, and the records that have come for them. A key is hashed once, by
// whichever goroutine lists it, and dealt with by its number from then on.
// The zero value is empty.
type Table struct {
	wanted  keyset.Set
	values  [][]byte
	fetched []bool
	limits  []uint32 // by number, as far as any is above zero
	lacking int

	// Of a table that Batch.Prepare has made.
	secret        keyhash.Secret
	prepared      bool
	hashes        []overlay.Key // by number
	batch         []Command
	commands      []preparedCommand
	unplanned     []uint32 // the places of those that will read their bodies or their records
	needed        []uint32 // the numbers of the keys that each of those needs, in its order
	written       [][]byte // the keys that some of them write without reading them
	writtenHashes []overlay.Key
	plans         *plan.Set // apart from the table, since drafts keep it

	directory *overlay.Directory // from which the links are, or nil
	lease     overlay.Lease
	links     []overlay.Link // those in hashes so far, in a quarter of the cache lines
	hints     overlay.Hints
	heldLinks int // see Executor.Show

	fewLeft      bool             // of its commands, after a part
	prefetchedAt overlay.Position // see prefetchTable
}

// tableFor is empty, and has room for the keys of some commands and of their stream.
func tableFor(cmds []Command) *Table {
	room := 1
	for i := range cmds {
		if room += command.ListAt(cmds[i].Body[2:]).Left; command.Opcode(cmds[i].Body[0]).MayFollow() {
			room += 2 // what the record of its id names, for a second round
		}
	}
	t := &Table{values: make([][]byte, 0, room), fetched: make([]bool, 0, room), needed: make([]uint32, 0, room+room/4)}
	t.wanted.Reserve(room)
	return t
}

// Want gives the number of a key, which it lists if need be.
func (t *Table) Want(key []byte) uint32 {
	number := t.wanted.Add(key)
	if int(number) == len(t.values) {
		t.values, t.fetched = append(t.values, nil), append(t.fetched, false)
		if t.lacking++; t.prepared {
			t.hashes = append(t.hashes, overlay.KeyOf(t.secret.Hash(key), t.wanted.Hashes[number], isPrivate(key)))
		}
	}
	return number
}

// Keys lists the keys by number. The list is the table's own.
func (t *Table) Keys() [][]byte { return t.wanted.Keys }

// allow raises the limits of the keys whose values some commands read.
func (t *Table) allow(cmds []Command) {
	for i := range cmds {
		if !command.Opcode(cmds[i].Body[0]).OfMoney() {
			t.allowValues(&cmds[i])
		}
	}
}

func (t *Table) allowValues(c *Command) {
	c.EachPart(func(o command.Operation) {
		for o.ReadsValues() && o.Keys.Left > 0 {
			if t.limits == nil {
				t.limits = make([]uint32, len(t.wanted.Keys))
			}
			if key := o.Keys.Bytes(); key[0] == NamespaceKey {
				number := t.wanted.Add(key)
				t.limits[number] = max(t.limits[number], uint32(c.ValueLimit()))
			}
		}
	})
}

// Limit is the longest value that is wanted for the key with this number. For a longer one, its abridged record will do.
func (t *Table) Limit(number uint32) uint32 {
	if int(number) < len(t.limits) {
		return t.limits[number]
	}
	return 0
}

// Limits lists the Limit of each of Keys, or is nil if all are zero. The list is the table's own.
func (t *Table) Limits() []uint32 { return t.limits }

// Hashes lists the Hash of each of Keys.
func (t *Table) Hashes() []uint64 { return t.wanted.Hashes }

// Complete reports whether every key has its record.
func (t *Table) Complete() bool { return t.lacking == 0 }

// Set gives the key with this number its record, or another. A nil value is a fetched absence.
func (t *Table) Set(number uint32, value []byte) {
	if t.values[number] = value; !t.fetched[number] {
		t.fetched[number] = true
		t.lacking--
	} else {
		t.commands = nil // the other record may name other keys
	}
}

// isAbsent reports whether the key with this number has been fetched, and has no record.
func (t *Table) isAbsent(number uint32) bool { return t.fetched[number] && t.values[number] == nil }

// Lookup implements View.
func (t *Table) Lookup(key []byte) ([]byte, bool) {
	if number, listed := t.numberOf(key); listed {
		return t.values[number], t.fetched[number]
	}
	return nil, false
}

// numberOf is for a table that may be nil.
func (t *Table) numberOf(key []byte) (number uint32, listed bool) {
	if t == nil || len(t.wanted.Keys) == 0 {
		return 0, false
	}
	slot := *t.wanted.Slot(key, keyset.Hash(key))
	return slot - 1, slot != 0
}

// KeyedHash is the hash of the key with this number under the cluster's secret.
func (t *Table) KeyedHash(number uint32, secret keyhash.Secret) uint64 {
	if t.prepared && t.secret == secret {
		return t.hashes[number].Keyed
	}
	return secret.Hash(t.wanted.Keys[number])
}

// Link finds the keys of a prepared table in the directory of an executor's overlay, which would otherwise do that itself. It may run on any goroutine.
func (t *Table) Link(d *overlay.Directory) {
	t.directory, t.lease, t.links, t.hints = d, d.Lease(), make([]overlay.Link, 0, cap(t.hashes)), overlay.Hints{}
	t.linkRest()
	d.LinkAll(t.writtenHashes, t.lease, &t.hints)
}

// linkRest is for the keys that have been wanted since Link.
func (t *Table) linkRest() {
	rest := t.hashes[len(t.links):]
	t.directory.LinkAll(rest, t.lease, &t.hints)
	for i := range rest {
		t.links = append(t.links, rest[i].Link)
	}
}

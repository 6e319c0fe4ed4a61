package backuprepo

import (
	"bytes"
	"cmp"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/storage/backupfile"
)

// changeOverhead is about what a merged change takes beside its key and value.
const changeOverhead = 80

// A keyName is a hash that is wide enough to stand for a key. The goroutines that decode the log work it out.
type keyName = [16]byte

type changeKind uint8

const (
	written changeKind = iota
	deleted
	settled // an id has its final outcome, and so is no open hold, if it ever was
	void    // there is nothing left to do
)

// A change has no pointers, so that the garbage collector need not look at millions of them.
type change struct {
	name                         keyName
	offset, keyBytes, valueBytes uint32 // in the list's data
	partition                    cluster.Partition
	kind                         changeKind
}

type changeList struct {
	list []change
	data []byte
}

// add appends a write, or a deletion if value is nil.
func (l *changeList) add(name keyName, p cluster.Partition, key, value []byte) *change {
	c := change{name, uint32(len(l.data)), uint32(len(key)), uint32(len(value)), p, written}
	if value == nil {
		c.kind = deleted
	}
	l.list, l.data = append(l.list, c), append(append(l.data, key...), value...)
	return &l.list[len(l.list)-1]
}

func (l *changeList) key(c *change) []byte { return l.data[c.offset:][:c.keyBytes] }

func (l *changeList) value(c *change) []byte {
	if c.kind != written {
		return nil
	}
	return l.data[c.offset+c.keyBytes:][:c.valueBytes]
}

// A merger keeps the last change of each key until its memory is full, so that a busy account is written once for many payments.
type merger struct {
	secret   keyhash.Secret
	maxBytes int
	visit    backupfile.Visitor

	// openHolds has those that have been visited. A store keeps open holds apart from settled ids, so one
	// must be deleted when it settles. Without this set, every payment would need such a deletion.
	openHolds map[keyName]struct{}

	pending changeList
	places  map[keyName]uint32 // in pending
}

func newMerger(secret keyhash.Secret, maxBytes int, visit backupfile.Visitor) *merger {
	return &merger{secret: secret, maxBytes: maxBytes, visit: visit, openHolds: map[keyName]struct{}{}, places: map[keyName]uint32{}}
}

// emit visits a record or a deletion.
func (m *merger) emit(key, value []byte) error {
	if key[0] == engine.NamespaceID && value == nil {
		delete(m.openHolds, m.secret.WideHash(key))
	} else if key[0] == engine.NamespaceID && schema.ForgetAt(value) == 0 {
		m.openHolds[m.secret.WideHash(key)] = struct{}{}
	}
	return m.visit(key, value)
}

func (m *merger) apply(changes *changeList) error {
	for i := range changes.list {
		c := &changes.list[i]
		place, isPending := m.places[c.name]
		value := changes.value(c)
		if isPending {
			old := &m.pending.list[place]
			if c.kind == written && old.kind == written && c.valueBytes <= old.valueBytes {
				old.valueBytes = uint32(copy(m.pending.value(old), value))
				continue
			}
			old.kind = void
		}
		if c.kind == settled {
			if _, wasOpen := m.openHolds[c.name]; !wasOpen {
				continue
			}
		}
		m.places[c.name] = uint32(len(m.pending.list))
		m.pending.add(c.name, c.partition, changes.key(c), value)
	}
	if len(m.pending.data)+changeOverhead*len(m.pending.list) < m.maxBytes {
		return nil
	}
	return m.flush()
}

// flush visits the pending changes by partition and key, which is nearly the order in which a store keeps them.
func (m *merger) flush() error {
	l := &m.pending
	l.list = slices.DeleteFunc(l.list, func(c change) bool { return c.kind == void })
	slices.SortFunc(l.list, func(a, b change) int {
		if a.partition != b.partition {
			return cmp.Compare(a.partition, b.partition)
		}
		return bytes.Compare(l.key(&a), l.key(&b))
	})
	for i := range l.list {
		if err := m.emit(l.key(&l.list[i]), l.value(&l.list[i])); err != nil {
			return err
		}
	}
	l.list, l.data = l.list[:0], l.data[:0]
	clear(m.places)
	return nil
}

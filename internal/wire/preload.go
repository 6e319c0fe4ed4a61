package wire

import (
	"encoding/binary"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/idceiling"
	"holdout/internal/logpos"
)

// Preload asks a store of the log's own site for one page of what the log keeps in memory. Since format.Third.
type Preload struct {
	ID uint64
	At logpos.Index // the answer must be as of this position or a later one
	// Partitions has only one, whose accounts, open holds and streams are wanted, unless IDs is set.
	Partitions cluster.PartitionSet
	// IDs asks for the partitions' settled ids instead. All pages together have at least those that had settled by At.
	IDs    bool
	Cursor []byte // from the page before; empty for the first. For records, it is the lowest key that is wanted
	// WantsCeiling asks a page of ids for CeilingOfAll. Since format.Fifth.
	WantsCeiling bool
}

func (m *Preload) fields(f *codec.Fields) { codec.BoolField(f, 1, &m.WantsCeiling) }

// Preloaded answers Preload.
type Preloaded struct {
	ID      uint64
	Failure string // if set, nothing else is
	At      logpos.Position
	Cursor  []byte // for the next page; empty after the last
	Records []engine.Effect
	IDs     []SettledID
	Ceiling idceiling.Ceiling // of IDs
	// CeilingOfAll is at or above every id that any page of the scan has. It is nil if that is not known yet. Since format.Fifth.
	CeilingOfAll *idceiling.Ceiling
}

func (m *Preloaded) fields(f *codec.Fields) {
	write := func(b []byte) []byte { return m.CeilingOfAll.Append(b) }
	codec.Field(f, 1, m.CeilingOfAll != nil, write, func(r *codec.Reader) {
		m.CeilingOfAll = new(idceiling.Ceiling)
		m.CeilingOfAll.Read(r)
	})
}

// SettledID is what a filter needs to know of an id.
type SettledID struct {
	Hash     uint64 // of its key, under the cluster's secret
	ForgetAt engine.Uptime
}

func (m *Preload) append(b []byte) []byte {
	b = m.Partitions.Append(codec.AppendUint(codec.AppendUint(b, m.ID), m.At))
	return appendValue(codec.AppendBool(b, m.IDs), m.Cursor)
}

func (m *Preload) read(r *codec.Reader) {
	m.ID, m.At, m.Partitions = r.Uint(), logpos.Index(r.Uint()), cluster.ReadPartitionSet(r)
	m.IDs, m.Cursor = r.Bool(), readValue(r)
}

func (m *Preloaded) append(b []byte) []byte {
	b = logpos.AppendPosition(codec.AppendBytes(codec.AppendUint(b, m.ID), m.Failure), m.At)
	b = logentry.AppendEffects(appendValue(b, m.Cursor), m.Records)
	b = appendList(b, m.IDs, func(b []byte, id SettledID) []byte {
		return codec.AppendInt(binary.LittleEndian.AppendUint64(b, id.Hash), id.ForgetAt)
	})
	return m.Ceiling.Append(b)
}

func (m *Preloaded) read(r *codec.Reader) {
	m.ID, m.Failure, m.At = r.Uint(), r.Text(), logpos.ReadPosition(r)
	m.Cursor, m.Records = readValue(r), logentry.ReadEffects(r)
	m.IDs = readList(r, func(r *codec.Reader) (id SettledID) {
		for shift := 0; shift < 64; shift += 8 {
			id.Hash |= uint64(r.Byte()) << shift
		}
		id.ForgetAt = engine.Uptime(r.Int())
		return id
	})
	m.Ceiling.Read(r)
}

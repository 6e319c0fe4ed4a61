package wire

import (
	"encoding/binary"
	"slices"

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
	// Brief asks for a page of ids that is Brief. Since format.Sixth.
	Brief bool
}

func (m *Preload) fields(f *codec.Fields) {
	codec.BoolField(f, 1, &m.WantsCeiling)
	codec.BoolField(f, 2, &m.Brief)
}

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
	// Brief makes an id take about 9 bytes instead of 16, and lets the page have IDsLeft. Since format.Sixth.
	Brief   bool
	IDsLeft uint64 // an estimate of how many the later pages have, or zero
}

func (m *Preloaded) fields(f *codec.Fields) {
	write := func(b []byte) []byte { return m.CeilingOfAll.Append(b) }
	codec.Field(f, 1, m.CeilingOfAll != nil, write, func(r *codec.Reader) {
		m.CeilingOfAll = new(idceiling.Ceiling)
		m.CeilingOfAll.Read(r)
	})
	codec.Field(f, 2, m.Brief, m.appendBrief, m.readBrief)
}

// appendBrief writes each time as its difference from the one before, which is nearly always zero.
func (m *Preloaded) appendBrief(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(slices.Grow(b, 10*len(m.IDs)), m.IDsLeft), len(m.IDs))
	var last engine.Uptime
	for _, id := range m.IDs {
		b, last = codec.AppendInt(binary.LittleEndian.AppendUint64(b, id.Hash), id.ForgetAt-last), id.ForgetAt
	}
	return b
}

func (m *Preloaded) readBrief(r *codec.Reader) {
	if m.IDs != nil {
		r.Fail()
	}
	var last engine.Uptime
	m.Brief, m.IDsLeft = true, r.Uint()
	m.IDs = readList(r, func(r *codec.Reader) SettledID {
		hash := r.Uint64()
		last += engine.Uptime(r.Int())
		return SettledID{hash, last}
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
	ids := m.IDs
	if m.Brief {
		ids = nil
	}
	b = appendList(slices.Grow(b, 18*len(ids)), ids, func(b []byte, id SettledID) []byte {
		return codec.AppendInt(binary.LittleEndian.AppendUint64(b, id.Hash), id.ForgetAt)
	})
	return m.Ceiling.Append(b)
}

func (m *Preloaded) read(r *codec.Reader) {
	m.ID, m.Failure, m.At = r.Uint(), r.Text(), logpos.ReadPosition(r)
	m.Cursor, m.Records = readValue(r), logentry.ReadEffects(r)
	m.IDs = readList(r, func(r *codec.Reader) SettledID { return SettledID{r.Uint64(), engine.Uptime(r.Int())} })
	m.Ceiling.Read(r)
}

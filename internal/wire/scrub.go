package wire

import (
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/logpos"
)

// Digest asks a store to sum up some partitions as of exactly one position. That
// can take long, so the leader repeats it, and the store gives up if it does not.
type Digest struct {
	ID          uint64 // another one ends the work on the last
	At          logpos.Index
	Partitions  cluster.PartitionSet
	RestPerWork int // the store rests so many times as long as it works
	// SkipsSealed lets the store use its saved sums of ids and postings, instead of reading them.
	SkipsSealed bool
}

func (m *Digest) fields(f *codec.Fields) { codec.BoolField(f, 1, &m.SkipsSealed) }

// Digested answers a Digest, once the work has ended.
type Digested struct {
	ID      uint64
	Failure string // if set, nothing else is
	Sums    []Sums // one for each of the partitions, in their order
	// Copied has, for each too, the index as of which it was copied from another store, or 0
	// if it never was. Before format 6 it is sent only to a leader that asks.
	Copied []logpos.Index
}

// Outvoted tells a store that most copies contradict some of the Sums of its
// last Digested. It should discard those partitions, and copy them anew.
type Outvoted struct {
	ID     uint64
	Losses []Loss
}

// Loss is a partition in which a store was outvoted, and by whom. It must copy
// from those alone: another store may share its error.
type Loss struct {
	Partition cluster.Partition
	Majority  []cluster.Process
}

// ScrubProgress tells another log how far the scrub has got, so that it can go on from there if it comes to lead.
type ScrubProgress struct {
	Stamp    logpos.Index         // rises with each change, across leaders too
	Compared cluster.PartitionSet // by the pass under way
	Ordered  bool                 // that pass was
	Passes   string               // the numbers and counts of that pass and the last, in the JSON of the status
}

func (*ScrubProgress) tag() tag { return tagScrubProgress }

func (m *ScrubProgress) append(b []byte) []byte {
	return codec.AppendBytes(codec.AppendBool(m.Compared.Append(codec.AppendUint(b, m.Stamp)), m.Ordered), m.Passes)
}

func (m *ScrubProgress) read(r *codec.Reader) {
	m.Stamp, m.Compared, m.Ordered, m.Passes = logpos.Index(r.Uint()), cluster.ReadPartitionSet(r), r.Bool(), r.Text()
}

// RecordKind divides a digest, so that an operator can be told what differs.
type RecordKind uint8

// The kinds of record.
const (
	Accounts RecordKind = iota
	OpenHolds
	SettledIDs
	Keys
	OtherRecords
	recordKinds
)

func (k RecordKind) String() string {
	return [...]string{"accounts", "open holds", "settled ids", "keys", "postings or other records"}[k]
}

// Sums is the digest of one partition, by RecordKind.
type Sums [recordKinds]Sum

// Sum stands for a set of records.
type Sum struct{ Count, Hash uint64 }

// Add takes in the hash of one more.
func (s *Sum) Add(hash uint64) { s.Count, s.Hash = s.Count+1, s.Hash+hash }

func (m *Digest) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, m.ID), m.At)
	return codec.AppendUint(m.Partitions.Append(b), m.RestPerWork)
}

func (m *Digest) read(r *codec.Reader) {
	m.ID, m.At = r.Uint(), logpos.Index(r.Uint())
	m.Partitions, m.RestPerWork = cluster.ReadPartitionSet(r), readLimit(r)
}

func (m *Digested) append(b []byte) []byte {
	b = appendList(codec.AppendBytes(codec.AppendUint(b, m.ID), m.Failure), m.Sums, appendSums)
	if len(m.Copied) == 0 {
		return b
	}
	return appendList(b, m.Copied, codec.AppendUint[logpos.Index])
}

func (m *Digested) read(r *codec.Reader) {
	m.ID, m.Failure = r.Uint(), r.Text()
	if m.Sums = readListOf(r, cluster.Partitions, readSums); r.Len() > 0 {
		m.Copied = readList(r, func(r *codec.Reader) logpos.Index { return logpos.Index(r.Uint()) })
		if len(m.Copied) == 0 || len(m.Copied) != len(m.Sums) {
			r.Fail()
		}
	}
}

func appendSums(b []byte, sums Sums) []byte {
	for _, s := range sums {
		b = codec.AppendUint(codec.AppendUint(b, s.Count), s.Hash)
	}
	return b
}

func readSums(r *codec.Reader) (sums Sums) {
	for i := range sums {
		sums[i] = Sum{Count: r.Uint(), Hash: r.Uint()}
	}
	return sums
}

func (m *Outvoted) append(b []byte) []byte {
	return appendList(codec.AppendUint(b, m.ID), m.Losses, func(b []byte, l Loss) []byte {
		return appendList(append(b, byte(l.Partition)), l.Majority, codec.AppendBytes[cluster.Process])
	})
}

func (m *Outvoted) read(r *codec.Reader) {
	readStore := func(r *codec.Reader) cluster.Process { return cluster.Process(r.Text()) }
	m.ID = r.Uint()
	m.Losses = readList(r, func(r *codec.Reader) Loss { return Loss{cluster.Partition(r.Byte()), readList(r, readStore)} })
}

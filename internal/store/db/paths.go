package db

import (
	"bytes"
	"encoding/binary"
	"holdout/internal/logpos"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
)

// The keys in Pebble:
//
//	'd' queue due path           the index of what is due; no value
//	'm' name                     the applied state, the partition state, and the manifest of each dataset
//	'r' partition 0 hash key     a client key's record, in hash order for SCAN
//	'r' partition 1 key          any other record, but for those of datasets
//	'r' partition 2 kind ...     while the partition arrives, the tombstone of a path
//	'r' partition 3              how far its copy has come
//
// A record's Pebble key is called its path, to tell it from the engine's key.
// A partition is one range of paths, so it can be streamed or dropped whole.
const (
	ExpiryTag = 'd'
	recordTag = 'r'

	scannedKind   = 0
	plainKind     = 1
	tombstoneKind = 2
	progressKind  = 3

	plainHeadBytes   = 3
	scannedHeadBytes = plainHeadBytes + 8
	expiryHeadBytes  = 2 + 8
)

var (
	appliedKey    = []byte("mmark")
	partitionsKey = []byte("mholdings")
)

func isClientKey(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceKey }

// IsID reports whether a key is that of an id, settled or not.
func IsID(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceID }

// AppendPath appends the path of a key, whose cluster.KeyHash is given.
func AppendPath(b, key []byte, hash uint64) []byte {
	if isClientKey(key) {
		return append(appendScanPath(b, hash), key...)
	}
	return append(append(b, recordTag, byte(cluster.PartitionOfHash(hash)), plainKind), key...)
}

// appendScanPath appends the lowest path that a client key with this hash can have.
func appendScanPath(b []byte, hash uint64) []byte {
	b = append(b, recordTag, byte(cluster.PartitionOfHash(hash)), scannedKind)
	return binary.BigEndian.AppendUint64(b, hash)
}

// KeyOfPath is the reverse of AppendPath.
func KeyOfPath(path []byte) []byte {
	if kindOfPath(path) == scannedKind {
		return path[scannedHeadBytes:]
	}
	return path[plainHeadBytes:]
}

func partitionOfPath(path []byte) cluster.Partition { return cluster.Partition(path[1]) }

func kindOfPath(path []byte) byte { return path[2] }

// span is the paths from low up to, but without, high.
type span struct{ Low, High []byte }

func (s span) has(path []byte) bool {
	return bytes.Compare(path, s.Low) >= 0 && bytes.Compare(path, s.High) < 0
}

// PartitionSpan covers all records of a partition.
func PartitionSpan(p cluster.Partition) span {
	return span{[]byte{recordTag, byte(p)}, []byte{recordTag, byte(p), plainKind + 1}}
}

// wholeSpan is PartitionSpan with what a copy adds.
func wholeSpan(p cluster.Partition) span {
	return span{[]byte{recordTag, byte(p)}, []byte{recordTag, byte(p), progressKind + 1}}
}

func tombstoneSpan(p cluster.Partition) span {
	return span{[]byte{recordTag, byte(p), tombstoneKind}, progressKey(p)}
}

func appendTombstone(b, path []byte) []byte {
	return append(append(b, recordTag, path[1], tombstoneKind), path[2:]...)
}

func progressKey(p cluster.Partition) []byte { return []byte{recordTag, byte(p), progressKind} }

// scanSpan covers the client keys from a hash to the end of its partition.
func scanSpan(from uint64) span {
	return span{appendScanPath(nil, from), []byte{recordTag, byte(cluster.PartitionOfHash(from)), plainKind}}
}

func clientSpan(p cluster.Partition) span { return scanSpan(p.FirstHash()) }

func accountSpan(p cluster.Partition) span { return namespaceSpan(p, engine.NamespaceAccount) }

// IDSpan covers the ids of a partition.
func IDSpan(p cluster.Partition) span { return namespaceSpan(p, engine.NamespaceID) }

func namespaceSpan(p cluster.Partition, namespace byte) span {
	return span{[]byte{recordTag, byte(p), plainKind, namespace}, []byte{recordTag, byte(p), plainKind, namespace + 1}}
}

// Record is what a store holds for one key.
type Record struct {
	Value []byte      // nil if there is no record; empty is a value
	Due   engine.Time // zero for never
}

func (r Record) append(b []byte) []byte { return append(codec.AppendInt(b, r.Due), r.Value...) }

func decodeRecord(b []byte) (Record, error) {
	due, n := binary.Varint(b)
	if n <= 0 {
		return Record{}, Damaged("a record has no due time")
	}
	return Record{Value: b[n:], Due: engine.Time(due)}, nil
}

// appendExpiryKey appends an index key. Without a path it is the lowest of its time.
func appendExpiryKey(b []byte, q queue, due engine.Time, path []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, ExpiryTag, byte(q)), uint64(max(due, 0)))
	return append(b, path...)
}

func splitExpiryKey(key []byte) (due engine.Time, path []byte) {
	return engine.Time(binary.BigEndian.Uint64(key[2:])), key[expiryHeadBytes:]
}

// AppliedState says how far into the log some state is.
type AppliedState struct {
	logpos.Position
	engine.Times
	Writes uint64
}

// Append appends the encoding of the state.
func (state AppliedState) Append(b []byte) []byte {
	b = engine.AppendTimes(logpos.AppendPosition(b, state.Position), state.Times)
	return codec.AppendUint(b, state.Writes)
}

// ReadAppliedState is the reverse of AppliedState.Append.
func ReadAppliedState(r *codec.Reader) AppliedState {
	state := AppliedState{Position: logpos.ReadPosition(r)}
	state.Times = engine.ReadTimes(r)
	state.Writes = r.Uint()
	return state
}

// Genesis is the first entry of every log. The state after it is empty.
const Genesis logpos.Index = 1

// Moment returns the state as a backup or a recovery names it.
func (state AppliedState) Moment(active format.Version) backupfile.Moment {
	return backupfile.Moment{Format: active, Term: state.Term, Index: state.Index, Mark: state.Mark, Times: state.Times, Writes: state.Writes}
}

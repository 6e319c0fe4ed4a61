package store

import (
	"bytes"
	"encoding/binary"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
	"holdout/internal/voting"
)

// The keys in Pebble:
//
//	'd' queue due path           the index of what is due; no value
//	'm' name                     the mark, the holdings, and the manifest of each dataset
//	'r' partition 0 hash key     a client key's record, in hash order for SCAN
//	'r' partition 1 key          any other record, but for those of datasets
//	'r' partition 2 kind ...     while the partition arrives, the gravestone of a path
//	'r' partition 3              how far its delivery has come
//
// A record's Pebble key is called its path, to tell it from the engine's key.
// A partition is one range of paths, so it can be streamed or dropped whole.
const (
	expiryTag = 'd'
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

func isID(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceID }

func appendPath(b, key []byte, hash uint64) []byte {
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

func keyOfPath(path []byte) []byte {
	if kindOfPath(path) == scannedKind {
		return path[scannedHeadBytes:]
	}
	return path[plainHeadBytes:]
}

func partitionOfPath(path []byte) cluster.Partition { return cluster.Partition(path[1]) }

func kindOfPath(path []byte) byte { return path[2] }

// span is the paths from low up to, but without, high.
type span struct{ low, high []byte }

func (s span) has(path []byte) bool {
	return bytes.Compare(path, s.low) >= 0 && bytes.Compare(path, s.high) < 0
}

func partitionSpan(p cluster.Partition) span {
	return span{[]byte{recordTag, byte(p)}, []byte{recordTag, byte(p), plainKind + 1}}
}

// wholeSpan is partitionSpan with what a delivery adds.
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

func idSpan(p cluster.Partition) span { return namespaceSpan(p, engine.NamespaceID) }

func namespaceSpan(p cluster.Partition, namespace byte) span {
	return span{[]byte{recordTag, byte(p), plainKind, namespace}, []byte{recordTag, byte(p), plainKind, namespace + 1}}
}

// record is what a store holds for one key.
type record struct {
	value []byte      // nil if there is no record; empty is a value
	due   engine.Time // zero for never
}

func (r record) append(b []byte) []byte { return append(codec.AppendInt(b, r.due), r.value...) }

func decodeRecord(b []byte) (record, error) {
	due, n := binary.Varint(b)
	if n <= 0 {
		return record{}, damaged("a record has no due time")
	}
	return record{value: b[n:], due: engine.Time(due)}, nil
}

// appendExpiryKey appends an index key. Without a path it is the lowest of its time.
func appendExpiryKey(b []byte, q queue, due engine.Time, path []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, expiryTag, byte(q)), uint64(max(due, 0)))
	return append(b, path...)
}

func splitExpiryKey(key []byte) (due engine.Time, path []byte) {
	return engine.Time(binary.BigEndian.Uint64(key[2:])), key[expiryHeadBytes:]
}

// AppliedState says how far into the log some state is.
type AppliedState struct {
	voting.Position
	engine.Times
	Writes uint64
}

func (state AppliedState) append(b []byte) []byte {
	b = engine.AppendTimes(voting.AppendPosition(b, state.Position), state.Times)
	return codec.AppendUint(b, state.Writes)
}

func readAppliedState(r *codec.Reader) AppliedState {
	state := AppliedState{Position: voting.ReadPosition(r)}
	state.Times = engine.ReadTimes(r)
	state.Writes = r.Uint()
	return state
}

// genesis is the first entry of every log. The state after it is empty.
const genesis voting.Index = 1

func (state AppliedState) moment(active format.Version) backupfile.Moment {
	return backupfile.Moment{Format: active, Term: state.Term, Index: state.Index, Mark: state.Mark, Times: state.Times, Writes: state.Writes}
}

// Package keyspace lays out a store's data in Pebble. These are the keys:
//
//	'a' 'm' name                 a spare of the applied state, the partition state or a manifest
//	'd' queue due path           the index of what is due; no value
//	'h' payer key                the index of open holds, by the hash of their payers; no value
//	'm' name                     the applied state, the partition state, and the manifests and sums of the files beside Pebble
//	'r' partition 0 hash key     a client key's record, in hash order for SCAN
//	'r' partition 1 key          any other record, but for those of datasets
//	'r' partition 2 kind ...     while the partition arrives, the tombstone of a path
//	'r' partition 2 255 index    in place of tombstones, a list of paths that the log has written
//	'r' partition 3              how far its copy has come
//
// A record's Pebble key is called its path, to tell it from the engine's key.
// Accounts and opening balances have paths too, but Pebble has only those of releases up to 1.3.0, until they are converted.
// A partition is one range of paths, so it can be streamed or dropped whole.
package keyspace

import (
	"bytes"
	"encoding/binary"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/damage"
)

// The first byte of a key, the kinds within a partition, and what precedes the engine's key in a path.
const (
	ExpiryTag = 'd'
	HoldTag   = 'h'
	RecordTag = 'r'

	ScannedKind   = 0
	PlainKind     = 1
	tombstoneKind = 2
	progressKind  = 3
	listKind      = 255 // among the tombstones

	PlainHeadBytes   = 3
	scannedHeadBytes = PlainHeadBytes + 8
)

// The keys of the applied state and the partition state.
var (
	AppliedKey    = []byte("mmark")
	PartitionsKey = []byte("mholdings")
)

// SpareKey is that of the second copy of one of the database's own records. It sorts first,
// because a key after the records would bring every table into their way, even one that has none.
func SpareKey(key []byte) []byte { return append([]byte{'a'}, key...) }

// SpacerKeys follow the spares, and the database's own records.
var SpacerKeys = [...][]byte{[]byte("a\xff"), []byte("m\xff")}

// AccountFilesKey has the manifests of the files of accounts and of opening balances.
var AccountFilesKey = []byte("maccounts")

// The keys of the saved sums of the datasets begin with these. No other key lies between the two.
var (
	IDSumsPrefix      = []byte("msumsi")
	PostingSumsPrefix = []byte("msumsp")
)

// LastChangesKey has the index of the last write by a client to each partition. Since format.Fourth.
var LastChangesKey = []byte("mchanged")

// IsClientKey reports whether a key is one that clients set and get.
func IsClientKey(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceKey }

// IsAccount reports whether a key is that of an account.
func IsAccount(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceAccount }

// IsID reports whether a key is that of an id, settled or not.
func IsID(key []byte) bool { return len(key) > 0 && key[0] == engine.NamespaceID }

// AppendPath appends the path of a key, whose cluster.KeyHash is given.
func AppendPath(b, key []byte, hash uint64) []byte {
	if IsClientKey(key) {
		return append(appendScanPath(b, hash), key...)
	}
	return append(append(b, RecordTag, byte(cluster.PartitionOfHash(hash)), PlainKind), key...)
}

// appendScanPath appends the lowest path that a client key with this hash can have.
func appendScanPath(b []byte, hash uint64) []byte {
	b = append(b, RecordTag, byte(cluster.PartitionOfHash(hash)), ScannedKind)
	return binary.BigEndian.AppendUint64(b, hash)
}

// HoldHeadBytes precede the key of a hold in the index of open holds.
const HoldHeadBytes = 1 + 8

// AppendHoldKey appends an entry of that index, given the cluster.KeyHash of the hold's payer.
func AppendHoldKey(b []byte, payer uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, HoldTag), payer), key...)
}

// KeyOfPath is the reverse of AppendPath.
func KeyOfPath(path []byte) []byte {
	if KindOfPath(path) == ScannedKind {
		return path[scannedHeadBytes:]
	}
	return path[PlainHeadBytes:]
}

// PartitionOfPath returns the partition of a record.
func PartitionOfPath(path []byte) cluster.Partition { return cluster.Partition(path[1]) }

// KindOfPath returns the kind of a record, such as ScannedKind.
func KindOfPath(path []byte) byte { return path[2] }

// Span is the paths from Low up to, but without, High.
type Span struct{ Low, High []byte }

// Has reports whether a path lies in the span.
func (s Span) Has(path []byte) bool {
	return bytes.Compare(path, s.Low) >= 0 && bytes.Compare(path, s.High) < 0
}

// PartitionSpan covers all records of a partition.
func PartitionSpan(p cluster.Partition) Span {
	return Span{[]byte{RecordTag, byte(p)}, []byte{RecordTag, byte(p), PlainKind + 1}}
}

// WholeSpan is PartitionSpan with what a copy adds.
func WholeSpan(p cluster.Partition) Span {
	return Span{[]byte{RecordTag, byte(p)}, []byte{RecordTag, byte(p), progressKind + 1}}
}

// TombstoneSpan covers the tombstones of a partition that is arriving.
func TombstoneSpan(p cluster.Partition) Span {
	return Span{[]byte{RecordTag, byte(p), tombstoneKind}, ProgressKey(p)}
}

// AppendTombstone appends the key of the tombstone of a path.
func AppendTombstone(b, path []byte) []byte {
	return append(append(b, RecordTag, path[1], tombstoneKind), path[2:]...)
}

// WrittenListKey is the key of a list of paths that the log has written up to an index. It lies in the TombstoneSpan.
func WrittenListKey(p cluster.Partition, through logpos.Index) []byte {
	return binary.BigEndian.AppendUint64([]byte{RecordTag, byte(p), tombstoneKind, listKind}, uint64(through))
}

// ProgressKey is where the copy of a partition saves how far it has come.
func ProgressKey(p cluster.Partition) []byte { return []byte{RecordTag, byte(p), progressKind} }

// ScanSpan covers the client keys from a hash to the end of its partition.
func ScanSpan(from uint64) Span {
	return Span{appendScanPath(nil, from), []byte{RecordTag, byte(cluster.PartitionOfHash(from)), PlainKind}}
}

// ClientSpan covers the client keys of a partition.
func ClientSpan(p cluster.Partition) Span { return ScanSpan(p.FirstHash()) }

// AccountSpan covers the accounts of a partition.
func AccountSpan(p cluster.Partition) Span { return NamespaceSpan(p, engine.NamespaceAccount) }

// IDSpan covers the ids of a partition.
func IDSpan(p cluster.Partition) Span { return NamespaceSpan(p, engine.NamespaceID) }

// NamespaceSpan covers one namespace of a partition, other than that of client keys.
func NamespaceSpan(p cluster.Partition, namespace byte) Span {
	return Span{[]byte{RecordTag, byte(p), PlainKind, namespace}, []byte{RecordTag, byte(p), PlainKind, namespace + 1}}
}

// Record is what a store holds for one key.
type Record struct {
	Value []byte      // nil if there is no record; empty is a value
	Due   engine.Time // zero for never
}

// Append appends the value that Pebble keeps for a record.
func (r Record) Append(b []byte) []byte { return append(codec.AppendInt(b, r.Due), r.Value...) }

// DecodeRecord is the reverse of Record.Append. The value points into b.
func DecodeRecord(b []byte) (Record, error) {
	due, n := binary.Varint(b)
	if n <= 0 {
		return Record{}, damage.Errorf("a record has no due time")
	}
	return Record{Value: b[n:], Due: engine.Time(due)}, nil
}

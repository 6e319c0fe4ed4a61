package mvcc

import (
	"bytes"
	"iter"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/posting/stored"
	"holdout/internal/store/keyspace"
)

// listings is what a segment adds to the index of statements, in the order of the log.
//
// Those are two fifths of a payment's records. They never change, are read only by range, and go to their archive
// as numbers. So they are kept as numbers and not as versions, and get a path only when somebody reads them.
type listings struct {
	entries []stored.Entry
	places  []listingPlace // one for each of those
	newest  [cluster.Partitions]link
}

type listingPlace struct {
	entry   int32 // in states
	sibling link  // the listing before it of its partition
}

const listingBytes = 24 + 8

// asListing reports whether an effect is a record of the index of statements.
func asListing(e *engine.Effect) (stored.Entry, bool) {
	if len(e.Key) != stored.EntryKeyBytes || e.Key[0] != stored.EntryNamespace || e.Due != 0 {
		return stored.Entry{}, false
	}
	return stored.ParseEntry(e.Key, e.Value)
}

// list records a listing of the entry whose state was appended last.
func (seg *Segment) list(e stored.Entry) {
	l := &seg.listings
	newest := &l.newest[cluster.PartitionOfHash(e.Account)]
	l.entries, l.places = append(l.entries, e), append(l.places, listingPlace{int32(len(seg.states) - 1), *newest})
	*newest = link(len(l.entries))
}

// Listings has the segment's records in the index of statements, in the order of the log. They are not among its versions.
func (seg *Segment) Listings() []stored.Entry { return seg.listings.entries }

// listingsOf gives the numbers of a partition's listings, the newest first.
func (seg *Segment) listingsOf(p cluster.Partition) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := seg.listings.newest[p]; i != 0 && yield(int(i-1)); {
			i = seg.listings.places[i-1].sibling
		}
	}
}

func (seg *Segment) indexOfListing(i int) logpos.Index {
	return seg.First() + logpos.Index(seg.listings.places[i].entry)
}

// listedWithin gives the listings in a span of one partition, up to an index, the newest first.
func (seg *Segment) listedWithin(s keyspace.Span, at logpos.Index) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		p := keyspace.PartitionOfPath(s.Low)
		if seg.listings.newest[p] == 0 {
			return
		}
		all := keyspace.NamespaceSpan(p, stored.EntryNamespace)
		if bytes.Compare(all.Low, s.High) >= 0 || bytes.Compare(s.Low, all.High) >= 0 {
			return
		}
		const usualBytes = 1 << 10
		head, space := all.Low[:keyspace.PlainHeadBytes], make([]byte, 0, usualBytes)
		for i := range seg.listingsOf(p) {
			e := &seg.listings.entries[i]
			path := e.AppendKey(append(space, head...))
			if !s.Has(path) || seg.indexOfListing(i) > at {
				continue
			}
			value := e.AppendValue(path[len(path):])
			if space = value[len(value):]; cap(space) < 2*len(path) {
				space = make([]byte, 0, usualBytes)
			}
			if !yield(Change{path[:len(path):len(path)], keyspace.Record{Value: value[:len(value):len(value)]}}) {
				return
			}
		}
	}
}

// findListing is find for a path that no version has.
func (seg *Segment) findListing(path []byte, at logpos.Index) (keyspace.Record, bool) {
	if key := keyspace.KeyOfPath(path); len(key) == stored.EntryKeyBytes && key[0] == stored.EntryNamespace {
		for c := range seg.listedWithin(keyspace.Span{Low: path, High: append(bytes.Clone(path), 0)}, at) {
			return c.Record, true
		}
	}
	return keyspace.Record{}, false
}

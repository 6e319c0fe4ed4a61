package expanded

import (
	"encoding/binary"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

// A posting changes records in three partitions, and is kept in a fourth. So wire.Applied.Folded has one of two forms,
// and a site's stores together get at most about 2.4 times the entry, however many they are. Redo logs keep both forms.
//
//	whole  = formWhole, uptime in seconds, the items of the ids, block...
//	packed = formPacked, uptime in seconds, item...
//	item   = head, (an account's hash | key, [value], [due])
//
// The store that keeps an entry's blocks needs their bytes anyway, so it gets them whole, and derives its records from them.
// Any other store gets its records packed, and decodes nothing that is not its own.
const (
	formWhole = 1 + iota
	formPacked
)

// leastForWhole is how many partitions a store must follow for the whole form to be smaller than its blocks and its packed records.
const leastForWhole = cluster.Partitions / 4

// The low bits of an item's head. Above them, an account has the distance from the previous item's posting, and any other has flags.
const (
	itemPosting = 0b00 // only a hash: that of a reference, or of an account whose record a later effect replaces
	itemAccount = 0b01 // the key is its name
	itemID      = 0b10 // the key is an id, packed by package posting
	itemOther   = 0b11

	itemBits, itemMask = 2, 3
	itemHasDue         = 1 << itemBits
	itemIsUUID         = 2 << itemBits
	itemDeletes        = 4 << itemBits
)

func stripesOf(block posting.Header) (partitions cluster.PartitionSet) {
	for number := block.First; block.Has(number); number = stored.StripeEnd(number) {
		partitions.Add(cluster.PartitionOfPosting(number))
	}
	return partitions
}

// Cut gives the entry for sending to a store, with only what some partitions need, and without its position.
func (e *Entry) Cut(wanted cluster.PartitionSet, active format.Version) (part wire.Applied, err error) {
	part = wire.Applied{Times: e.times, Writes: e.writes}
	for i, hash := range e.hashes {
		if wanted.Has(cluster.PartitionOfHash(hash)) {
			part.Effects = append(part.Effects, e.explicit[i])
		}
	}
	if e.count == 0 {
		return part, nil
	}
	uptime, keepsBlocks := time.Duration(e.times.Uptime), e.stripes.Intersect(wanted).Len() > 0
	if keepsBlocks && wanted.Len() >= leastForWhole && active >= format.Fifth {
		part.Folded = foldWhole(e.postings, uptime)
		return part, nil
	}
	all, err := e.derive()
	if err != nil {
		return part, err
	}
	chosen := all.choose(wanted)
	r := Records{Applied: part}
	if keepsBlocks {
		err = r.addBlocks(e.postings.Blocks, uptime, wanted)
	}
	if active >= format.Fifth {
		r.Folded = all.pack(chosen, uptime)
		return r.Applied, err
	}
	// The store takes only effects. This goes once format.Oldest is format.Fifth.
	r.implied = impliedEffects{items: make([]implied, len(chosen)), data: all.data}
	for i, number := range chosen {
		r.implied.items[i] = all.items[number]
	}
	r.addUnfolded(uptime)
	r.Effects = r.AllEffects()
	return r.Applied, err
}

// beginForm leaves room for about so many more bytes. A redo log keeps only the highest uptime so far, so the form has its own.
func beginForm(form byte, uptime time.Duration, bytes int) []byte {
	const overhead = 32
	return codec.AppendUint(append(make([]byte, 0, overhead+bytes), form), uint64(uptime/time.Second))
}

func foldWhole(p logentry.EntryPostings, uptime time.Duration) []byte {
	size := len(p.Items)
	for _, block := range p.Blocks {
		size += binary.MaxVarintLen32 + len(block)
	}
	b := codec.AppendBytes(beginForm(formWhole, uptime, size), p.Items)
	for _, block := range p.Blocks {
		b = codec.AppendBytes(b, block)
	}
	return b
}

// pack gives the packed form of some items, or nil if there are none.
func (l *impliedEffects) pack(chosen []uint32, uptime time.Duration) []byte {
	if len(chosen) == 0 {
		return nil
	}
	b := beginForm(formPacked, uptime, len(chosen)*(len(l.data)/len(l.items)))
	var previous uint64
	for _, number := range chosen {
		item := &l.items[number]
		if item.posting != 0 {
			step := (item.posting - previous) << itemBits
			previous = item.posting
			if !item.replaced && !item.deletes && item.due == 0 {
				b = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(b, step+itemAccount), l.keyOf(item)[1:]), l.valueOf(item))
				continue
			}
			b = binary.LittleEndian.AppendUint64(codec.AppendUint(b, step+itemPosting), item.hash)
		}
		if !item.replaced {
			b = appendKeyedItem(b, l.keyOf(item), l.valueOf(item), item.due)
		}
	}
	return b
}

func appendKeyedItem(b, key, value []byte, due engine.Time) []byte {
	head := len(b)
	b = append(b, itemOther)
	var packed posting.PackedID
	if key[0] == engine.NamespaceID && packed.Pack(key[1:]) {
		b[head] = itemID
		if packed.IsUUID {
			b[head] |= itemIsUUID
		}
		b = append(b, packed.Bits[:]...)
	} else {
		b = codec.AppendBytes(b, key)
	}
	if value == nil {
		b[head] |= itemDeletes
	} else {
		b = codec.AppendBytes(b, value)
	}
	if due != 0 {
		b[head] |= itemHasDue
		b = codec.AppendInt(b, due)
	}
	return b
}

// unpack adds the items that pack wrote. It fails the reader if they are malformed.
func (l *impliedEffects) unpack(in *codec.Reader, secret keyhash.Secret) {
	var previous uint64
	for in.Len() > 0 && in.Err() == nil {
		head, key := in.Uint(), len(l.data)
		var number uint64
		switch head & itemMask {
		case itemPosting:
			previous += head >> itemBits
			if hash := in.Raw(8); hash != nil {
				l.items = append(l.items, implied{hash: binary.LittleEndian.Uint64(hash), posting: previous, replaced: true})
			}
			continue
		case itemAccount:
			previous += head >> itemBits
			l.data, number, head = append(append(l.data, engine.NamespaceAccount), in.Bytes()...), previous, 0
		case itemID:
			packed := posting.PackedID{IsUUID: head&itemIsUUID != 0}
			copy(packed.Bits[:], in.Raw(uint64(len(packed.Bits))))
			l.data = packed.Append(append(l.data, engine.NamespaceID))
		case itemOther:
			l.data = append(l.data, in.Bytes()...)
		}
		var value []byte
		if head&itemDeletes == 0 {
			value = in.Bytes()
		}
		var due engine.Time
		if head&itemHasDue != 0 {
			due = engine.Time(in.Int())
		}
		if head >= 2*itemDeletes || len(l.data) == key {
			in.Fail()
		}
		l.add(cluster.KeyHash(secret, l.data[key:]), key, value, due, number)
	}
}

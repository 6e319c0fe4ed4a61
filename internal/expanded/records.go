package expanded

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/keyhash"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

const (
	// LastingBytes is the length from which a value of Records stays valid, so that it need not be copied.
	LastingBytes = 32 << 10
	// mostReusedBytes keeps one huge entry from costing memory for good.
	mostReusedBytes = 8 << 20
)

// Records is an entry with all of its effects and listings. One that is used again allocates little, so its effects are valid only until then.
type Records struct {
	wire.Applied
	Hashes   []uint64 // the cluster.KeyHash of each effect's key
	Explicit int      // how many effects came as such. The rest follow from Folded.
	// Listings are the records of the index of statements that follow from Folded. They are not among the effects.
	Listings []stored.Entry

	implied impliedEffects
	blocks  []byte // the records of blocks
	lent    bool   // that memory has a value that must last
}

func (r *Records) begin(e *wire.Applied) {
	if r.lent || cap(r.implied.data)+cap(r.blocks)+len(r.Effects)*usualBytes > mostReusedBytes {
		*r = Records{}
	}
	effects := append(r.Effects[:0], e.Effects...)
	r.Applied, r.Explicit, r.Hashes, r.blocks, r.Listings = *e, len(effects), r.Hashes[:0], r.blocks[:0], r.Listings[:0]
	r.Effects, r.implied.items, r.implied.data = effects, r.implied.items[:0], r.implied.data[:0]
}

// Forget lets go of the entry, which may be large.
func (r *Records) Forget() {
	clear(r.Effects)
	r.Folded = nil
}

// Unfold fills in r from what Entry.Cut has given for some partitions.
func (r *Records) Unfold(e *wire.Applied, wanted cluster.PartitionSet, secret keyhash.Secret) error {
	r.begin(e)
	for i := range e.Effects {
		r.Hashes = append(r.Hashes, cluster.KeyHash(secret, e.Effects[i].Key))
	}
	if len(e.Folded) == 0 {
		return nil
	}
	in := codec.NewReader(e.Folded[1:])
	uptime := time.Duration(in.Uint()) * time.Second
	var err error
	switch e.Folded[0] {
	case formWhole:
		err = r.unfoldWhole(in, uptime, wanted, secret)
	case formPacked:
		err = r.unfoldPacked(in, wanted, secret)
	default:
		err = errors.New("their form is unknown")
	}
	if err != nil {
		return fmt.Errorf("the postings of entry %v: %w", e.Position, err)
	}
	r.addUnfolded(uptime)
	return nil
}

func (r *Records) unfoldWhole(in *codec.Reader, uptime time.Duration, wanted cluster.PartitionSet, secret keyhash.Secret) error {
	var space [4][]byte
	postings := logentry.EntryPostings{Items: in.Bytes(), Blocks: space[:0]}
	for in.Len() > 0 && in.Err() == nil {
		postings.Blocks = append(postings.Blocks, in.Bytes())
	}
	if err := cmp.Or(in.Err(), r.implied.derive(postings, secret, wanted)); err != nil {
		return err
	}
	r.implied.dropReplaced(r.Effects, r.Hashes)
	return r.addBlocks(postings.Blocks, uptime, wanted)
}

// unfoldPacked refuses a record of another partition. That shows that the log places keys differently, and so has left out others.
func (r *Records) unfoldPacked(in *codec.Reader, wanted cluster.PartitionSet, secret keyhash.Secret) error {
	r.implied.unpack(in, secret)
	if err := in.Finish(); err != nil {
		return err
	}
	for i := range r.implied.items {
		if p := cluster.PartitionOfHash(r.implied.items[i].hash); !wanted.Has(p) {
			return fmt.Errorf("one has an effect of partition %d, in a message for partitions %v", p, wanted)
		}
	}
	return nil
}

func (r *Records) add(key, value []byte, due engine.Time, hash uint64) {
	r.Effects, r.Hashes = append(r.Effects, engine.Effect{}), append(r.Hashes, hash)
	e := &r.Effects[len(r.Effects)-1] // as in impliedEffects.add
	e.Key, e.Value, e.Due = key, value, due
}

func (r *Records) addBlocks(blocks [][]byte, uptime time.Duration, wanted cluster.PartitionSet) error {
	for _, block := range blocks {
		var err error
		r.blocks, err = stored.AppendBlockRecords(r.blocks, block, uptime, func(key, value []byte) {
			if hash, _ := stored.Hash(key); wanted.Has(cluster.PartitionOfHash(hash)) {
				r.add(key, value, 0, hash)
				r.lent = r.lent || len(value) >= LastingBytes
			}
		})
		if err != nil {
			return fmt.Errorf("block of postings: %w", err)
		}
	}
	return nil
}

// addImplied keeps its lists in local variables, since an append through a pointer takes several times as long.
func (r *Records) addImplied(l *impliedEffects) {
	effects, hashes, longest := r.Effects, r.Hashes, uint32(0)
	for i := range l.items {
		if item := &l.items[i]; !item.replaced {
			effects, hashes = append(effects, engine.Effect{}), append(hashes, item.hash)
			e := &effects[len(effects)-1]
			e.Key, e.Value, e.Due, longest = l.keyOf(item), l.valueOf(item), item.due, max(longest, item.end-item.value)
		}
	}
	r.Effects, r.Hashes, r.lent = effects, hashes, r.lent || longest >= LastingBytes
}

// addUnfolded adds the implied effects, and their listings, for an entry of this uptime.
func (r *Records) addUnfolded(uptime time.Duration) {
	items := len(r.implied.items)
	r.Effects, r.Hashes = slices.Grow(r.Effects, items), slices.Grow(r.Hashes, items)
	r.addImplied(&r.implied)
	entry := stored.EntryAt(uptime)
	for i := range r.implied.items {
		if item := &r.implied.items[i]; item.posting != 0 {
			r.Listings = append(r.Listings, stored.Entry{Account: item.hash, Number: item.posting, Hours: entry.Hours})
		}
	}
}

// AllEffects gives the effects, and then the listings in that form.
func (r *Records) AllEffects() []engine.Effect {
	all, _ := AppendListings(slices.Clip(r.Effects), nil, r.Listings)
	return all
}

// AppendListings appends listings as effects, whose keys and values it appends to space.
func AppendListings(effects []engine.Effect, space []byte, listings []stored.Entry) ([]engine.Effect, []byte) {
	effects, space = slices.Grow(effects, len(listings)), slices.Grow(space, len(listings)*(stored.EntryKeyBytes+binary.MaxVarintLen32))
	for _, listing := range listings {
		start := len(space)
		space = listing.AppendValue(listing.AppendKey(space))
		record := slices.Clip(space[start:])
		effects = append(effects, engine.Effect{Key: record[:stored.EntryKeyBytes:stored.EntryKeyBytes], Value: record[stored.EntryKeyBytes:]})
	}
	return effects, space
}

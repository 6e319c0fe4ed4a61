package sequencer

import (
	"bytes"
	"runtime"

	"holdout/internal/engine"
)

// versions finds the latest of a queue of writes by its key.
//
// Writes are numbered, and each bucket of the hash chains its own from newest to
// oldest. A search ends at the first number that has been dropped, so dropping
// needs no search at all. A map would cost a string, an insertion and a deletion
// for every key, on the one goroutine that all writes pass through.
type versions struct {
	ring    []version // by number; a power of two long
	buckets []bucket  // by hash; twice as long
	dropped uint64    // the numbers up to this one are gone
	last    uint64

	hashes []uint64 // scratch
}

type version struct {
	write *engine.Effect
	hash  uint64
	older uint64 // the next in its chain
}

// bucket is the newest number of a chain, above the marks of all its hashes. Most
// keys that are looked for were not written lately, and the marks tell so without
// a second wait for memory. The numbers last for decades of one term.
type bucket uint64

const (
	markBits     = 12
	minVersions  = 1 << 10
	warmedAtOnce = 256
)

// marksOf picks two of the marks, by bits that do not also pick the bucket.
func marksOf(hash uint64) bucket {
	return 1<<((hash>>48)*markBits>>16) | 1<<((hash>>32&0xffff)*markBits>>16)
}

func (b bucket) newest() uint64 { return uint64(b >> markBits) }

func (v *versions) len() int { return int(v.last - v.dropped) }

func (v *versions) at(number uint64) *version { return &v.ring[number&uint64(len(v.ring)-1)] }

func (v *versions) bucket(hash uint64) *bucket { return &v.buckets[hash&uint64(len(v.buckets)-1)] }

// chain is the number at which to begin the search for a hash, or 0 if it is not there.
func (v *versions) chain(hash uint64) uint64 {
	if b, marks := *v.bucket(hash), marksOf(hash); b&marks == marks && b.newest() > v.dropped {
		return b.newest()
	}
	return 0
}

// latest is nil if no write of the key is left.
func (v *versions) latest(key []byte, hash uint64) *engine.Effect {
	if v.len() == 0 {
		return nil
	}
	number := v.chain(hash)
	if link := v.find(&number, key, hash); *link > v.dropped {
		return v.at(*link).write
	}
	return nil
}

// warm makes latest several times as fast for some hashes. It loads their buckets,
// then the heads of their chains, and then those writes. Within each step the
// loads do not depend on each other, so the processor waits for many at a time.
func (v *versions) warm(hashes []uint64) {
	for ; v.len() > 0 && len(hashes) > 0; hashes = hashes[min(len(hashes), warmedAtOnce):] {
		v.warmSome(hashes[:min(len(hashes), warmedAtOnce)])
	}
}

func (v *versions) warmSome(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		sum += uint64(*v.bucket(hash))
	}
	heads := make([]*version, 0, warmedAtOnce)
	for _, hash := range hashes {
		if number := v.chain(hash); number != 0 {
			heads = append(heads, v.at(number))
		}
	}
	for _, head := range heads {
		sum += head.hash
	}
	for _, head := range heads {
		sum += uint64(len(head.write.Key) + len(head.write.Value))
	}
	for _, head := range heads {
		if key := head.write.Key; len(key) > 0 {
			sum += uint64(key[len(key)-1])
		}
	}
	runtime.KeepAlive(sum)
}

// find follows a link to the one that leads to a key's version, or else to the end of the chain.
func (v *versions) find(link *uint64, key []byte, hash uint64) *uint64 {
	for *link > v.dropped {
		w := v.at(*link)
		if w.hash == hash && bytes.Equal(w.write.Key, key) {
			break
		}
		link = &w.older
	}
	return link
}

// pushAll keeps the effects, which must not change.
func (v *versions) pushAll(effects []engine.Effect) {
	for v.len()+len(effects) > len(v.ring) {
		v.resize(max(minVersions, 2*len(v.ring)))
	}
	v.hashes = v.hashes[:0]
	for i := range effects {
		v.hashes = append(v.hashes, engine.Hash(effects[i].Key))
	}
	v.warm(v.hashes)
	for i := range effects {
		v.last++
		v.link(v.last, &effects[i], v.hashes[i])
	}
}

// link takes the key's earlier version out of the chain, or a hot key would make it long.
func (v *versions) link(number uint64, write *engine.Effect, hash uint64) {
	b := v.bucket(hash)
	older := b.newest()
	if v.chain(hash) != 0 {
		if link := v.find(&older, write.Key, hash); *link > v.dropped {
			*link = v.at(*link).older
		}
	}
	marks := marksOf(hash)
	if older > v.dropped {
		marks |= *b & (1<<markBits - 1)
	}
	*b = bucket(number<<markBits) | marks
	*v.at(number) = version{write, hash, older}
}

// drop forgets the oldest writes.
func (v *versions) drop(count int) {
	for range count {
		v.dropped++
		v.at(v.dropped).write = nil
	}
	if len(v.ring) > minVersions && v.len() < len(v.ring)/16 {
		v.resize(len(v.ring) / 2)
	}
}

func (v *versions) resize(size int) {
	old := *v
	v.ring, v.buckets = make([]version, size), make([]bucket, 2*size)
	for number := v.dropped + 1; number <= v.last; number++ {
		w := old.at(number)
		v.link(number, w.write, w.hash)
	}
}

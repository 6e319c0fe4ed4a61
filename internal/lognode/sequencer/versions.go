package sequencer

import (
	"bytes"
	"hash/maphash"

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
	buckets []uint64  // by hash: the newest number, or 0; twice as long
	dropped uint64    // the numbers up to this one are gone
	last    uint64

	hashes []uint64   // scratch
	found  []*version // scratch
	warmth uint64     // keeps the compiler from dropping the loads of warm
}

type version struct {
	key, value []byte // the value is nil if the key was deleted
	hash       uint64
	older      uint64 // the next in its chain
}

const minVersions = 1 << 10

var versionSeed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(versionSeed, key) }

func (v *versions) len() int { return int(v.last - v.dropped) }

func (v *versions) at(number uint64) *version { return &v.ring[number&uint64(len(v.ring)-1)] }

func (v *versions) bucket(hash uint64) *uint64 { return &v.buckets[hash&uint64(len(v.buckets)-1)] }

// latest is nil if no write of the key is left.
func (v *versions) latest(key []byte) *version {
	if v.len() == 0 {
		return nil
	}
	return v.follow(v.find(key, hashOf(key)))
}

// latestOfAll is latest for each key, and several times as fast. The result is valid until the next call.
func (v *versions) latestOfAll(keys [][]byte) []*version {
	if v.len() == 0 {
		return make([]*version, len(keys))
	}
	v.hashes, v.found = v.hashes[:0], v.found[:0]
	for _, key := range keys {
		v.hashes = append(v.hashes, hashOf(key))
	}
	v.warm()
	for i, key := range keys {
		v.found = append(v.found, v.follow(v.find(key, v.hashes[i])))
	}
	return v.found
}

// warm loads the buckets of hashes, and then the heads of their chains. These loads
// do not depend on each other, so the processor waits for many at a time.
func (v *versions) warm() {
	var sum uint64
	for _, hash := range v.hashes {
		sum += *v.bucket(hash)
	}
	for _, hash := range v.hashes {
		head := *v.bucket(hash)
		if head <= v.dropped {
			head = 0
		}
		sum += v.at(head).hash
	}
	v.warmth = sum
}

func (v *versions) follow(link *uint64) *version {
	if *link <= v.dropped {
		return nil
	}
	return v.at(*link)
}

// find returns the link to a key's version, or else the end of its chain.
func (v *versions) find(key []byte, hash uint64) *uint64 {
	link := v.bucket(hash)
	for *link > v.dropped {
		w := v.at(*link)
		if w.hash == hash && bytes.Equal(w.key, key) {
			break
		}
		link = &w.older
	}
	return link
}

func (v *versions) pushAll(effects []engine.Effect) {
	for v.len()+len(effects) > len(v.ring) {
		v.resize(max(minVersions, 2*len(v.ring)))
	}
	v.hashes = v.hashes[:0]
	for i := range effects {
		v.hashes = append(v.hashes, hashOf(effects[i].Key))
	}
	v.warm()
	for i := range effects {
		v.last++
		v.link(v.last, version{key: effects[i].Key, value: effects[i].Value, hash: v.hashes[i]})
	}
}

// link takes the key's earlier version out of the chain, or a hot key would make it long.
func (v *versions) link(number uint64, w version) {
	if link := v.find(w.key, w.hash); *link > v.dropped {
		*link = v.at(*link).older
	}
	head := v.bucket(w.hash)
	w.older, *head = *head, number
	*v.at(number) = w
}

// drop forgets the oldest writes.
func (v *versions) drop(count int) {
	for range count {
		v.dropped++
		*v.at(v.dropped) = version{}
	}
	if len(v.ring) > minVersions && v.len() < len(v.ring)/16 {
		v.resize(len(v.ring) / 2)
	}
}

func (v *versions) resize(size int) {
	old := *v
	v.found = nil // it points into the old ring
	v.ring, v.buckets = make([]version, size), make([]uint64, 2*size)
	for number := v.dropped + 1; number <= v.last; number++ {
		v.link(number, *old.at(number))
	}
}

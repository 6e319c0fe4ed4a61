package admission

import (
	"sync/atomic"
	"time"
)

const (
	// UnprovenBytes is what a gateway may have under way to a cluster that has shown nothing.
	// The thinnest link that a leader waits for, of 1 Mbit/s, carries that in about 4 s.
	UnprovenBytes = 512 << 10
	// proofTime is how soon an answer must come to prove anything, and for how long it then does.
	proofTime  = 2 * time.Second
	proofSlots = 8
)

// Volume bounds the prices of the commands that a stream has under way, by those that the cluster has just answered promptly.
//
// A [Window] shrinks only once answers are late. By then a whole burst is in the stream, which runs in order,
// so every other client waits until that has crossed the thinnest link. A Volume starts small instead, and doubles with each round trip.
// It never holds back a steady load whose latency is well under proofTime.
type Volume struct {
	pool     *VolumePool
	underWay int
	proved   int             // the sum of slots
	slots    [proofSlots]int // what was answered in each part of the last proofTime
	slot     int64           // the number of the present one
	late     bool            // the last answer was
}

// VolumePool shares UnprovenBytes among a gateway's shards. One may take it all, and each of the others still has its even share.
// The zero value is ready for use.
type VolumePool struct{ members, underWay atomic.Int64 }

// Join gives a shard its Volume.
func (p *VolumePool) Join() Volume {
	p.members.Add(1)
	return Volume{pool: p}
}

// Full reports that no further command should set out.
func (v *Volume) Full() bool {
	return v.underWay >= v.proved && int64(v.underWay)*v.pool.members.Load() >= UnprovenBytes && v.pool.underWay.Load() >= UnprovenBytes
}

// Opening reports that commands wait only for the volume to double.
func (v *Volume) Opening() bool { return !v.late && v.Full() }

// Add counts bytes as under way or, if they are negative, as no longer so.
func (v *Volume) Add(bytes int) {
	v.underWay += bytes
	v.pool.underWay.Add(int64(bytes))
}

// Answered takes in the answers to commands of so many bytes.
func (v *Volume) Answered(bytes int, latency, now time.Duration) {
	v.Add(-bytes)
	v.Tick(now)
	if v.late = latency > proofTime; !v.late {
		v.slots[v.slot%proofSlots] += bytes
		v.proved += bytes
	}
}

// Tick forgets the answers that are too old.
func (v *Volume) Tick(now time.Duration) {
	present := int64(now / (proofTime / proofSlots))
	for v.slot = max(v.slot, present-proofSlots); v.slot < present; {
		v.slot++
		v.proved -= v.slots[v.slot%proofSlots]
		v.slots[v.slot%proofSlots] = 0
	}
}

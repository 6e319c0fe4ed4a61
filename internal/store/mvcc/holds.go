package mvcc

import (
	"bytes"
	"hash/maphash"

	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
)

// holdVersion is a version that leaves a hold open. A search by payer goes through all of them, at about a nanosecond each.
type holdVersion struct {
	payer   uint32 // see tagOfPayer
	version int32
}

const holdVersionBytes = 8

// payerSeed is unknown to clients, so they cannot choose payers that share a tag.
var payerSeed = maphash.MakeSeed()

func tagOfPayer(key []byte) uint32 { return uint32(maphash.Bytes(payerSeed, key)) }

func (seg *Segment) noteIfOpenHold(e *engine.Effect, version int) {
	if schema.IsOpenHold(e.Key, e.Value) {
		seg.holds = append(seg.holds, holdVersion{tagOfPayer(schema.PayerOfHold(e.Key, e.Value)), int32(version)})
	}
}

// HoldsOf lists, in no order, the keys above a given one that the segments have had as open holds of a payer.
// It may repeat some and list others too, so the caller must check each record. The keys are valid until the snapshot is narrowed or closed.
func (s *Snapshot) HoldsOf(payer, after []byte) (keys [][]byte) {
	tag := tagOfPayer(payer)
	for _, seg := range s.frozenSegments() {
		for _, hold := range seg.holds {
			if hold.payer != tag {
				continue
			}
			if key := keyspace.KeyOfPath(seg.path(&seg.versions[hold.version])); bytes.Compare(key, after) > 0 {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

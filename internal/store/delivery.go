package store

import (
	"bytes"
	"fmt"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/voting"
)

// A partition arrives while the store follows the log. From some index on, its effects
// are applied like any others, and each deletion leaves a gravestone. Peers then supply
// its records in pieces, each as of any later index, and the log wins: a record is
// written only if Pebble has neither its key nor a gravestone for it.
//
// Such a key has had no effect from that index up to Pebble's mark. So the peer's value
// is the right one, or comes from an entry that the store has yet to apply, and will
// then be written again. Once the store has applied the highest index that any piece
// was read at, the partition is exact. Nothing here has a time limit: the log keeps no
// more than for any store, and a delivery goes on where it stopped, from any peer.

// stage is the part of a partition that is being sent.
type stage uint8

const (
	recordStage stage = iota // what is in Pebble, in path order
	idStage                  // the first dataset, in the order of the source's archive
	finished                 // the stages of the other datasets have higher numbers, and yet come before it
)

func stageOfDataset(number int) stage {
	if number == 0 {
		return idStage
	}
	return finished + stage(number)
}

// dataset gives the number of the dataset that is sent in this stage, if one is.
func (s stage) dataset() (number int, ok bool) {
	if s > finished {
		return int(s - finished), int(s-finished) < datasetCount
	}
	return 0, s == idStage
}

func (s stage) sendsDataset() bool {
	_, ok := s.dataset()
	return ok
}

// cursor is how much of a partition has been sent.
type cursor struct {
	stage   stage
	path    []byte // the lowest still to come, without its tag and partition
	archive uint64 // names one opening of the source's archive, as block means nothing to any other
	block   uint64 // the lowest still to come
}

func (c cursor) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendBytes(append(b, byte(c.stage)), c.path), c.archive), c.block)
}

func readCursor(r *codec.Reader) cursor {
	c := cursor{stage: stage(r.Byte()), path: bytes.Clone(r.Bytes()), archive: r.Uint(), block: r.Uint()}
	if c.stage > finished && !c.stage.sendsDataset() {
		r.Fail()
	}
	return c
}

// delivery is the state of an arriving partition. It is saved with each piece.
type delivery struct {
	cursor
	exactFrom voting.Index // the highest that any piece was read at
	bytes     uint64       // received, up to the cursor
}

func (d delivery) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(d.cursor.append(b), d.exactFrom), d.bytes)
}

// deliveryOf reads how far a partition has come. It is zero if nothing has.
func deliveryOf(r *replica, p cluster.Partition) (d delivery, err error) {
	err = r.readProgress(p, func(in *codec.Reader) {
		d = delivery{cursor: readCursor(in), exactFrom: voting.Index(in.Uint()), bytes: in.Uint()}
	})
	return d, err
}

func (d delivery) progress() arrivalProgress {
	return arrivalProgress{encoded: d.append(nil), complete: d.stage == finished, exactFrom: d.exactFrom}
}

func appendCargo(b, key []byte, r record) []byte {
	return codec.AppendBytes(codec.AppendInt(codec.AppendBytes(b, key), r.due), r.value)
}

func readCargo(piece *codec.Reader) (key []byte, r record) {
	return piece.Bytes(), record{due: engine.Time(piece.Int()), value: piece.Bytes()}
}

// decodeCargo replaces the cargo by that of a piece, in the same memory.
func decodeCargo(c *cargo, piece *codec.Reader, secret keyhash.Secret, p cluster.Partition) error {
	c.reset()
	for piece.Len() > 0 {
		key, r := readCargo(piece)
		if piece.Err() != nil {
			return fmt.Errorf("a piece of partition %d is malformed", p)
		}
		hash := cluster.KeyHash(secret, key)
		if cluster.PartitionOfHash(hash) != p {
			return fmt.Errorf("partition %d has a key of partition %d", p, cluster.PartitionOfHash(hash))
		}
		c.add(key, hash, r)
	}
	if !c.isSorted() {
		return fmt.Errorf("a piece of partition %d is out of order", p)
	}
	return nil
}

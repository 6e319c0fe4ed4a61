package transfer

import (
	"bytes"
	"fmt"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
)

// A partition arrives while the store follows the log. From some index on, its effects are applied like any others,
// and each deletion leaves a tombstone. Peers then send its records in chunks, each as of any later index. The log
// wins: a record is written only if Pebble has neither its key nor a tombstone for it.
//
// Such a key has had no effect between that index and Pebble's position. So the peer's value is either the right one,
// or comes from an entry that the store has yet to apply, which will write it again. Once the store has applied the
// highest index at which any chunk was read, the partition is exact. Nothing here has a time limit. The log keeps no
// more than for any other store, and a copy goes on where it stopped, from any peer.

// phase is the part of a partition that is being sent.
type phase uint8

const (
	recordPhase       phase = iota // what is in Pebble, in path order
	firstDatasetPhase              // the first dataset, in the order of the source's archive
	finished                       // the phases of the other datasets have higher numbers, and yet come before it
)

func phaseOfDataset(number int) phase {
	if number == 0 {
		return firstDatasetPhase
	}
	return finished + phase(number)
}

// dataset gives the number of the dataset that is sent in this phase, if one is.
func (s phase) dataset() (number int, ok bool) {
	if s > finished {
		return int(s - finished), int(s-finished) < db.DatasetCount
	}
	return 0, s == firstDatasetPhase
}

func (s phase) sendsDataset() bool {
	_, ok := s.dataset()
	return ok
}

// cursor is how much of a partition has been sent.
type cursor struct {
	phase   phase
	path    []byte // the lowest still to come, without its tag and partition; in a sorted dataset, the last key that was read
	archive uint64 // names one opening of the source's archive, as block means nothing to any other
	block   uint64 // the lowest still to come
}

func (c cursor) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendBytes(append(b, byte(c.phase)), c.path), c.archive), c.block)
}

func readCursor(r *codec.Reader) cursor {
	c := cursor{phase: phase(r.Byte()), path: bytes.Clone(r.Bytes()), archive: r.Uint(), block: r.Uint()}
	if c.phase > finished && !c.phase.sendsDataset() {
		r.Fail()
	}
	return c
}

// received is the state of an arriving partition. It is saved with each chunk.
type received struct {
	cursor
	exactFrom logpos.Index // the highest that any chunk was read at
	bytes     uint64       // received, up to the cursor
}

func (state received) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(state.cursor.append(b), state.exactFrom), state.bytes)
}

// receivedOf reads how far a partition has come. It is zero if nothing has.
func receivedOf(d *db.DB, p cluster.Partition) (state received, err error) {
	err = d.ReadProgress(p, func(in *codec.Reader) {
		state = received{cursor: readCursor(in), exactFrom: logpos.Index(in.Uint()), bytes: in.Uint()}
	})
	return state, err
}

// progress is for a chunk after which the copy stands at next, and a crash would leave it at state.
func (state received) progress(next received) db.ArrivalProgress {
	p := db.ArrivalProgress{Encoded: state.append(nil), ExactFrom: next.exactFrom}
	p.Lags = !bytes.Equal(p.Encoded, next.append(nil))
	if next.phase == finished {
		p.Final = next.append(nil)
	}
	return p
}

func appendRecord(b, key []byte, r db.Record) []byte {
	return codec.AppendBytes(codec.AppendInt(codec.AppendBytes(b, key), r.Due), r.Value)
}

func readRecord(chunk *codec.Reader) (key []byte, r db.Record) {
	return chunk.Bytes(), db.Record{Due: engine.Time(chunk.Int()), Value: chunk.Bytes()}
}

// decodeChunk replaces the records of c by those of a chunk that has been received, in the same memory.
func decodeChunk(c *db.Chunk, chunk *codec.Reader, secret keyhash.Secret, p cluster.Partition) error {
	c.Reset()
	for chunk.Len() > 0 {
		key, r := readRecord(chunk)
		if chunk.Err() != nil {
			return fmt.Errorf("a chunk of partition %d is malformed", p)
		}
		hash := cluster.KeyHash(secret, key)
		if cluster.PartitionOfHash(hash) != p {
			return fmt.Errorf("partition %d has a key of partition %d", p, cluster.PartitionOfHash(hash))
		}
		c.Add(key, hash, r)
	}
	if !c.IsSorted() {
		return fmt.Errorf("a chunk of partition %d is out of order", p)
	}
	return nil
}

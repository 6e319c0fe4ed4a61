package ids

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

const (
	// A generation ends when it has been open for this share of its records'
	// life, which is by how much the disk holds more than what is live.
	generationsPerLife = 16
	// It also ends at this share of all blocks, unless it is still small, so
	// that the number of files grows with the logarithm of their size.
	generationsBySize   = 64
	minGenerationBlocks = 64 << 20 / blockBytes
	// writeBlocks bounds the buffer, however many records come at once.
	writeBlocks = 64
)

// Record is a key and its value.
type Record = dataset.Record

// appender is the state of Append and Seal.
type appender struct {
	now        int64
	open       generation // without a file if the next block starts a new one
	born       int64      // of open
	unsynced   bool
	voidEnd    uint64 // no block from here on has a void record
	compacting extent // the blocks still to be compacted; those before them have been
	sampled    sampled
	blocks     []byte   // not yet written
	hashes     []uint64 // of the block being filled
	tail       tail
	// spillAt, unless zero, ends the present table early. All stores take the same ids, and would otherwise spill and merge in step.
	spillAt uint64

	unordered, ordered []hashed // the memory that arrange uses again
}

// Append adds those of the records that are live at now, for snapshots taken
// from here on. No snapshot may be asked about an earlier time afterwards.
// After an error the archive can only be closed.
func (a *Archive) Append(records []Record, now int64) error {
	w := &a.appender
	w.now = max(w.now, now)
	order, until, err := a.arrange(records)
	if err != nil || len(order) == 0 {
		return err
	}
	if err := a.roll(); err != nil {
		return err
	}
	w.open.until, w.unsynced = max(w.open.until, until), true
	for len(order) > 0 {
		number := w.open.end
		order = w.fillBlock(records, order)
		if err := a.index(number, w.hashes); err != nil {
			return err
		}
		if len(order) == 0 || len(w.blocks) == writeBlocks*blockBytes {
			if err := a.write(w.open.file.Handle, w.blocks); err != nil {
				return err
			}
			w.blocks = w.blocks[:0]
		}
	}
	a.change(func(s *Snapshot) {
		s.generations = slices.DeleteFunc(s.generations, func(g generation) bool { return g.first == w.open.first })
		s.generations, s.end = append(s.generations, w.open), w.open.end
	})
	return nil
}

// hashed is a record's hash, and its number in the caller's slice.
type hashed struct {
	hash   uint64
	number int
}

// arrange orders the live records by partition, so that the copy of one
// partition need read only a few of their blocks. It also finds when the last lapses.
func (a *Archive) arrange(records []Record) (order []hashed, until int64, err error) {
	var starts [cluster.Partitions + 1]int
	w := &a.appender
	live := slices.Grow(w.unordered[:0], len(records))
	for i, r := range records {
		if len(r.Key) == 0 || len(r.Key)+len(r.Value) > maxRecordBytes {
			return nil, 0, fmt.Errorf("an id of %d bytes with a value of %d does not fit in a block", len(r.Key), len(r.Value))
		}
		if lapses := a.Until(r.Value); lapses > w.now {
			hash := a.Secret.Hash(r.Key)
			live, until = append(live, hashed{hash, i}), max(until, lapses)
			starts[partitionOf(hash)+1]++
		}
	}
	for p := range cluster.Partitions {
		starts[p+1] += starts[p]
	}
	order = slices.Grow(w.ordered[:0], len(live))[:len(live)]
	w.unordered, w.ordered = live, order
	for _, r := range live {
		next := &starts[partitionOf(r.hash)]
		order[*next] = r
		*next++
	}
	return order, until, nil
}

// fillBlock makes the open generation's next block, and returns the records left.
func (w *appender) fillBlock(records []Record, order []hashed) []hashed {
	start := len(w.blocks)
	w.blocks, w.hashes = slices.Grow(w.blocks, blockBytes), w.hashes[:0]
	prefetchRecords(records, order)
	for ; len(order) > 0; order = order[1:] {
		r := records[order[0].number]
		if len(w.blocks)-start+len(r.Key)+len(r.Value) > maxRecordBytes {
			break
		}
		w.blocks, w.hashes = appendRecord(w.blocks, r.Key, r.Value), append(w.hashes, order[0].hash)
	}
	clear(w.blocks[len(w.blocks) : start+blockBytes])
	w.blocks = w.blocks[:start+blockBytes]
	pagefile.Sign(w.open.file.Name, w.open.salt, int64(w.open.blocks()), w.blocks[start:])
	w.open.end++
	return order
}

// prefetchRecords loads about a block's records, which lie all over a segment of the buffer. In a loop of their own, the misses overlap.
func prefetchRecords(records []Record, order []hashed) {
	const perBlock = 64
	var sum byte
	for _, next := range order[:min(len(order), perBlock)] {
		r := &records[next.number]
		if sum += r.Key[0]; len(r.Value) > 0 {
			sum += r.Value[len(r.Value)-1]
		}
	}
	runtime.KeepAlive(sum)
}

// roll starts a new generation, if there is none open or that one has had its share.
// One that has lapsed or is being compacted always has, so a manifest never takes one back in.
func (a *Archive) roll() error {
	w := &a.appender
	end := a.head().end
	size := max(minGenerationBlocks, (end-a.durable.Load().first)/generationsBySize)
	if w.open.file != nil && w.open.first >= w.compacting.end && w.open.blocks() < size && w.now-w.born < (w.open.until-w.born)/generationsPerLife {
		return nil
	}
	if err := w.sync(); err != nil {
		return err
	}
	name := generationName(end)
	handle, err := a.Files.Create(a.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var s salt
	if a.salted == nil || a.salted() {
		s = 1 + rand.N[salt](math.MaxUint32)
	}
	w.open, w.born = generation{extent: extent{end, end}, salt: s, file: newFile(handle, name, blockBytes, s)}, w.now
	return a.syncDir()
}

// saltOf is for the appender, whose newest blocks no snapshot has yet. It is zero for a block that has lapsed.
func (a *Archive) saltOf(block uint64) salt {
	if open := &a.appender.open; open.file != nil && block >= open.first {
		return open.salt
	} else if g := a.head().generationOf(block); g != nil {
		return g.salt
	}
	return 0
}

func (w *appender) sync() error {
	if !w.unsynced {
		return nil
	}
	if w.unsynced = false; w.tail.file != nil {
		if err := w.tail.file.SyncData(); err != nil {
			return err
		}
	}
	return w.open.file.Handle.SyncData()
}

// Seal makes all that was appended durable, and gives the manifest that opens
// the archive in this state. It leaves out the oldest generations, as far as
// they have been compacted, or have lapsed by the time last given to Append.
func (a *Archive) Seal() ([]byte, error) {
	if a.appender.unsynced {
		if err := a.saveTail(); err != nil {
			return nil, err
		}
	}
	if err := a.appender.sync(); err != nil {
		return nil, err
	}
	s := a.head()
	return encodeManifest(s.firsts, a.appender.live(s), s.end), nil
}

func (w *appender) live(s *Snapshot) []generation {
	live := s.generations
	for len(live) > 0 && (live[0].until <= w.now || live[0].end <= w.compacting.first) {
		live = live[1:]
	}
	return live
}

// index enters a block into the table, which is first turned into a run if it is full.
// Only the appender replaces the table, so it may use it without a snapshot.
func (a *Archive) index(block uint64, hashes []uint64) error {
	t := a.head().table
	if early := a.appender.spillAt; !t.hasRoom(block, len(hashes)) || early > 0 && t.used.Load() >= early {
		a.appender.spillAt = 0
		if err := a.spill(t, extent{t.first, block}); err != nil {
			return err
		}
		t = a.head().table
		a.appender.tail.end()
	}
	t.add(block, hashes)
	a.appender.tail.add(block, a.saltOf(block), hashes)
	return nil
}

func (a *Archive) spill(t *table, blocks extent) error {
	sorted := t.sorted()
	defer sorted.Free()
	shape := runShape{extent: blocks, salt: a.saltOf(blocks.end - 1), counts: t.counts}
	w, err := a.createRun(shape, a.filterForSpill(uint64(len(sorted.words))))
	if err != nil {
		return err
	}
	for _, e := range sorted.words {
		w.add(entry(e))
	}
	r, err := w.finish()
	if err != nil {
		return err
	}
	a.change(func(s *Snapshot) { s.runs, s.table = append(s.runs, r), newTable(blocks.end, a.tableSlots()) })
	a.nudge()
	return nil
}

package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting/protocol"
)

// tail is the segment being written.
type tail struct {
	file    tailFile
	number  segmentNumber
	salt    uint64
	end     int64            // where the next record goes
	retired bool             // it must not be written, so the next record begins another segment
	empty   bool             // nothing follows the header yet
	buffer  []byte           // reused between records
	block   [blockBytes]byte // likewise, between receipts
}

// Append makes the writes durable, in order and each whole or not at all. They
// share one sync, unless they outgrow a segment. The entries must not change
// afterwards. Any error is final: see Err.
func (l *Log) Append(writes []protocol.Write) error {
	if err := l.Err(); err != nil {
		return err
	}
	for len(writes) > 0 {
		n, bytes := nextGroup(writes, l.files.segmentBytes)
		if err := l.appendGroup(writes[:n], bytes); err != nil {
			return l.fail(fmt.Errorf("writing the log in %s: %w", l.files.dir, err))
		}
		writes = writes[n:]
	}
	return nil
}

// nextGroup counts the leading writes that fit in limitBytes, but at least one,
// and estimates the size of their record.
func nextGroup(writes []protocol.Write, limitBytes int64) (n int, bytes int64) {
	bytes = sectorBytes // the state
	for n, w := range writes {
		with := bytes + entryOverheadBytes
		for _, e := range w.Entries {
			with += int64(len(e.GetData())) + entryOverheadBytes
		}
		if n > 0 && with > limitBytes {
			return n, bytes
		}
		bytes = with
	}
	return len(writes), bytes
}

func (l *Log) appendGroup(writes []protocol.Write, bytes int64) error {
	if bytes > maxRecordBytes {
		return fmt.Errorf("one write of %d bytes passes the limit of %d", bytes, maxRecordBytes)
	}
	state := writes[len(writes)-1].State
	changes := l.plan(writes)
	if l.tail.retired || !l.tail.empty && l.tail.end+roundUp(bytes, blockBytes)+blockBytes > l.tailLimit(state) { // with its receipt
		if err := l.rotate(l.keeper.takeSpare()); err != nil {
			return err
		}
	}
	t, told := l.tail, state
	if l.anchored && !slices.ContainsFunc(changes, func(c change) bool { return c.reset }) {
		told.Lineage = state.Lineage.Since(l.state.Applied)
	}
	if _, err := protocol.DecodeState(told.Append(nil)); err != nil {
		panic(fmt.Sprintf("wal: state %+v would not read back: %v", told, err))
	}
	record := slices.Grow(t.buffer[:0], int(bytes)+blockBytes)[:prefixBytes]
	record = codec.AppendUint(appendState(record, told), len(writes)+paddingChanges)
	for n, w := range writes {
		record = appendChange(record, spot{segment: t.number, offset: uint32(t.end)}, &changes[n], w.Entries)
	}
	if err := t.write(appendPadding(record, changes[len(changes)-1].last())); err != nil {
		return err
	}
	l.keeper.wantSpare(2*t.end - l.files.segmentBytes/2) // from a quarter of the tail on, and whole at three

	l.mu.Lock()
	defer l.mu.Unlock()
	for n, c := range changes {
		if l.index.apply(c); c.reset {
			l.resetIn = t.number
		}
		l.cache.apply(c, writes[n].Entries)
	}
	l.state, l.anchored = &state, len(state.Lineage) > 0
	l.segments[len(l.segments)-1] = extent{number: t.number, bytes: t.end}
	return nil
}

// tailLimit is the size at which a segment ends. The first record of a segment repeats the whole
// lineage, so if that could fill a segment, every record would begin another.
func (l *Log) tailLimit(state protocol.State) int64 {
	const spanBytes = 32 // about the most that one term of a lineage takes
	return max(l.files.segmentBytes, 2*spanBytes*int64(len(state.Lineage)))
}

// plan finds the position that each write follows. Recording it lets recovery
// replay a replacement of entries whose segment has since been trimmed.
func (l *Log) plan(writes []protocol.Write) []change {
	l.mu.RLock()
	defer l.mu.RUnlock()
	changes := make([]change, len(writes))
	last := l.index.last()
	for n, w := range writes {
		c := &changes[n]
		if c.reset = w.Reset != (logpos.Position{}); c.reset {
			last = logpos.Position{Term: w.Reset.Term, Index: w.Reset.Index}
		}
		c.after = last
		for k, e := range w.Entries {
			i := logpos.Index(e.GetIndex())
			if k == 0 && i <= last.Index && !c.reset {
				c.after = l.positionAfter(writes[:n], i-1)
			} else if i != last.Index+1 {
				panic(fmt.Sprintf("wal: entry %d cannot follow %v", i, last))
			}
			last = logpos.Position{Term: logpos.Term(e.GetTerm()), Index: i}
		}
	}
	return changes
}

// positionAfter is the position at i as it will be after some pending writes,
// which leave the log longer than that.
func (l *Log) positionAfter(pending []protocol.Write, i logpos.Index) logpos.Position {
	for _, w := range slices.Backward(pending) {
		if len(w.Entries) > 0 && w.Entries[0].GetIndex() <= uint64(i) {
			return logpos.Position{Term: logpos.Term(w.Entries[uint64(i)-w.Entries[0].GetIndex()].GetTerm()), Index: i}
		}
		if w.Reset != (logpos.Position{}) {
			if i != w.Reset.Index {
				panic(fmt.Sprintf("wal: entry %d is not after the new base %v", i+1, w.Reset))
			}
			return logpos.Position{Term: w.Reset.Term, Index: i}
		}
	}
	if !l.index.holds(i) {
		panic(fmt.Sprintf("wal: entry %d is not after the base %v", i+1, l.index.base))
	}
	return l.index.position(i)
}

// write syncs one record at the end of the tail.
func (t *tail) write(record []byte) error {
	finishRecord(record, t.salt, t.end)
	end := t.end + int64(len(record))
	// Filling the last block spares the kernel from reading it first.
	record = append(record, make([]byte, roundUp(end, blockBytes)-end)...)
	if cap(record) <= maxSegmentBytes {
		t.buffer = record
	}
	if err := t.file.writeAndSync(record, t.end); err != nil {
		return err
	}
	if err := datadir.Confirm(t.file.files.fs, t.file.path); err != nil {
		return err
	}
	t.end, t.empty = roundUp(end, sectorBytes), false
	return t.leaveReceipt()
}

// leaveReceipt shows that the last record was synced, by beginning the next. It is
// not synced itself, so it costs no trip to the disk: it outlives the process, and
// the machine once the kernel has written it back. It has a block to itself, which the next record takes over.
func (t *tail) leaveReceipt() error {
	sealReceipt(t.block[:], t.salt, t.end)
	_, err := t.file.WriteAt(t.block[:], t.end)
	return err
}

// rotate begins the next segment.
func (l *Log) rotate(spare string) error {
	old := l.tail
	l.mu.RLock()
	h := header{number: old.number + 1, prevEnd: old.end, last: l.index.last(), state: l.state}
	l.mu.RUnlock()
	if h.state != nil { // a header must fit its block: see scanHeader
		h.state = new(*h.state)
		h.state.Lineage = h.state.Lineage.Since(h.state.Applied)
	}
	if err := l.begin(h, spare); err != nil {
		return err
	}
	return old.file.Close()
}

// errNotBegun marks a failure that has left the log as it was.
var errNotBegun = errors.New("cannot begin a segment")

// begin turns a spare file, which need not exist, into the tail. It gets its
// name only after its header is synced, so a segment's header is never torn.
func (l *Log) begin(h header, spare string) error {
	var salt [8]byte
	rand.Read(salt[:]) // never fails
	h.salt, h.stamp = binary.LittleEndian.Uint64(salt[:]), l.files.stamp
	record := h.record()
	if err := l.files.retryWhileFull(len(record), func() error { return l.files.overwrite(spare, record, 0) }); err != nil {
		return fmt.Errorf("%w: %w", errNotBegun, err)
	}
	if err := l.files.retryWhileFull(0, func() error { return l.files.rename(spare, h.number.fileName()) }); err != nil {
		return err
	}
	if err := l.files.noteStamped(h.number); err != nil && !blockio.Full(err) { // or else with the next segment
		return err
	}
	file, err := l.files.openTail(h.number)
	if err != nil {
		return err
	}
	l.tail = &tail{file: file, number: h.number, salt: h.salt, end: roundUp(int64(len(record)), sectorBytes), empty: true}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments, l.anchored = append(l.segments, extent{number: h.number, bytes: l.tail.end, empty: true}), false
	return nil
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// The redo log has the store's own part of each entry, synced before Pebble is given it. So it
// leads from a checkpoint to any index up to the last flush, and beyond. Only a forced recovery replays it:
// after a mere crash the site's log does that.
//
// A segment is a file of runs. A run is some consecutive entries, and no layer ends within one:
//
//	length of the head, head, checksum of the head, entries
const (
	segmentPrefix = "redo-"
	segmentBytes  = 64 << 20
	runBytes      = 512 << 10
	maxHeadBytes  = 1 + 255 + 4
)

var redoChecksums = crc32.MakeTable(crc32.Castagnoli)

// extent is which entries a run or a segment has.
type extent struct {
	after voting.Position
	last  mark
	fed   cluster.PartitionSet // it has every effect on these
	bytes int64
}

type segment struct {
	extent
	open bool
}

func segmentName(after voting.Index) string { return fmt.Sprintf("%s%020d", segmentPrefix, after) }

// redoWriter is the writer's.
type redoWriter struct {
	written voting.Position // by the last layer, whether or not it went to a segment
	file    vfs.File        // nil unless a segment is open
	segment *segment
	body    []byte
}

// logRedo comes before a layer is committed. Short of room it leaves a gap, which no replay crosses.
func (p *past) logRedo(l *layer) error {
	w, after := &p.writer, p.writer.written
	w.written = l.last().Position
	p.cutTail()
	keep := p.keepsPast() && p.of.roomLeft() > 4*l.usedBytes()
	if w.file != nil && (!keep || p.rotate.Swap(false) || w.segment.fed != l.partitions() || w.segment.bytes >= segmentBytes) {
		p.closeSegment()
	}
	if !keep {
		return nil
	}
	err := p.append(after, l)
	if err == nil {
		return nil
	}
	p.closeSegment()
	if isDiskFailure(err) && !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	p.of.log.Warn("the redo log has a gap", "after", after, "why", err)
	return nil
}

func (p *past) append(after voting.Position, l *layer) (err error) {
	w := &p.writer
	if w.file == nil {
		if err := p.createSegment(after, l.partitions()); err != nil {
			return err
		}
	}
	written := 0
	for m, effects := range l.entries {
		if w.body = appendEntry(w.body, m, effects); len(w.body) < runBytes && m.Index < l.last().Index {
			continue
		}
		head := encodeHead(extent{after, m, l.partitions(), int64(len(w.body))}, crc32.Checksum(w.body, redoChecksums))
		written, after = written+len(head)+len(w.body), m.Position
		if _, err = w.file.Write(head); err == nil {
			_, err = w.file.Write(w.body)
		}
		if w.body = w.body[:0]; cap(w.body) > 4*runBytes {
			w.body = nil
		}
		if err != nil {
			return err
		}
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if w.segment.bytes == 0 {
		p.segments = append(p.segments, w.segment)
	}
	w.segment.last, w.segment.bytes = l.last(), w.segment.bytes+int64(written)
	return nil
}

func (p *past) createSegment(after voting.Position, fed cluster.PartitionSet) error {
	if err := p.makeDir(); err != nil {
		return err
	}
	file, err := p.files.Create(p.path(segmentName(after.Index)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	p.writer.file, p.writer.segment = file, &segment{extent{after: after, fed: fed}, true}
	return datadir.SyncDirOn(p.files, p.dir)
}

func (p *past) closeSegment() {
	w := &p.writer
	if w.file == nil {
		return
	}
	_ = w.file.Close() // all that counts has been synced
	if w.segment.bytes == 0 {
		_ = p.files.Remove(p.path(segmentName(w.segment.after.Index)))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	w.file, w.segment.open = nil, false
}

func encodeHead(run extent, checksum uint32) []byte {
	b := run.fed.Append(run.last.append(voting.AppendPosition([]byte{0}, run.after)))
	b = codec.AppendUint(codec.AppendInt(b, run.bytes), checksum)
	b[0] = byte(len(b) - 1)
	return withChecksum(b)
}

func withChecksum(b []byte) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, redoChecksums))
}

// checked gives what withChecksum was given, or nil.
func checked(b []byte) []byte {
	if n := len(b) - 4; n > 0 && crc32.Checksum(b[:n], redoChecksums) == binary.BigEndian.Uint32(b[n:]) {
		return b[:n]
	}
	return nil
}

// run is where some entries are in a segment's file.
type run struct {
	extent
	offset   int64
	checksum uint32
}

// readBody returns the run's entries, in buffer if that is large enough, and reports whether they are whole.
func (r run) readBody(file vfs.File, buffer []byte) (body []byte, whole bool) {
	body = slices.Grow(buffer[:0], int(r.bytes))[:r.bytes]
	n, _ := file.ReadAt(body, r.offset)
	return body, n == len(body) && crc32.Checksum(body, redoChecksums) == r.checksum
}

// readRuns reads the heads of a segment up to an index, or as far as they are whole.
func readRuns(file vfs.File, through voting.Index) (runs []run, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	for offset, buffer := int64(0), make([]byte, maxHeadBytes); offset < info.Size(); {
		n, err := file.ReadAt(buffer, offset)
		if err != nil && err != io.EOF {
			return runs, err
		}
		head := checked(buffer[:min(n, 1+int(buffer[0])+4)])
		if head == nil {
			break
		}
		in := codec.NewReader(head[1:])
		next := run{extent{voting.ReadPosition(in), readMark(in), cluster.ReadPartitionSet(in), in.Int()}, offset + int64(len(head)) + 4, uint32(in.Uint())}
		if in.Finish() != nil || next.bytes < 0 || next.bytes > info.Size()-next.offset || next.last.Index > through ||
			len(runs) > 0 && next.after != runs[len(runs)-1].last.Position {
			break
		}
		runs, offset = append(runs, next), next.offset+next.bytes
	}
	return runs, nil
}

// readSegment finds what a segment has up to an index. That is nothing if it cannot be read.
func (p *past) readSegment(name string, through voting.Index) *segment {
	file, err := p.files.Open(p.path(name))
	if err != nil {
		return nil
	}
	defer file.Close()
	runs, _ := readRuns(file, through)
	if p.opened != nil {
		runs = withoutBadTail(file, runs, p.opened.Position)
	}
	if len(runs) == 0 || name != segmentName(runs[0].after.Index) {
		return nil
	}
	end := runs[len(runs)-1]
	return &segment{extent: extent{runs[0].after, end.last, end.fed, end.offset + end.bytes}}
}

// withoutBadTail keeps the runs beyond the last flush only as far as they are whole and lead on from it.
//
// A power cut can leave the head of a run without all of its entries. The runs up to the flush were synced, so they
// are not read here. Every flush ends where a run does, so a run that passes over the flush is left from a tail
// that cutTail gave up, and may be of another history.
func withoutBadTail(file vfs.File, runs []run, flushed voting.Position) []run {
	var buffer []byte
	for i, run := range runs {
		if run.last.Index <= flushed.Index {
			continue
		}
		var whole bool
		if buffer, whole = run.readBody(file, buffer); !whole || run.after.Index <= flushed.Index && run.after != flushed {
			return runs[:i]
		}
	}
	return runs
}

// endSegmentAt stops offering what a segment has after the last entry that could be replayed.
func (p *past) endSegmentAt(damaged extent, last mark) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.segments, func(s *segment) bool { return s.after == damaged.after })
	if i < 0 {
		return
	}
	if p.segments[i].open {
		p.rotate.Store(true)
	}
	damaged.last = last
	p.segments[i] = &segment{extent: damaged} // a new one, because the writer may still extend the old
}

var errRedoDamaged = errors.New("its redo log is damaged")

// replay gives take the entries of a segment that follow one index, up to another.
func (p *past) replay(s extent, after, through voting.Index, take func(*wire.Applied) error) error {
	file, err := p.files.Open(p.path(segmentName(s.after.Index)))
	if err != nil {
		return fmt.Errorf("%w: %w", errRedoDamaged, err)
	}
	defer file.Close()
	runs, _ := readRuns(file, s.last.Index)
	for _, run := range runs {
		if run.last.Index <= after {
			continue
		}
		body, whole := run.readBody(file, nil) // into a new buffer, since a layer keeps large values as it gets them
		if !whole {
			return errRedoDamaged
		}
		for in := codec.NewReader(body); in.Len() > 0; {
			e := readEntry(in)
			if in.Err() != nil || e.Position.Index > after+1 {
				return errRedoDamaged
			} else if e.Position.Index <= after {
				continue
			}
			if err := take(e); err != nil {
				return err
			}
			if after++; after == min(through, s.last.Index) {
				return nil
			}
		}
	}
	return errRedoDamaged
}

func appendEntry(b []byte, m mark, effects []engine.Effect) []byte {
	b = codec.AppendUint(m.append(b), len(effects))
	for _, e := range effects {
		b = codec.AppendBytes(codec.AppendBool(b, e.Value == nil), e.Key)
		b = codec.AppendBytes(codec.AppendInt(b, e.Due), e.Value)
	}
	return b
}

func readEntry(in *codec.Reader) *wire.Applied {
	m := readMark(in)
	e := &wire.Applied{Position: m.Position, Times: m.Times, Writes: m.writes, Effects: make([]engine.Effect, in.Count())}
	for i := range e.Effects {
		gone := in.Bool()
		if e.Effects[i] = (engine.Effect{Key: in.Bytes(), Due: engine.Time(in.Int()), Value: in.Bytes()}); gone {
			e.Effects[i].Value = nil
		}
	}
	return e
}

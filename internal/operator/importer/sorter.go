package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"io"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"holdout/internal/codec"
)

// sorter brings together the records that have one key, in the byte order of their values. It is an external merge sort
// whose memory is two runs, and then a small buffer for each run. The keys come in the order of their hashes.
type sorter struct {
	file     *os.File
	runBytes int
	runEnds  []int64 // in the file

	filling, spare memoryRun
	writing        errgroup.Group // sorts the spare run, and appends it to the file
}

type memoryRun struct {
	records []byte // each is its key with its length, and then its value
	index   []place
}

type place struct {
	hash     uint64
	from, to uint32
}

const (
	defaultRunBytes = 4 << 20
	runBufferBytes  = 16 << 10
	recordHeadBytes = 8 + 4 // in the file: the hash and the length
)

// newSorter uses a file that has no name, so that no copy of anybody's money outlives the process.
func newSorter(runBytes int) (*sorter, error) {
	file, err := os.CreateTemp("", "holdout-import-")
	if err != nil {
		return nil, err
	}
	return &sorter{file: file, runBytes: runBytes, runEnds: []int64{0}}, os.Remove(file.Name())
}

func (s *sorter) close() {
	_ = s.writing.Wait()
	s.file.Close()
}

func (s *sorter) add(key, value []byte) error {
	r, from := &s.filling, len(s.filling.records)
	r.records = append(codec.AppendBytes(r.records, key), value...)
	r.index = append(r.index, place{xxhash.Sum64(key), uint32(from), uint32(len(r.records))})
	if len(r.records) < s.runBytes {
		return nil
	}
	return s.endRun()
}

func (s *sorter) endRun() error {
	if err := s.writing.Wait(); err != nil {
		return err
	}
	full := s.filling
	s.filling, s.spare = memoryRun{s.spare.records[:0], s.spare.index[:0]}, full
	s.runEnds = append(s.runEnds, s.runEnds[len(s.runEnds)-1]+int64(len(full.records)+recordHeadBytes*len(full.index)))
	s.writing.Go(func() error { return full.writeSorted(s.file) })
	return nil
}

func (r memoryRun) writeSorted(file io.Writer) error {
	slices.SortFunc(r.index, func(a, b place) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return bytes.Compare(r.records[a.from:a.to], r.records[b.from:b.to])
	})
	out := bufio.NewWriterSize(file, 256<<10)
	for _, p := range r.index {
		out.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out.AvailableBuffer(), p.hash), p.to-p.from))
		out.Write(r.records[p.from:p.to]) // Flush reports any error
	}
	return out.Flush()
}

// each visits all records, and may be called again. Their bytes are valid only during the visit.
func (s *sorter) each(visit func(key, value []byte) error) error {
	if err := cmp.Or(s.endRun(), s.writing.Wait()); err != nil {
		return err
	}
	s.filling, s.spare = memoryRun{}, memoryRun{}
	var open runs
	for i, end := range s.runEnds[1:] {
		r := &run{in: bufio.NewReaderSize(io.NewSectionReader(s.file, s.runEnds[i], end-s.runEnds[i]), runBufferBytes)}
		if err := r.advance(); err == nil {
			heap.Push(&open, r)
		} else if err != io.EOF {
			return err
		}
	}
	for len(open) > 0 {
		record := codec.NewReader(open[0].record)
		if err := visit(record.Bytes(), record.Rest()); err != nil {
			return err
		}
		switch err := open[0].advance(); err {
		case nil:
			heap.Fix(&open, 0)
		case io.EOF:
			heap.Pop(&open)
		default:
			return err
		}
	}
	return nil
}

// run is a sorted part of the file, at one of its records.
type run struct {
	in     *bufio.Reader
	head   [recordHeadBytes]byte
	hash   uint64
	record []byte
}

func (r *run) advance() error {
	if _, err := io.ReadFull(r.in, r.head[:]); err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint32(r.head[8:]))
	r.hash, r.record = binary.BigEndian.Uint64(r.head[:]), slices.Grow(r.record[:0], size)[:size]
	_, err := io.ReadFull(r.in, r.record)
	return err
}

// runs is a heap, by the records that they are at.
type runs []*run

func (h runs) Len() int      { return len(h) }
func (h runs) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(r any)   { *h = append(*h, r.(*run)) }

func (h runs) Less(i, j int) bool {
	return h[i].hash < h[j].hash || h[i].hash == h[j].hash && bytes.Compare(h[i].record, h[j].record) < 0
}

func (h *runs) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}

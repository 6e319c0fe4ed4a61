package ids

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
)

// coldDisk counts how often a reader would wait for a disk that works on all announced reads at once.
type coldDisk struct {
	vfs.FS
	mu       sync.Mutex
	underWay []filePage
	cached   map[filePage]bool
	waits    int
}

type filePage struct {
	name   string
	number int64
}

type coldFile struct {
	vfs.File
	disk *coldDisk
	name string
}

func (d *coldDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	if err != nil || !strings.Contains(name, filePrefix) {
		return f, err
	}
	return coldFile{f, d, name}, nil
}

// waitsOf empties the cache, and counts the waits of some work.
func (d *coldDisk) waitsOf(work func()) int {
	d.mu.Lock()
	d.underWay, d.cached, d.waits = nil, map[filePage]bool{}, 0
	d.mu.Unlock()
	work()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.waits
}

// ask reports whether all the pages are cached.
func (f coldFile) ask(offset, length int64) (cached bool) {
	before := len(f.disk.underWay)
	for number := offset / blockBytes; number*blockBytes < offset+length; number++ {
		if p := (filePage{f.name, number}); !f.disk.cached[p] {
			f.disk.underWay = append(f.disk.underWay, p)
		}
	}
	return len(f.disk.underWay) == before
}

func (f coldFile) Prefetch(offset, length int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.ask(offset, length)
	return nil
}

func (f coldFile) ReadAt(p []byte, offset int64) (int, error) {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if !f.ask(offset, int64(len(p))) {
		for _, page := range d.underWay {
			d.cached[page] = true
		}
		d.underWay, d.waits = nil, d.waits+1
	}
	return f.File.ReadAt(p, offset)
}

// openCold gives an archive without filters, so that a search reads every run.
func openCold(t *testing.T) (*Snapshot, *coldDisk) {
	disk := &coldDisk{FS: vfs.NewMem(), cached: map[filePage]bool{}}
	p := newPair(t, disk, 0)
	p.fill(40, forever)
	p.awaitRest()
	p.close()
	p = openPair(t, p.Options, p.twin)
	p.awaitRest()
	s := p.Snapshot()
	t.Cleanup(s.Close)
	return s, disk
}

func TestASearchWaitsForAllRunsAtOnce(t *testing.T) {
	t.Parallel()
	s, disk := openCold(t)
	const searches = 50 // one may wait again, for a page that has overflowed into the next
	waits := 0
	for n := range searches {
		waits += disk.waitsOf(func() {
			if err := s.Find(queriesFor(1<<30+2*n, 2), 0); err != nil {
				t.Fatal(err)
			}
		})
	}
	if len(s.runs) < 3 || waits < searches || waits > 2*searches {
		t.Errorf("%d searches of %d runs waited %d times", searches, len(s.runs), waits)
	}
}

func TestAScanHasItsNextBlocksReadMeanwhile(t *testing.T) {
	t.Parallel()
	s, disk := openCold(t)
	const blocks = 2 * readsAtOnce
	waits := disk.waitsOf(func() {
		for step := range uint64(2) {
			if _, _, err := s.Scan(step*blocks, blocks, func([]byte, uint64, int64) {}); err != nil {
				t.Fatal(err)
			}
		}
	})
	if s.End() <= blocks || waits != 1 {
		t.Errorf("two steps through %d blocks waited %d times", s.End(), waits)
	}
}

// An id that a scan left out would pass for new at a log, and be paid twice.
func TestAScanVisitsEachRecordOnceHoweverManyShareIt(t *testing.T) {
	t.Parallel()
	s, _ := openCold(t)
	var want []uint64
	err := s.ReadBlocks(0, s.End(), func(_ uint64, _ cluster.Partition, key, _ []byte) { want = append(want, s.archive.Secret.Hash(key)) })
	if err != nil || len(want) == 0 {
		t.Fatal(len(want), err)
	}
	slices.Sort(want)
	for _, c := range []struct{ blocks, visitors int }{{64, 1}, {64, 3}, {7, 4}, {2, 4}} {
		got := make([][]uint64, c.visitors)
		var visitors []Visitor
		for i := range got {
			visitors = append(visitors, func(_ []byte, hash uint64, _ int64) { got[i] = append(got[i], hash) })
		}
		for next, more := uint64(0), true; more; {
			if next, more, err = s.Scan(next, c.blocks, visitors...); err != nil {
				t.Fatal(err)
			}
		}
		if all := slices.Sorted(slices.Values(slices.Concat(got...))); !slices.Equal(all, want) {
			t.Errorf("%+v: it has visited %d records of %d", c, len(all), len(want))
		}
	}
}

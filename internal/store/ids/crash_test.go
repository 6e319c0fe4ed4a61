package ids

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/store/pagefile"
)

// The power fails before random writes to the disk, of the appender and of the
// background alike, and leaves some of what was not synced. The caller's own
// commit may have got to any manifest from the last durable one to the last sealed.
func TestACrashLeavesEverySealedStateFromTheDurableOneOn(t *testing.T) {
	t.Parallel()
	type crash struct {
		left   *vfs.MemFS
		states []twin
	}
	random := rand.New(rand.NewPCG(1, 2))
	disk, state := vfs.NewCrashableMem(), twin{values: map[int][]byte{}}
	for range 4 {
		var mu sync.Mutex
		var crashes []crash
		states := []twin{state}
		files := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(12) == 0 {
				left := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
				crashes = append(crashes, crash{left, states})
			}
			return nil
		}))
		p := openPair(t, options(t, files, tinyMemory), state)
		for i := range 36 {
			p.must(p.write(600, 40))
			mu.Lock()
			if states = append(states, p.twin.clone()); i%5 == 4 {
				states = states[len(states)-2:]
			}
			durable := states[0].manifest
			mu.Unlock()
			p.must(p.Durable(durable))
		}
		p.close()

		for _, c := range crashes {
			disk, state = c.left, c.states[random.IntN(len(c.states))]
			after := openPair(t, options(t, disk.CrashClone(vfs.CrashCloneCfg{}), tinyMemory), state)
			after.must(after.differences())
			after.close()
		}
		// The next round goes on from the last crash, and uses its block numbers for other records.
	}
}

// A run of blocks that the crash took back must not pass for the index of their successors.
func TestWhatACrashTookBackStaysAway(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	p := newPair(t, disk, tinyMemory)
	p.fill(1, forever)
	early := p.twin.clone()
	p.must(p.write(2000, forever))
	stale := p.head().runs[0].extent
	p.close()

	early.keys += 10_000
	p = openPair(t, p.Options, early)
	for p.head().end < stale.end { // a block each, so that no new run takes its place
		p.must(p.write(1, forever))
	}
	p.close()
	p.must(openPair(t, options(t, disk.CrashClone(vfs.CrashCloneCfg{}), tinyMemory), p.twin).differences())
}

func TestAFailingDiskIsReportedAndLosesNothingSealed(t *testing.T) {
	t.Parallel()
	for failAt := int64(1); failAt < 200; failAt += 9 {
		var ops atomic.Int64
		var failed atomic.Pointer[error]
		disk := vfs.NewCrashableMem()
		o := options(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && ops.Add(1) > failAt+3 {
				return syscall.ENOSPC
			}
			return nil
		})), tinyMemory)
		o.Failed = func(err error) { failed.Store(&err) }
		p := openPair(t, o, twin{values: map[int][]byte{}})
		sealed := p.twin.clone()
		for failed.Load() == nil {
			if err := p.write(1000, forever); err != nil {
				failed.Store(&err)
			} else {
				sealed = p.twin.clone()
				p.must(p.Durable(sealed.manifest))
			}
		}
		if p.close(); !errors.Is(*failed.Load(), syscall.ENOSPC) {
			t.Fatal(*failed.Load())
		}
		after := openPair(t, options(t, disk.CrashClone(vfs.CrashCloneCfg{}), tinyMemory), sealed)
		after.must(after.differences())
		after.close()
	}
}

func readAll(files vfs.FS, name string) []byte {
	file, _ := files.Open(name)
	defer file.Close()
	data, _ := io.ReadAll(file)
	return data
}

func replace(files vfs.FS, name string, data []byte) {
	if files.Remove(name); data != nil {
		file, _ := files.Create(name, vfs.WriteCategoryUnspecified)
		file.Write(data)
		file.Close()
	}
}

func TestDamageIsFoundAndNeverGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	damages := map[string]func([]byte) []byte{
		"a flipped bit":    func(b []byte) []byte { b[len(b)/3] ^= 1; return b },
		"a bit at the end": func(b []byte) []byte { b[len(b)-9] ^= 1; return b },
		"zeros":            func(b []byte) []byte { clear(b[:blockBytes]); return b },
		"a misplaced part": func(b []byte) []byte { copy(b, b[blockBytes:2*blockBytes]); return b },
		"cut short":        func(b []byte) []byte { return b[:len(b)-blockBytes] },
		"missing":          func([]byte) []byte { return nil },
	}
	for name, damage := range damages {
		for _, kind := range []string{".records", ".index"} {
			t.Run(fmt.Sprint(name, " in ", kind), func(t *testing.T) {
				p := newPair(t, vfs.NewMem(), tinyMemory)
				p.fill(6, forever)
				p.awaitRest()
				p.must(p.VerifyAll(func(int) bool { return true }))
				for _, f := range p.head().files() {
					if strings.HasSuffix(f.Name, kind) {
						replace(p.Files, f.Name, damage(readAll(p.Files, f.Name)))
						break
					}
				}
				found := p.VerifyAll(func(int) bool { return true })
				var index *IndexError
				if found == nil || errors.As(found, &index) != (kind == ".index") {
					t.Fatalf("the checksum scan found: %v", found)
				}
				p.close()

				p.Options.Failed = func(error) {}
				a, err := Open(p.Options, p.twin.manifest)
				if err != nil && index == nil {
					return
				}
				p.must(err)
				p.Archive = a
				remade := index != nil && (name == "missing" || name == "cut short" || name == "a bit at the end") // Open reads only the end
				if err := p.differences(); errors.Is(err, errWrong) || (err == nil) != remade {
					t.Fatalf("reading it all: %v", err)
				}
				if index != nil {
					p.close()
					p.must(index.Remove(p.Files, p.Dir))
					p.Archive, err = Open(p.Options, p.twin.manifest)
					p.must(err)
					p.must(p.differences())
				}
			})
		}
	}
}

// FuzzFiles gives Open, Find and Walk files whose checksums are right and whose content is not.
func FuzzFiles(f *testing.F) {
	manifest := encodeManifest(&firstBlocks{}, []generation{{extent: extent{0, 1}, until: forever}}, 1)
	f.Add(manifest, appendRecord(nil, keyOf(1), []byte("a long value")), []byte{}, []byte{})
	f.Add(manifest, []byte{200, 200, 1}, []byte{1, 2, 3, 4, 5, 6, 7, 8}, []byte{0, 0, 0, 0, 0, 0, 0, 0, 1})
	f.Add([]byte{0, 255, 255, 255, 255, 255, 255, 255, 255, 255, 1, 2}, []byte{}, []byte{}, []byte{255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, manifest, records, entries, summary []byte) {
		files, block := vfs.NewMem(), make([]byte, blockBytes)
		copy(block, records)
		pagefile.Sign(generationName(0), 0, 0, block)
		replace(files, generationName(0), block)

		name, pages := runName(extent{0, 1}), make([]byte, (1+summaryPages)*pageBytes)
		copy(pages, entries)
		copy(pages[pageBytes:], summary)
		for i, words := range []int{len(entries) / 8, pageWords, pageWords, summaryWords - 2*pageWords} {
			p := pages[i*pageBytes:][:pageBytes]
			copy(p[8*pageWords:], []byte{byte(words), 0, byte(min(i, summaryPage)), 0})
			pagefile.Sign(name, 0, int64(i), p)
		}
		replace(files, name, pages)

		o := options(t, files, tinyMemory)
		o.Failed = func(error) {}
		if a, err := Open(o, manifest); err == nil {
			defer a.Close()
			s := a.Snapshot()
			defer s.Close()
			_ = twin{}.differences(s, 0)
		}
	})
}

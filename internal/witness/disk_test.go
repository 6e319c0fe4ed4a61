package witness

import (
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/process"
	"holdout/internal/voting"
)

func inFormat(c process.Config, active format.Version) process.Config {
	file := c.Layout.Current().Clone()
	file.Format, file.Version = active, uint64(active)
	c.Layout = cluster.NewLive(file)
	return c
}

// newFolder is a witness's, in format 6 and without a state.
func newFolder(t *testing.T) process.Config {
	c := inFormat(newConfig(t), format.Second)
	must(c.OpenFolder(cluster.RoleWitness)).Close()
	return c
}

// putState writes a file whose second slot has a term, and whose first has the term before.
func putState(t *testing.T, c process.Config, host quorum.Host, term logpos.Term, stamp uint32) {
	t.Helper()
	older, newer := voting.WitnessGenesis(host), voting.WitnessGenesis(host)
	older.Term, newer.Term = term-1, term
	if err := os.WriteFile(filepath.Join(c.Dir, stateFile), append(encodeSlot(8, older, stamp), encodeSlot(9, newer, stamp)...), 0o600); err != nil {
		t.Fatal(err)
	}
}

// termAtStart is zero if the witness finds no state.
func termAtStart(c process.Config, active format.Version, fs vfs.FS) (logpos.Term, error) {
	d, err := openDisk(inFormat(c, active), fs)
	if err != nil {
		return 0, err
	}
	return d.state.Term, d.close()
}

func TestAnotherWitnesssStateIsRefused(t *testing.T) {
	c := newFolder(t)
	refused := func(what string, host quorum.Host, stamp uint32, active format.Version) {
		t.Helper()
		putState(t, c, host, 9, stamp)
		if term, err := termAtStart(c, active, vfs.Default); !errors.Is(err, errForeignState) {
			t.Errorf("%s gave term %d, error %v", what, term, err)
		}
	}
	refused("another cluster's", hostOf(c), c.Stamp()+1, format.Second)
	refused("a neighbour's by 1.1.0", hostOf(c)+1, 0, format.Second)
	putState(t, c, hostOf(c), 5, 0)
	must(termAtStart(c, format.Third, vfs.Default))
	refused("another cluster's by 1.1.0, after the raise", hostOf(c), 0, format.Third)
}

func TestAWitnessKeepsItsStateThroughARollbackAndARaiseThatItMissed(t *testing.T) {
	for failAt := range 3 { // the write at which its first start after the raise fails
		c := newFolder(t)
		putState(t, c, hostOf(c), 5, 0)
		must(termAtStart(c, format.Second, vfs.Default))
		putState(t, c, hostOf(c), 7, 0)
		writes := 0
		termAtStart(c, format.Third, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				if writes++; writes > failAt {
					return errorfs.ErrInjected
				}
			}
			return nil
		})))
		for range 2 {
			if term, err := termAtStart(c, format.Third, vfs.Default); term != 7 || err != nil {
				t.Fatalf("after a failure of write %d it has term %d; error %v", failAt, term, err)
			}
		}
	}
}

// badSlots fails the reads of some slots, until they are written.
type badSlots struct {
	vfs.FS
	bad     [slotCount]bool
	err     error
	written [slotCount]bool
}

type badFile struct {
	vfs.File
	disk *badSlots
}

func (d *badSlots) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return badFile{file, d}, err
}

func (f badFile) ReadAt(b []byte, offset int64) (int, error) {
	for at := offset; at < offset+int64(len(b)); at += slotBytes {
		if f.disk.bad[at/slotBytes] && !f.disk.written[at/slotBytes] {
			return 0, f.disk.err
		}
	}
	return f.File.ReadAt(b, offset)
}

func (f badFile) WriteAt(b []byte, offset int64) (int, error) {
	for at := offset; at < offset+int64(len(b)); at += slotBytes {
		f.disk.written[at/slotBytes] = true
	}
	return f.File.WriteAt(b, offset)
}

func TestAStartRewritesTheUnreadableSlotsAndNoOthers(t *testing.T) {
	for bad, want := range map[[slotCount]bool]logpos.Term{{}: 5, {true, false}: 5, {false, true}: 4, {true, true}: 0} {
		for _, errno := range []error{syscall.EIO, syscall.EBADMSG} {
			t.Run(fmt.Sprint(bad, errno), func(t *testing.T) {
				c, disk := newFolder(t), &badSlots{FS: vfs.Default, bad: bad, err: errno}
				putState(t, c, hostOf(c), 5, c.Stamp())
				if term, err := termAtStart(c, format.Second, disk); err != nil || term != want || disk.written != bad {
					t.Errorf("with slots %v unreadable it has term %d, and wrote %v; error %v", bad, term, disk.written, err)
				}
			})
		}
	}
}

func TestAReadErrorOfUnknownCauseLeavesTheStateAlone(t *testing.T) {
	c, disk := newFolder(t), &badSlots{FS: vfs.Default, bad: [slotCount]bool{true, true}, err: syscall.ENOMEM}
	putState(t, c, hostOf(c), 5, c.Stamp())
	if _, err := termAtStart(c, format.Second, disk); !errors.Is(err, syscall.ENOMEM) || disk.written != [slotCount]bool{} {
		t.Errorf("the start gave %v, and wrote %v", err, disk.written)
	}
}

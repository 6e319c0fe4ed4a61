package store

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

// The stores of a site have other partitions, in files of the same names.
func TestAnotherStoresFileOfIDsIsDamage(t *testing.T) {
	simtest.Run(t, testAnotherStoresFileOfIDsIsDamage)
}

func testAnotherStoresFileOfIDsIsDamage(t *testing.T) {
	l := newLedger(t, 200, time.Hour)
	l.trade(1, 200)
	stores := l.startSite("two")
	disks := []*vfs.MemFS{stores[0].crashAfterFlush(), stores[1].crashAfterFlush()}
	l.trim("two")
	const name = "ids-000000000000.records"
	files := [][]byte{contents(disks[0], stores[0].shelf.current())[name], contents(disks[1], stores[1].shelf.current())[name]}
	n := 0
	if len(files[1]) < len(files[0]) { // one that is too short was always noticed
		n = 1
	}
	s := stores[n]
	rewrite(t, disks[n], disks[n].PathJoin(s.shelf.current(), name), func([]byte) []byte { return files[1-n] })
	s = s.restartOn(disks[n])
	l.eventually("it serves, or says that it is damaged", func() bool { return s.Status().Serving || strings.Contains(s.Status().Problem, "damaged") })
	if s.Status().Serving {
		t.Fatalf("it serves: %v", l.differs(s, wire.Fetch{}))
	}
	disk := s.crash()
	rewrite(t, disk, disk.PathJoin(s.shelf.current(), name), func([]byte) []byte { return files[n] })
	l.expect(s.restartOn(disk))
}

// Pebble's MANIFEST knows a table by its number and its size alone.
func TestAnotherStoresTableOfTheSameSizeIsNotBelieved(t *testing.T) {
	t.Parallel()
	account := key(engine.NamespaceAccount, 1)
	path := appendPath(nil, account, cluster.KnownSecret.Hash(account))
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	write := func(balance string) (disk *vfs.MemFS, newest string) {
		disk = vfs.NewMem()
		r, err := openOnly(t, disk)
		must(err)
		b := r.newBatch(0)
		b.put(path, record{value: []byte(balance)})
		must(errors.Join(r.commit(b, true), r.db.Flush()))
		for _, table := range r.tables() {
			newest = max(newest, table.name)
		}
		must(r.close(false))
		return disk, newest
	}
	disk, name := write("balance 100")
	other, otherName := write("balance 900")
	dir := shelf{files: disk, root: "/"}.current()
	rewrite(t, disk, disk.PathJoin(dir, name), func([]byte) []byte { return contents(other, dir)[otherName] })

	var seen error
	if r, err := openOnly(t, disk); err == nil {
		defer r.close(false)
		if value, closer, err := r.db.Get(path); err == nil {
			defer closer.Close()
			if r.verify(name) == nil && bytes.Contains(value, []byte("balance 900")) {
				seen = fmt.Errorf("it reads the other's record, %q", value)
			}
		}
	}
	known.Bug(t, "wrong-file-put-back", "the other's record", seen)
}

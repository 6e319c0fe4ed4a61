package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAHintIsWholeOrAbsentAndNeverStopsAStart(t *testing.T) {
	files := vfs.NewMem()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(clusterID string, want uint64) *Folder {
		t.Helper()
		f, err := Open(files, "/d", clusterID, "x/gateway")
		if must(err); f.Hint(0) != want {
			t.Errorf("the hint is %d, want %d", f.Hint(0), want)
		}
		return f
	}
	f := open("one", 0)
	must(f.KeepHint(0, 7))
	open("one", 7)
	must(files.Remove("/d/" + identityFile))
	f = open("another", 0)
	for i := range f.sealed(0, 7) {
		flipped := f.sealed(0, 7)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, f.sealed(0, 7)[:i]} {
			must(WriteFileOn(files, "/d/"+hintFile, damaged))
			open("another", 0)
		}
	}
}

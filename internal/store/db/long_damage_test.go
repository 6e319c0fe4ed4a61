package db

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/lab/storetest"
)

// Pebble sums a damaged block anew for each of up to 327,680 bits. Here the search ends early, and its result shows that it ran.
func TestADamagedBlockIsSummedOnlyOnce(t *testing.T) {
	files := vfs.NewMem()
	d, err := openOnly(t, files)
	must(t, err)
	defer d.Close(false)
	d.Whitebox().StopWriter()
	value := make([]byte, 64<<10)
	rand.NewChaCha8([32]byte{}).Read(value)
	must(t, d.Whitebox().Plant(engine.Effect{Key: storetest.Universe[0], Value: value}), d.pebble.Flush())

	var seen error
	for _, table := range d.tables() {
		if table.Bytes < uint64(len(value)) {
			continue
		}
		file, err := files.OpenReadWrite(files.PathJoin(d.Dir.Current(), table.Name), vfs.WriteCategoryUnspecified)
		must(t, err)
		const withinTheValue = 2000
		var b [1]byte
		_, errRead := file.ReadAt(b[:], withinTheValue)
		b[0] ^= 1
		_, errWrite := file.WriteAt(b[:], withinTheValue)
		must(t, errRead, errWrite, file.Close())
		for cause := d.verify(table.Name); cause != nil; cause = unwrapLast(cause) {
			if strings.Contains(fmt.Sprintf("%+v", cause), "bit flip found") {
				seen = errors.New("the block was searched for a flipped bit")
			}
		}
	}
	known.Bug(t, "damaged-long-value-stalls-the-start", "searched for a flipped bit", seen)
}

func unwrapLast(err error) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		causes := joined.Unwrap()
		return causes[len(causes)-1]
	}
	return errors.Unwrap(err)
}

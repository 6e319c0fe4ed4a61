package db

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/damage"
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
		for reader, err := range map[string]error{"the checksum scan": d.verify(table.Name), "Pebble": readAllOfPebble(d)} {
			if !damage.Is(err) {
				t.Errorf("%s gives %v", reader, err)
			}
			for cause := err; cause != nil; cause = unwrapLast(cause) {
				if strings.Contains(fmt.Sprintf("%+v", cause), "bit flip found") {
					t.Fatalf("%s searched the block for a flipped bit", reader)
				}
			}
		}
	}
}

func TestSoundLongBlocksAreRead(t *testing.T) {
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	defer d.Close(false)
	d.Whitebox().StopWriter()
	random := rand.NewChaCha8([32]byte{})
	for i, key := range storetest.Universe[:60] {
		value := make([]byte, 1<<(i%20+1))
		random.Read(value[:len(value)>>(i%3)]) // so that some are compressed
		must(t, d.Whitebox().Plant(engine.Effect{Key: key, Value: value}))
		if i%20 == 19 {
			must(t, d.pebble.Flush())
		}
	}
	must(t, d.pebble.Compact(t.Context(), []byte{0}, []byte{0xff}, false), readAllOfPebble(d))
	must(t, d.VerifyFiles(t.Context(), func(string) bool { return true }))
}

func readAllOfPebble(d *DB) error {
	it, err := d.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); {
		it.Next()
	}
	return it.Close()
}

func unwrapLast(err error) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		causes := joined.Unwrap()
		return causes[len(causes)-1]
	}
	return errors.Unwrap(err)
}

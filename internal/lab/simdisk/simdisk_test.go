package simdisk

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func closed(file io.Closer, err error) error {
	if err != nil {
		return err
	}
	return file.Close()
}

func TestACloneDeadlocksWithNoOperation(t *testing.T) {
	for name, operation := range map[string]func(vfs.FS) error{
		"Link":          func(f vfs.FS) error { return errors.Join(f.Link("file", "link"), f.Remove("link")) },
		"Lock":          func(f vfs.FS) error { return closed(f.Lock("lock")) },
		"ReuseForWrite": func(f vfs.FS) error { return closed(f.ReuseForWrite("file", "file", vfs.WriteCategoryUnspecified)) },
	} {
		t.Run(name, func(t *testing.T) {
			disk, ended := New(), make(chan error, 1)
			go func() {
				for t.Context().Err() == nil {
					disk.CrashClone(vfs.CrashCloneCfg{})
				}
			}()
			go func() {
				err := closed(disk.Create("file", vfs.WriteCategoryUnspecified))
				for began := time.Now(); err == nil && time.Since(began) < 200*time.Millisecond; {
					err = operation(disk)
				}
				ended <- err
			}()
			select {
			case err := <-ended:
				if err != nil {
					t.Fatal(err)
				}
			case <-time.After(20 * time.Second):
				t.Fatal("the operation and a clone are waiting for each other")
			}
		})
	}
}

package storetest

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/storage/datadir"
	"holdout/internal/store/storedir"
)

func Contents(disk vfs.FS, dir string) map[string][]byte {
	files := map[string][]byte{}
	names, _ := disk.List(dir)
	for _, name := range names {
		files[name], _ = datadir.ReadFileOn(disk, disk.PathJoin(dir, name))
	}
	return files
}

// DiskWith has nothing but some files of a database.
func DiskWith(t *testing.T, dir string, files map[string][]byte) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	err := disk.MkdirAll(dir, 0o700)
	for name, content := range files {
		if name != storedir.CheckpointsDir {
			err = errors.Join(err, datadir.WriteFileOn(disk, disk.PathJoin(dir, name), content))
		}
	}
	for ; dir != "/"; dir = disk.PathDir(dir) {
		err = errors.Join(err, datadir.SyncDirOn(disk, disk.PathDir(dir)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func IsSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// Rewrite changes a file, or removes it if change returns nil.
func Rewrite(t *testing.T, files vfs.FS, path string, change func([]byte) []byte) {
	file, err := files.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	data, _ := io.ReadAll(file)
	file.Close()
	if data = change(data); data == nil {
		files.Remove(path)
		return
	}
	file, _ = files.Create(path+".new", vfs.WriteCategoryUnspecified)
	file.Write(data)
	file.Close()
	files.Rename(path+".new", path)
}

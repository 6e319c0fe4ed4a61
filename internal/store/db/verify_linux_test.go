package db

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/storage/blockio"
	"holdout/internal/store/storedir"
)

// diskReadsOf is how many bytes the process gets from disks, and not from the page cache, during a call.
func diskReadsOf(do func()) int64 {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	do()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return 512 * (after.Inblock - before.Inblock)
}

// skipUnlessDiskReadsAreCounted tries a direct read by other means than those under test.
func skipUnlessDiskReadsAreCounted(t *testing.T) {
	const size = 256 * blockio.BlockBytes
	path := filepath.Join(t.TempDir(), "probe")
	memory, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	must(t, err)
	defer syscall.Munmap(memory)
	rand.NewChaCha8([32]byte{}).Read(memory)
	must(t, os.WriteFile(path, memory, 0o600))
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECT, 0)
	if err != nil {
		t.Skip("the file system has no direct reads:", err)
	}
	defer file.Close()
	if diskReadsOf(func() { _, _ = file.ReadAt(memory, 0) }) < size {
		t.Skip("the system does not count the reads of this file system")
	}
}

func TestTheChecksumScanReadsTheDiskUnderCachedFiles(t *testing.T) {
	skipUnlessDiskReadsAreCounted(t)
	d, err := openOnly(t, vfs.NewMem())
	must(t, err)
	must(t, d.Close(false))
	env := d.Environment
	env.Dir = storedir.Dir{Files: vfs.Default, Root: t.TempDir()}
	d, err = Open(env, AppliedState{}, HoldingAll(0, cluster.AllPartitions()))
	must(t, err)
	defer d.Close(false)

	const each = 1 << 20
	records := []engine.Effect{{Key: storetest.Universe[0], Value: make([]byte, each)}}
	rand.NewChaCha8([32]byte{}).Read(records[0].Value)
	settled := storetest.LastIDEffect(storetest.UptimeAt(1), time.Hour, "OPEN a 1", "OPEN b 0", "TRANSFER t a b 1")
	for i := range each / 128 {
		records = append(records, engine.Effect{Key: fmt.Appendf(nil, "%c%0127d", engine.NamespaceID, i), Value: settled.Value})
	}
	must(t, d.Whitebox().Plant(records...), d.pebble.Flush())
	storetest.Contents(vfs.Default, d.Dir.Current()) // so that every file is cached

	for _, suffix := range []string{".sst", ".records"} {
		read := diskReadsOf(func() {
			must(t, d.VerifyFiles(t.Context(), func(name string) bool { return strings.HasSuffix(name, suffix) }))
		})
		if read < each {
			t.Errorf("only %d bytes of the %s files came from the disk", read, suffix)
		}
	}
}

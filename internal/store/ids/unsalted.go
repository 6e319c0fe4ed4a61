package ids

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Nothing in a file without a salt tells it from another archive's. The caller has to: see package sums.

// MayLackSalt reports whether a file that is about to be created is the archive's, and may have no salt.
// What is derived from blocks has none if they have none.
func MayLackSalt(name string, salted bool) bool {
	return strings.HasPrefix(name, filePrefix) && !(salted && isGeneration(name))
}

func isGeneration(name string) bool { return strings.HasSuffix(name, ".records") }

// Unsalted lists the files that have no salt, with the bytes of each that count.
func (a *Archive) Unsalted() map[string]int64 {
	files := map[string]int64{}
	for _, f := range a.head().files() {
		if f.salt == 0 {
			files[f.name] = f.units * f.unitBytes
		}
	}
	return files
}

// SoundWithoutSalt reports whether the first bytes of a generation or a run pass the checksums of one that has no salt.
func SoundWithoutSalt(files vfs.FS, dir, name string, bytes int64) bool {
	handle, err := files.Open(files.PathJoin(dir, name))
	if err != nil {
		return false
	}
	defer handle.Close()
	f, buffer := newFile(handle, name, pageBytes, 0), make([]byte, min(bytes, patrolStepBytes))
	if isGeneration(name) {
		f.unitBytes = blockBytes
	}
	for at := int64(0); at < bytes; at += patrolStepBytes {
		if bytes%f.unitBytes != 0 || f.read(at/f.unitBytes, buffer[:min(bytes-at, patrolStepBytes)]) != nil {
			return false
		}
	}
	return true
}

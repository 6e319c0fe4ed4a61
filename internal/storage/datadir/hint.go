package datadir

import (
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
)

// hintFile holds one number that its process can do without. So alone, it leaves a folder as good as empty.
const hintFile = "hint"

// KeepHint replaces the hint. Calls must not overlap.
func (f *Folder) KeepHint(era, hint uint64) error {
	return WriteFileOn(f.files, filepath.Join(f.path, hintFile), f.sealed(era, hint))
}

// Hint is zero if there is none, or it is damaged, or another cluster's or era's.
func (f *Folder) Hint(era uint64) uint64 {
	data, err := ReadFileOn(f.files, filepath.Join(f.path, hintFile))
	if err != nil || len(data) < 8 || string(data) != string(f.sealed(era, binary.BigEndian.Uint64(data))) {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}

func (f *Folder) sealed(era, hint uint64) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, hint), era)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(append([]byte(f.owner.Cluster), data...)))
}

package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/format"
	"holdout/internal/voting"
)

// FuzzStateFile seals the first slot, so that its decoder is reached, and leaves
// the second as it comes. Whatever was read, the next save must be the one found.
func FuzzStateFile(f *testing.F) {
	slot := encodeSlot(1, voting.WitnessGenesis(6), 0)
	f.Add(bytes.TrimRight(slot[crc32.Size:], "\x00"), slot)
	f.Add(bytes.TrimRight(encodeSlot(1<<64-1, voting.WitnessGenesis(6), 0)[crc32.Size:], "\x00"), []byte{1})
	f.Add(bytes.TrimRight(encodeSlot(8, voting.WitnessGenesis(6), 0)[crc32.Size:], "\x00"), encodeSlot(1<<64-1, voting.WitnessGenesis(6), 0))
	f.Add([]byte{}, encodeSlot(1<<64-1, voting.WitnessGenesis(6), 0))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		content := make([]byte, slotBytes)
		copy(content[crc32.Size:], first)
		binary.LittleEndian.PutUint32(content, crc32.Checksum(content[crc32.Size:], castagnoli))
		fs := vfs.NewMem()
		must(must(fs.Create("/"+stateFile, vfs.WriteCategoryUnspecified)).Write(append(content, second...)))

		saved := voting.WitnessBlank(6, 99)
		s, _, _, err := openSlots(fs, "/", 0)
		if _, _, _, decodes := decodeSlot(content); !decodes {
			if !errors.Is(err, format.ErrUnsupported) {
				t.Fatalf("a whole slot that does not decode gave %v", err)
			}
			return
		}
		if err != nil || s.save(saved) != nil {
			t.Fatal(err)
		}
		if _, got, found, err := openSlots(fs, "/", 0); err != nil || !found || got != saved {
			t.Fatalf("saved %+v, and found %+v, %v, %v", saved, got, found, err)
		}
	})
}

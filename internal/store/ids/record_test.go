package ids

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"holdout/internal/codec"
)

const someUUID = "0123abcd-4567-89ef-a0b1-c2d3e4f5f0f9"

var packable = []string{someUUID, "i" + someUUID, "ipay_" + strings.ToUpper(someUUID), "i" + strings.ReplaceAll(someUUID, "-", ""), strings.Repeat("f", 1024)}

func expectRecord(t *testing.T, record, key, value []byte) {
	t.Helper()
	found := 0
	whole := visitRecords(append(slices.Concat(record, record), make([]byte, blockBytes)...), func(k, v []byte) bool {
		if found++; !bytes.Equal(k, key) || !bytes.Equal(v, value) {
			t.Fatalf("%q with %q comes back as %q with %q", key, value, k, v)
		}
		return true
	})
	if !whole || found != 2 {
		t.Fatalf("of two records of %q, %d come back", key, found)
	}
}

// An id that came back with one other byte would be paid twice.
func TestAnIDComesBackExactlyWhicheverByteOfAUUIDIsChanged(t *testing.T) {
	value := []byte("paid")
	for _, id := range packable {
		if saved := len(id) + len(value) + 2 - len(appendRecord(nil, []byte(id), value)); saved < 15 {
			t.Errorf("packing %q saves %d bytes", id, saved)
		}
		for at := max(0, len(id)-uuidBytes-1); at < len(id); at++ {
			for b := range 256 {
				key := []byte(id)
				key[at] = byte(b)
				expectRecord(t, appendRecord(nil, key, value), key, value)
			}
		}
	}
}

func TestARecordOfRelease130IsRead(t *testing.T) {
	for _, id := range packable {
		expectRecord(t, slices.Concat(codec.AppendUint(nil, len(id)), []byte{4}, []byte(id+"paid")), []byte(id), []byte("paid"))
	}
}

func FuzzRecord(f *testing.F) {
	for _, id := range packable {
		f.Add([]byte(id), appendRecord(nil, []byte(id), []byte("paid")))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		visitRecords(append(slices.Clone(value), make([]byte, blockBytes)...), func(_, _ []byte) bool { return true })
		if len(key) > 0 && len(key)+len(value) < maxRecordBytes/2-maxLengthsBytes {
			expectRecord(t, appendRecord(nil, key, value), key, value)
		}
	})
}

package blockio

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADirectReadGivesWhatAnOrdinaryOneDoes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, 512, BlockBytes, 5*BlockBytes + 77} {
		content, path := make([]byte, size), filepath.Join(t.TempDir(), "file")
		rand.NewChaCha8([32]byte{}).Read(content)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		for _, readAhead := range []int{0, 3 * BlockBytes} {
			file, err := vfs.Default.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			file = Direct(file, readAhead)
			for range 100 {
				offset, length := dice.Int64N(int64(size+BlockBytes)), 1+dice.IntN(2*BlockBytes)
				if dice.IntN(2) == 0 { // Go aligns so large a buffer, which is then read into directly
					offset, length = offset/BlockBytes*BlockBytes, 16*BlockBytes
				}
				got, want := make([]byte, length), make([]byte, length)
				wantN, wantErr := bytes.NewReader(content).ReadAt(want, offset)
				if n, err := file.ReadAt(got, offset); n != wantN || err != wantErr || !bytes.Equal(got[:n], want[:n]) || length <= 2*BlockBytes && !bytes.Equal(got, want) {
					t.Fatalf("%d bytes at %d of %d gave %d and %v, want %d and %v", length, offset, size, n, err, wantN, wantErr)
				}
			}
			file.Close()
		}
	}
}

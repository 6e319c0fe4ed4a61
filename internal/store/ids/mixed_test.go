package ids

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLapsedIDsFreeTheirRoomInWhateverOrderTheyCame(t *testing.T) {
	const count, life = 40_000, 1000 // one id fills a block
	key := func(n int) []byte { return fmt.Appendf(nil, "i%d", n) }
	for name, test := range map[string]struct {
		until    func(n int) int64
		rewrites bool
	}{
		"as they settled": {func(n int) int64 { return life + int64(n)*life/count }, false},
		"as from a copy":  {func(n int) int64 { return life + int64(n*37%life) }, true},
	} {
		o := options(t, vfs.NewMem(), tinyMemory)
		o.salted = nil // or some would be rewritten for that
		p, now := openPair(t, o, twin{}), int64(0)
		for n := range count {
			if !test.rewrites {
				now = test.until(n) - life
			}
			value := binary.BigEndian.AppendUint64(nil, uint64(test.until(n)))
			p.must(p.Append([]Record{{Key: key(n), Value: append(value, make([]byte, blockBytes/2)...)}}, now))
		}
		p.seal()
		full, steps := p.Stats().DiskBytes, 0
		now = life + life*2/3
		p.must(p.Append(nil, now))
		for archive := (SettledArchive{p.Archive}); archive.NeedsCompaction(func() int64 { return 200 << 20 }); steps++ {
			records, _, done, err := p.Compact()
			p.must(err)
			p.must(p.Append(records, now))
			done()
		}
		p.seal()
		p.awaitRest()
		if left := p.Stats().DiskBytes; left > full*45/100 || steps > 0 != test.rewrites {
			t.Errorf("%s: with a third of the ids, %d of %d bytes are left after %d steps", name, left, full, steps)
		}
		queries := make([]Query, count)
		for n := range queries {
			queries[n].Key, queries[n].Hash = key(n), p.Secret.Hash(key(n))
		}
		s := p.Snapshot()
		p.must(s.Find(queries, now))
		s.Close()
		for n, q := range queries {
			if (q.Value != nil) != (test.until(n) > now) {
				t.Fatalf("%s: id %d lapses at %d, and gives %d bytes", name, n, test.until(n), len(q.Value))
			}
		}
	}
}

package ids

import (
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
)

// generation is one file of blocks. The file may go on past end, with blocks
// that a crash took back; their numbers belong to the next generation.
type generation struct {
	extent
	until int64 // when the last of its records lapses
	salt  salt
	file  *file
}

func generationName(first uint64) string { return fmt.Sprintf("%s%012d.records", filePrefix, first) }

func (a *Archive) openGeneration(g generation) error {
	name := generationName(g.first)
	handle, err := a.Files.Open(a.path(name), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	g.file = newFile(handle, name, blockBytes, g.salt)
	a.change(func(s *Snapshot) { s.generations = append(s.generations, g) })
	return g.file.read(int64(g.blocks()-1), make([]byte, blockBytes)) // it may have been cut short
}

// encodeManifest lists each partition's first block, and then consecutive
// generations, the last of which stops at end. A zero and a salt precede each that has one.
func encodeManifest(firsts *firstBlocks, generations []generation, end uint64) (b []byte) {
	for _, first := range firsts {
		b = codec.AppendUint(b, first+1) // dropped takes one byte this way
	}
	first := end
	if len(generations) > 0 {
		first = generations[0].first
	}
	b = codec.AppendUint(b, first)
	for _, g := range generations {
		if g.salt != 0 {
			b = codec.AppendUint(append(b, 0), uint64(g.salt))
		}
		b = codec.AppendInt(codec.AppendUint(b, g.blocks()), g.until)
	}
	return b
}

// maxBlock is beyond any disk, and keeps sums of block numbers from overflowing.
const maxBlock = 1 << 48

func decodeManifest(manifest []byte) (firsts firstBlocks, generations []generation, live extent, err error) {
	if len(manifest) == 0 {
		return firsts, nil, extent{}, nil
	}
	r := codec.NewReader(manifest)
	for p := range firsts {
		firsts[p] = r.Uint() - 1
	}
	live.first = r.Uint()
	for live.end = live.first; r.Len() > 0; {
		blocks, s := r.Uint(), uint64(0)
		if blocks == 0 {
			s, blocks = r.Uint(), r.Uint()
		}
		until := r.Int()
		if blocks == 0 || s > math.MaxUint32 || blocks > maxBlock || live.end > maxBlock {
			r.Fail()
		}
		generations = append(generations, generation{extent: extent{live.end, live.end + blocks}, until: until, salt: salt(s)})
		live.end += blocks
	}
	if r.Finish() != nil || live.end > maxBlock {
		return firsts, nil, extent{}, errors.New("the manifest of the ids is malformed")
	}
	return firsts, generations, live, nil
}

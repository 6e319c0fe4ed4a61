package stored

import (
	"encoding/binary"
	"math"
	"time"

	"holdout/internal/codec"
	"holdout/internal/posting"
)

// CitationNamespace is the first byte of the key by which the leader asks for the command that made a posting.
// Nothing is stored under such a key. A store works the answer out from the posting's Block.
const CitationNamespace = 'q'

const citationKeyBytes = 1 + 8 + 4

// AppendCitationKey asks for the command of a posting, unless its postings take more than so many bytes.
func AppendCitationKey(b []byte, number uint64, mostBytes uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(b, CitationNamespace), number), mostBytes)
}

// ParseCitationKey reads what AppendCitationKey wrote, and reports false for any other key.
func ParseCitationKey(key []byte) (number uint64, mostBytes uint32, ok bool) {
	if len(key) != citationKeyBytes || key[0] != CitationNamespace {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint32(key[9:]), true
}

// A Citation is the answer. There is none for a posting that is no longer kept.
type Citation struct {
	Lapses  time.Duration // as in the Block; zero if the store's position is before the posting
	Newest  uint64        // the last posting at that position, in that case
	Bytes   int           // the length of Command, even if that is left out
	Command []byte        // a block with the command's postings and no others
}

// A Citer answers the citations of one block, in the order of their numbers.
type Citer struct {
	block    Block
	commands posting.Commands
}

// Reset starts on a block, which is zero for postings that are not kept. It must not change while it is cited.
func (c *Citer) Reset(b Block) {
	c.block = b
	c.commands.Reset(b.Data)
}

// Has reports whether the block has a posting.
func (c *Citer) Has(number uint64) bool { return c.block.First <= number && number < c.block.End }

// Cite answers the key of a citation, at a position whose last posting is newest.
func (c *Citer) Cite(key []byte, newest uint64) (value []byte) {
	number, mostBytes, _ := ParseCitationKey(key)
	if number > newest {
		return codec.AppendUint([]byte{0}, newest)
	} else if c.block.Data == nil {
		return nil
	}
	command := c.commands.Of(number)
	value = codec.AppendUint(codec.AppendUint(nil, uint64(c.block.Lapses/time.Second)), len(command))
	if len(command) <= int(mostBytes) {
		value = append(value, command...)
	}
	return value
}

// ParseCitation decodes what Cite gave, in constant time. The result refers to the value.
func ParseCitation(value []byte) (c Citation, ok bool) {
	r := codec.NewReader(value)
	seconds, count := r.Uint(), r.Uint()
	if seconds == 0 {
		return Citation{Newest: count}, r.Finish() == nil
	}
	c = Citation{Lapses: time.Duration(seconds) * time.Second, Bytes: int(count), Command: r.Rest()}
	return c, r.Err() == nil && seconds <= math.MaxInt64/uint64(time.Second) && count <= math.MaxInt32 && (len(c.Command) == 0 || len(c.Command) == c.Bytes)
}

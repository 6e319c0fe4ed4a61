package posting

import (
	"bytes"
	"cmp"
	"strconv"
)

// Cursor names a posting, or a place between postings. Clients see it as TIME-NUMBER, like the id of an entry in a Redis stream.
// Among the postings of one history, Number rises by one and Time never falls.
type Cursor struct {
	Time   uint64 // in Unix milliseconds
	Number uint64
}

// ParseCursor reads TIME-NUMBER or a bare TIME, which gets the number bare. That should be
// zero for a lower bound and math.MaxUint64 for an upper one, as in Redis.
func ParseCursor(text []byte, bare uint64) (c Cursor, ok bool) {
	time, number, both := bytes.Cut(text, []byte("-"))
	var err error
	if c.Time, err = strconv.ParseUint(string(time), 10, 64); err != nil {
		return Cursor{}, false
	}
	if c.Number = bare; both {
		if c.Number, err = strconv.ParseUint(string(number), 10, 64); err != nil {
			return Cursor{}, false
		}
	}
	return c, true
}

// Append appends the cursor as clients see it.
func (c Cursor) Append(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, c.Time, 10), '-'), c.Number, 10)
}

func (c Cursor) String() string { return string(c.Append(nil)) }

// Compare orders cursors as Redis orders ids: by time, and then by number.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Time, other.Time), cmp.Compare(c.Number, other.Number))
}

package backuprepo

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strconv"
	"time"

	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/posting"
)

// A Position is what the name of a snapshot or a segment says of a position in the log.
type Position struct {
	Era    uint64
	Index  logpos.Index
	Millis int64          // the time of day there, since 1970
	Cursor posting.Cursor // of the last posting up to there
}

func newPosition(era uint64, index logpos.Index, at engine.Times) Position {
	return Position{era, index, max(0, time.Duration(at.Time.OfDay(at.Skew)).Milliseconds()), at.LastPosting()}
}

// Time is the time of day.
func (s Position) Time() time.Time { return time.UnixMilli(s.Millis).UTC() }

// String gives the time in the form that ParseTarget reads.
func (s Position) String() string { return s.Time().Format("2006-01-02T15:04:05.000Z07:00") }

// Compare orders positions by their era, and then by their index.
func (s Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(s.Era, other.Era), cmp.Compare(s.Index, other.Index))
}

// inName leaves out the era, which is a directory. Within an era, names sort by their index.
func (s Position) inName() string { return fmt.Sprintf("%016d-%d-%v", s.Index, s.Millis, s.Cursor) }

// positionPattern matches what inName gives.
const positionPattern = `(\d+)-(\d+)-(\d+)-(\d+)`

// parsePosition takes the digits of the era, followed by the groups of positionPattern.
func parsePosition(groups []string) Position {
	return Position{number(groups[0]), logpos.Index(number(groups[1])), int64(number(groups[2])), posting.Cursor{Time: number(groups[3]), Number: number(groups[4])}}
}

// number reads digits. Whoever parses a name also checks that it is written the same again, which catches an overflow.
func number(digits string) uint64 {
	n, _ := strconv.ParseUint(digits, 10, 64)
	return n
}

// newID names a snapshot or a layer. No two writers ever choose the same name, so none replaces another's object.
func newID() string {
	var b [8]byte
	rand.Read(b[:])
	b[0] = 0xc0 | b[0]&0x3f // it begins with a letter, so that it cannot be taken for a cursor
	return hex.EncodeToString(b[:])
}

const idPattern = `([c-f][0-9a-f]{15})`

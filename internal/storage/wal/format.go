package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/codec"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/blockio"
	"holdout/internal/voting/protocol"
)

// A segment is a row of records, each starting on a sector of its own:
//
//	record  = length u32, checksum of the payload u32, seal u64, payload
//	header  = magic and stamp, number, salt, end of the segment before, last position, state
//	group   = state, count, change...
//	change  = is it a reset, the position it follows, count, entry...
//	entry   = term, type, data
//
// The first record's payload is the header, and every other's is a group.
//
// Each record is padded so that the next one starts on a block of its own, because a torn write can
// ruin its whole block. The padding lies inside the record, in forms that every release reads: spaces
// after the header's magic, and in a group an entry that the group itself drops again.
// Releases up to 1.1.0 did not pad, so a reader must look for records on every sector.
//
// The seal binds a record to its offset and to the segment's random salt. That
// makes it safe to look for records behind a bad one: neither what a reused
// file held before, nor a value chosen by a client, can pass for one.
const (
	magic       = "holdout log %d" // with the format in which the framing last changed; entries name their own
	stampText   = " of %x"         // follows the magic, where earlier releases do not look
	prefixBytes = 16
	sectorBytes = 512
	blockBytes  = blockio.BlockBytes
	// maxRecordBytes keeps every offset within 32 bits.
	maxRecordBytes = 1 << 31
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }

func seal(record []byte, salt uint64, offset int64) uint64 {
	return salt ^ uint64(offset)<<32 ^ uint64(checksum(record[:8]))
}

// finishRecord fills in the prefix that record begins with.
func finishRecord(record []byte, salt uint64, offset int64) {
	binary.LittleEndian.PutUint32(record, uint32(len(record)-prefixBytes))
	binary.LittleEndian.PutUint32(record[4:], checksum(record[prefixBytes:]))
	binary.LittleEndian.PutUint64(record[8:], seal(record, salt, offset))
}

// sealReceipt makes b the start of a record that can never be whole: it is empty,
// and has a checksum that nothing empty has.
func sealReceipt(b []byte, salt uint64, offset int64) {
	binary.LittleEndian.PutUint32(b, 0)
	binary.LittleEndian.PutUint32(b[4:], ^checksum(nil))
	binary.LittleEndian.PutUint64(b[8:], seal(b, salt, offset))
}

// sealedAt reports whether a record was ever begun at offset.
func sealedAt(segment []byte, salt uint64, offset int64) bool {
	return offset+prefixBytes <= int64(len(segment)) &&
		binary.LittleEndian.Uint64(segment[offset+8:]) == seal(segment[offset:], salt, offset)
}

// payloadAt returns the payload of the record at offset, if it is whole.
func payloadAt(segment []byte, salt uint64, offset int64) ([]byte, bool) {
	if !sealedAt(segment, salt, offset) {
		return nil, false
	}
	length, rest := binary.LittleEndian.Uint32(segment[offset:]), segment[offset+prefixBytes:]
	if int64(length) > int64(len(rest)) || checksum(rest[:length]) != binary.LittleEndian.Uint32(segment[offset+4:]) {
		return nil, false
	}
	return rest[:length], true
}

// saltOf works out the salt from the record at offset, if there is a whole one.
// Any seal fits some salt, so a later record or receipt must bear it out: under a wrong one, all those would be invisible.
func saltOf(segment []byte, offset int64) (salt uint64, ok bool) {
	if offset+prefixBytes > int64(len(segment)) {
		return 0, false
	}
	salt = binary.LittleEndian.Uint64(segment[offset+8:]) ^ seal(segment[offset:], 0, offset)
	if payload, _ := payloadAt(segment, salt, offset); len(payload) == 0 {
		return 0, false
	}
	for at := offset + sectorBytes; at < int64(len(segment)); at += sectorBytes {
		if sealedAt(segment, salt, at) {
			return salt, true
		}
	}
	return 0, false
}

// header tells how the log stood when a segment was begun, so that the segments
// before it can be checked for a lost end, and then trimmed.
type header struct {
	number  segmentNumber
	salt    uint64
	stamp   uint32
	prevEnd int64
	last    logpos.Position
	state   *protocol.State // nil before the first write
}

// headerSalt seals the header, which cannot use the salt that it holds.
const headerSalt = 0

// paddingFor is how many bytes to add to a record, so that it ends in the last sector of a block.
// It leaves half of that sector for the encoding of the padding.
func paddingFor(record []byte) int {
	if gap := int(roundUp(int64(len(record)), blockBytes)) - len(record); gap >= sectorBytes {
		return gap - sectorBytes/2
	}
	return 0
}

func (h header) record() []byte { return h.paddedRecord(paddingFor(h.paddedRecord(0))) }

func (h header) paddedRecord(padding int) []byte {
	text := fmt.Sprintf(magic, format.First)
	if h.stamp != 0 {
		text += fmt.Sprintf(stampText, h.stamp)
	}
	b := codec.AppendBytes(make([]byte, prefixBytes), text+strings.Repeat(" ", padding))
	b = codec.AppendUint(b, h.number)
	b = codec.AppendUint(b, h.salt)
	b = codec.AppendInt(b, h.prevEnd)
	b = logpos.AppendPosition(b, h.last)
	if b = codec.AppendBool(b, h.state != nil); h.state != nil {
		b = appendState(b, *h.state)
	}
	finishRecord(b, headerSalt, 0)
	return b
}

func decodeHeader(payload []byte) (header, error) {
	r := codec.NewReader(payload)
	var version format.Version
	var stamp uint32
	text := strings.TrimRight(r.Text(), " ") // Sscanf would read the block's padding one rune at a time
	if n, _ := fmt.Sscanf(text, magic+stampText, &version, &stamp); n == 0 {
		r.Fail()
	} else if err := format.Check(version); err != nil {
		return header{}, err
	}
	h := header{stamp: stamp, number: segmentNumber(r.Uint()), salt: r.Uint(), prevEnd: r.Int(), last: logpos.ReadPosition(r)}
	if r.Bool() {
		h.state = readState(r)
	}
	return h, r.Finish()
}

// change is what one write does to the entries: it drops those after a
// position, or all of them, and adds its own.
type change struct {
	reset   bool
	resumes bool // in recovery: the changes just before it could not be read
	after   logpos.Position
	entries []located
}

// last is the position at which the change leaves the log.
func (c change) last() logpos.Position {
	if len(c.entries) == 0 {
		return c.after
	}
	return logpos.Position{Term: c.entries[len(c.entries)-1].term, Index: c.after.Index + logpos.Index(len(c.entries))}
}

// located is an entry without its content.
type located struct {
	term logpos.Term
	spot
}

// appendChange encodes a change into a record that is to be written at
// start.offset, and notes in c where each entry will lie.
func appendChange(record []byte, start spot, c *change, entries []*pb.Entry) []byte {
	record = codec.AppendBool(record, c.reset)
	record = logpos.AppendPosition(record, c.after)
	record = codec.AppendUint(record, len(entries))
	for _, e := range entries {
		from := len(record)
		record = appendEntry(record, e.GetTerm(), e.GetType(), e.GetData())
		c.entries = append(c.entries, located{logpos.Term(e.GetTerm()), start.within(record, from, len(record))})
	}
	return record
}

// paddingChanges is the number of changes that appendPadding adds to a group.
const paddingChanges = 2

// appendPadding ends a group that has left the log at last. It adds an entry of zeros, and drops it again.
func appendPadding(record []byte, last logpos.Position) []byte {
	follow := func(entries int) {
		record = codec.AppendUint(logpos.AppendPosition(codec.AppendBool(record, false), last), entries)
	}
	pad := func(bytes int) {
		follow(1)
		record = appendEntry(record, uint64(last.Term), pb.EntryNormal, zeros[:bytes])
		follow(0)
	}
	unpadded := len(record)
	pad(0) // to measure it, since the two changes may themselves reach into the next block
	bytes := paddingFor(record)
	record = record[:unpadded]
	pad(bytes)
	return record
}

// decodeGroup reads a payload that lies at start, and adds its changes to a list.
func decodeGroup(payload []byte, start spot, changes []change) ([]change, *protocol.State, error) {
	r := codec.NewReader(payload)
	state := readState(r)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		c := change{reset: r.Bool(), after: logpos.ReadPosition(r)}
		for m := r.Count(); m > 0 && r.Err() == nil; m-- {
			from := len(payload) - r.Len()
			term, _, _ := readEntry(r)
			c.entries = append(c.entries, located{logpos.Term(term), start.within(payload, from, len(payload)-r.Len())})
		}
		changes = append(changes, c)
	}
	return changes, state, r.Finish()
}

func appendEntry(b []byte, term uint64, kind pb.EntryType, data []byte) []byte {
	return codec.AppendBytes(append(codec.AppendUint(b, term), byte(kind)), data)
}

func readEntry(r *codec.Reader) (term uint64, kind pb.EntryType, data []byte) {
	return r.Uint(), pb.EntryType(r.Byte()), r.Bytes()
}

func appendState(b []byte, s protocol.State) []byte { return codec.AppendBytes(b, s.Append(nil)) }

func readState(r *codec.Reader) *protocol.State {
	state, err := protocol.DecodeState(r.Bytes())
	if err != nil {
		r.Fail()
	}
	return &state
}

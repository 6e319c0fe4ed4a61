package storedir

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"holdout/internal/logpos"

	"holdout/internal/storage/datadir"
)

// A receipt is a small file beside a database, which says how far into the log its last flush had come.
const (
	ReceiptFile     = "flushed"
	receiptTemplate = "%d %d %08x\n" // the index, its term, and a checksum of their digits
	// markedReceiptTemplate adds the term's mark, which the checksum then covers.
	markedReceiptTemplate = "%d %d %08x %016x\n"
)

func receiptFor(at logpos.Position) []byte {
	index, term := uint64(at.Index), uint64(at.Term)
	if mark := uint64(at.Mark); mark != 0 {
		return fmt.Appendf(nil, markedReceiptTemplate, index, term, crc32.ChecksumIEEE(fmt.Append(nil, index, term, mark)), mark)
	}
	return fmt.Appendf(nil, receiptTemplate, index, term, crc32.ChecksumIEEE(fmt.Append(nil, index, term)))
}

// WriteReceipt durably replaces the receipt of the current database.
func (s Dir) WriteReceipt(at logpos.Position) error {
	return datadir.WriteFileOn(s.Files, s.Files.PathJoin(s.Current(), ReceiptFile), receiptFor(at))
}

// Receipt is how far the database in dir is known to have come. Release 1.0.0 wrote none.
func (s Dir) Receipt(dir string) (at logpos.Position, ok bool) {
	text, _ := datadir.ReadFileOn(s.Files, s.Files.PathJoin(dir, ReceiptFile))
	return ParseReceipt(text)
}

// ParseReceipt decodes a receipt, and reports whether it is whole.
func ParseReceipt(text []byte) (at logpos.Position, ok bool) {
	if n, _ := fmt.Sscanf(string(text), "%d %d %x %x", &at.Index, &at.Term, new(uint32), &at.Mark); n < 3 || !bytes.Equal(text, receiptFor(at)) {
		return logpos.Position{}, false
	}
	return at, true
}

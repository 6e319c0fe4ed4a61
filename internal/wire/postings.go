package wire

import (
	"encoding/binary"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/posting"
)

// The limits of one page of postings.
const (
	MaxPagePostings = 10_000
	MaxPageBytes    = 4 << 20 // of blocks; the last may pass it
)

// PostingQuery asks for a page of the feed or of a statement. It travels in a Read, in place of keys,
// and is answered by exactly one Fetched. Since format.Third.
//
// Postings are ordered by their cursors: by time, and then by number. The page begins at a bound,
// which need not be the cursor of any posting.
type PostingQuery struct {
	Time   int64  // of the bound, in Unix milliseconds
	Number uint64 // of the bound
	// Inclusive puts a posting whose cursor is the bound itself into the page.
	Inclusive bool
	// ByNumber asks for the postings after Number, whatever their times. A reader that is far behind can so
	// have several pages under way. It is never told of a fork, so it must check that each page follows the last.
	ByNumber bool
	// Backward asks for the postings before the bound, newest first. Otherwise the page has those after it.
	Backward bool
	// Limit is the most postings that are wanted. With zero, the answer has only a position and its times.
	Limit int
	// Account, if set, is the key of the account whose statement is wanted or, since format.Fifth, that of a reference.
	// The bound is then always the upper one, and only since that format may the page begin at the other end.
	Account []byte
	// Since is the lower bound of such a page, if it has one. It is excluded, and is judged as a bound of the feed is. Since format.Fifth.
	Since *posting.Cursor
	// Past asks for the balances of Account at the bound instead, which is a posting's cursor or, without a Number, just before
	// a millisecond. The answer has the account's record with those balances, as its only key and value. Since format.Fifth.
	Past bool
	// Holds asks for the open holds that Account pays, whose keys follow After, as the answer's keys and values. Since format.Fifth.
	Holds bool
	After []byte
}

// IsAhead reports whether the bound of a query that is Past has yet to pass, given the last posting and the least time of the next.
func (q *PostingQuery) IsAhead(last posting.Cursor, closedUntil uint64) bool {
	return q.Number > last.Number || q.Number == 0 && uint64(q.Time) > closedUntil
}

func (q *PostingQuery) fields(f *codec.Fields) {
	codec.BoolField(f, 1, &q.Past)
	codec.BoolField(f, 2, &q.Holds)
	keyField(f, 3, &q.After)
	codec.Field(f, 4, q.Since != nil, func(b []byte) []byte { return codec.AppendUint(codec.AppendUint(b, q.Since.Time), q.Since.Number) },
		func(r *codec.Reader) { q.Since = &posting.Cursor{Time: r.Uint(), Number: r.Uint()} })
}

// keyField lists a key, which is never empty, or nil.
func keyField(f *codec.Fields, tag byte, key *[]byte) {
	codec.Field(f, tag, len(*key) > 0, func(b []byte) []byte { return append(b, *key...) }, func(r *codec.Reader) {
		if *key = r.Rest(); len(*key) == 0 {
			r.Fail()
		}
	})
}

// PageStatus tells whether a PostingQuery could be answered.
type PageStatus uint8

// The values of PageStatus. With any but PageOK, the page is empty.
const (
	PageOK        PageStatus = iota
	PageTrimmed              // a posting that follows the bound is no longer kept
	PageForked               // the bound is a cursor that a forced recovery or a restore gave up, or a gap comes next
	PageNoAccount            // the account of a statement does not exist, or that of a query that is Past did not then
	PageDisputed             // the copies of a partition that it needs disagree
)

// PostingPage answers a PostingQuery.
type PostingPage struct {
	Status PageStatus
	Spans  []PostingSpan // in the order of the query
	// More means that the page has fewer postings than were asked for although others may follow, because it
	// reached the end of a stripe or MaxPageBytes. Such a page is never empty. Ask again from its last cursor.
	More bool

	// Numbers is in a store's answer to a log: see PostingStep. With PageForked it has one number from the gap that was met, if any was.
	// For a query of Holds it has the schema.AccountDigest of their payer.
	Numbers []uint64
}

// PostingSpan is the postings of one block that have the numbers from First to Last. The block may hold others too.
type PostingSpan struct {
	Block       []byte
	First, Last uint64
}

// PostingStep is what a log asks of one store on the way to answering a PostingQuery. It travels in a Fetch.
type PostingStep struct {
	Kind StepKind
	// Partitions are those that the step reads. The store refuses it unless it has them all.
	Partitions cluster.PartitionSet
	Number     uint64
	Numbers    []uint64
	Time       uint64
	Account    []byte
	Backward   bool
	Limit      int
	After      []byte // since format.Fifth
}

func (s *PostingStep) fields(f *codec.Fields) { keyField(f, 1, &s.After) }

// StepKind says what a PostingStep asks for, and so which of its fields count.
type StepKind uint8

// The values of StepKind. Each sees only the postings that are kept at the position of the Fetch.
const (
	// StepRange asks for up to Limit consecutive postings, from Number on or Backward from it, within its stripe.
	StepRange StepKind = iota
	// StepPick asks for the postings with some rising Numbers, in spans whose blocks have nothing else.
	StepPick
	// StepSeek asks for the lowest number of a posting in Partitions whose time is not before Time, if there is one.
	StepSeek
	// StepIndex asks for up to Limit numbers below Number that may be in the statement of Account, in falling order.
	StepIndex
	// StepNearest asks for up to Limit of those numbers from Number on, in rising order, or if Backward as StepIndex
	// does. Unless Account is the key of a reference, the answer also has its record, as its only value. Since format.Fifth.
	StepNearest
	// StepHolds asks for up to Limit open holds in Partitions that Account pays, whose keys follow After, in rising order.
	// They are the answer's keys and values, which end early only once they have MaxPageBytes. Since format.Fifth.
	StepHolds
)

func (s *PostingStep) append(b []byte) []byte {
	b = codec.AppendUint(s.Partitions.Append(append(b, byte(s.Kind))), s.Number)
	b = codec.AppendUint(appendList(b, s.Numbers, codec.AppendUint[uint64]), s.Time)
	return codec.AppendFields(codec.AppendUint(codec.AppendBool(appendValue(b, s.Account), s.Backward), s.Limit), s.fields)
}

func (s *PostingStep) read(r *codec.Reader) {
	s.Kind, s.Partitions, s.Number = StepKind(r.Byte()), cluster.ReadPartitionSet(r), r.Uint()
	s.Numbers, s.Time = readList(r, (*codec.Reader).Uint), r.Uint()
	s.Account, s.Backward, s.Limit = readValue(r), r.Bool(), readLimit(r)
	r.Fields(s.fields)
}

func (q *PostingQuery) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(b, q.Time), q.Number)
	b = codec.AppendBool(codec.AppendBool(codec.AppendBool(b, q.Inclusive), q.ByNumber), q.Backward)
	return codec.AppendFields(appendValue(codec.AppendUint(b, q.Limit), q.Account), q.fields)
}

func (q *PostingQuery) read(r *codec.Reader) {
	q.Time, q.Number, q.Inclusive, q.ByNumber, q.Backward = r.Int(), r.Uint(), r.Bool(), r.Bool(), r.Bool()
	q.Limit, q.Account = readLimit(r), readValue(r)
	r.Fields(q.fields)
}

func (p *PostingPage) append(b []byte) []byte {
	size := 0
	for _, s := range p.Spans {
		size += len(s.Block) + 3*binary.MaxVarintLen64
	}
	b = codec.AppendBool(append(slices.Grow(b, size+tailBytes), byte(p.Status)), p.More)
	b = appendList(b, p.Numbers, codec.AppendUint[uint64])
	return appendList(b, p.Spans, func(b []byte, s PostingSpan) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendBytes(b, s.Block), s.First), s.Last)
	})
}

func (p *PostingPage) read(r *codec.Reader) {
	p.Status, p.More = PageStatus(r.Byte()), r.Bool()
	p.Numbers = readList(r, (*codec.Reader).Uint)
	p.Spans = readList(r, func(r *codec.Reader) PostingSpan {
		return PostingSpan{Block: r.Bytes(), First: r.Uint(), Last: r.Uint()}
	})
}

// optionalField lists a field that points to a part of a message, or is nil.
func optionalField[T any, P interface {
	*T
	append(b []byte) []byte
	read(r *codec.Reader)
}](f *codec.Fields, tag byte, part *P) {
	codec.Field(f, tag, *part != nil, func(b []byte) []byte { return (*part).append(b) }, func(r *codec.Reader) {
		*part = new(T)
		(*part).read(r)
	})
}

func (m *Read) fields(f *codec.Fields) {
	optionalField(f, 1, &m.Postings)
	optionalField(f, 2, &m.Local)
	codec.IntField(f, 3, &m.Users)
}

func (m *Fetch) fields(f *codec.Fields) { optionalField(f, 1, &m.Postings) }

func (m *Fetched) fields(f *codec.Fields) { optionalField(f, 1, &m.Postings) }

package transfer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"strings"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/db"
	"holdout/internal/store/mvcc"
)

// A stream between stores carries any number of requests, one after another:
//
//	->  request   for an offer, or for the rest of one partition
//	<-  offer     or else
//	<-  chunk...  until one says that the partition is finished
//
// Instead of any offer or chunk the source may send a refusal, and hang up.
// Each frame is a length, a checksum and a body. The checksum runs on from
// frame to frame, so that a missing frame is noticed like a changed one.
const (
	frameHeadBytes = 8
	// maxRequestBytes has room for a cursor with the longest key.
	maxRequestBytes = 16 << 10
	// writeStepBytes is little enough to pass the slowest link within a deadline.
	writeStepBytes = 32 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("the stream fails its checksum")
)

// stream gives up when the peer has moved no bytes for its timeout.
type stream struct {
	conn           net.Conn
	timeout        time.Duration
	sent, received uint32
	body           bytes.Buffer
}

func (s *stream) send(body []byte) error {
	return s.sendInSteps(body, writeStepBytes, func(int) error { return nil })
}

// sendInSteps writes a frame a few bytes at a time, and calls wait before each step.
func (s *stream) sendInSteps(body []byte, stepBytes int, wait func(bytes int) error) error {
	s.sent = crc32.Update(s.sent, castagnoli, body)
	head := binary.BigEndian.AppendUint32(make([]byte, 0, frameHeadBytes), uint32(len(body)))
	parts := net.Buffers{binary.BigEndian.AppendUint32(head, s.sent)}
	for len(parts) > 0 || len(body) > 0 {
		step := min(len(body), stepBytes)
		parts, body = append(parts, body[:step]), body[step:]
		if err := wait(step); err != nil {
			return err
		}
		if err := s.conn.SetWriteDeadline(time.Now().Add(s.timeout)); err != nil {
			return err
		}
		if _, err := parts.WriteTo(s.conn); err != nil {
			return err
		}
		parts = nil
	}
	return nil
}

func (s *stream) Read(b []byte) (int, error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.conn.Read(b)
}

// receive reads a frame, which is valid until the next.
func (s *stream) receive() (*codec.Reader, error) { return s.receiveUpTo(transport.LargeFrameBytes) }

func (s *stream) receiveUpTo(most uint32) (*codec.Reader, error) {
	var head [frameHeadBytes]byte
	if _, err := io.ReadFull(s, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > most {
		return nil, fmt.Errorf("a frame claims %d bytes", size)
	}
	s.body.Reset() // it grows only as bytes arrive
	if _, err := io.CopyN(&s.body, s, int64(size)); err != nil {
		return nil, err
	}
	s.received = crc32.Update(s.received, castagnoli, s.body.Bytes())
	if s.received != binary.BigEndian.Uint32(head[4:]) {
		return nil, errChecksum
	}
	return codec.NewReader(s.body.Bytes()), nil
}

// request asks for an offer or, if pull is set, for a partition.
type request struct {
	since     logpos.Index // nothing from before this index is of use
	pull      bool
	partition cluster.Partition
	move      bool // it is to share the source's rate for moves
	cursor    cursor
	patch     patchMode

	// The rest is since format.Third.

	wantsLineage bool           // in the offer
	after        engine.Times   // the receiver has the datasets' records up to the position with these times
	until        []byte         // the request is only for the records before this place
	salt         keyhash.Secret // unless it is zero, a sketch follows whose hashes were made with it: see difference.go
	need         need           // see turns.go
	echo         bool           // it asks only for an empty answer: see congestion.go

	// keptAt, unless zero, is the index as of which the receiver keeps its own clients' records: see db.Unchanged.
	keptAt logpos.Index
	// comparesIDs asks only for the sum of the ids that after leaves out, and that outlast horizon: see oldids.go.
	comparesIDs bool
	horizon     engine.Uptime
	// wantsSkew asks an offer for the skew of the records that follow after.
	wantsSkew bool
	// underWay says that the offer is for a copy which has begun, so that no data is given up on it.
	underWay bool
	// forHeir asks a patch to report no loss that precedes after: see inheritedids.go.
	forHeir bool

	// The rest is since format.Fifth.

	wantsStandings bool // it asks for an offer that has nothing else: see standings.go
}

func (q *request) fields(f *codec.Fields) {
	codec.BoolField(f, 1, &q.wantsLineage)
	codec.ValueField(f, 2, &q.after, logclock.AppendTimes, logclock.ReadTimes)
	codec.Field(f, 3, len(q.until) > 0, func(b []byte) []byte { return append(b, q.until...) }, func(r *codec.Reader) { q.until = bytes.Clone(r.Rest()) })
	codec.UintField(f, 4, &q.salt[0])
	codec.UintField(f, 5, &q.salt[1])
	codec.UintField(f, 6, &q.need.work)
	codec.BoolField(f, 7, &q.need.supplied)
	codec.BoolField(f, 8, &q.echo)
	codec.UintField(f, 9, &q.keptAt)
	codec.BoolField(f, 10, &q.comparesIDs)
	codec.ValueField(f, 11, &q.horizon, codec.AppendInt, func(r *codec.Reader) engine.Uptime { return engine.Uptime(r.Int()) })
	codec.BoolField(f, 12, &q.wantsSkew)
	codec.BoolField(f, 13, &q.underWay)
	codec.BoolField(f, 14, &q.forHeir)
	codec.BoolField(f, 15, &q.wantsStandings)
}

// isMetAt reports whether a chunk with this cursor is the last of the answer.
func (q request) isMetAt(next cursor) bool {
	return next.phase == finished || next.phase == recordPhase && len(q.until) > 0 && bytes.Equal(next.path, q.until)
}

// wantedRange is the records that are still to be sent, in the phase of the records.
func (q request) wantedRange() db.Range {
	return db.Range{Partition: q.partition, Low: q.cursor.path, High: q.until}
}

// afterRange is the cursor once those have been sent.
func (q request) afterRange() cursor {
	if len(q.until) > 0 {
		return cursor{path: q.until}
	}
	return cursor{phase: firstDatasetPhase}
}

func (q request) encode() []byte {
	b := codec.AppendBool(codec.AppendUint(codec.AppendFields(nil, q.fields), q.since), q.pull)
	if b = q.cursor.append(codec.AppendBool(append(b, byte(q.partition)), q.move)); q.patch != noPatch {
		b = append(b, byte(q.patch))
	}
	return b
}

// askForOffer sets the flag without which release 1.1.0 leaves the recoverable ranges out of an offer at format.First.
func askForOffer(since logpos.Index) request { return request{since: since, move: true} }

// wholePartitions is the partition that the request needs all of, if there is one.
func (q request) wholePartitions() (set cluster.PartitionSet) {
	if q.pull && q.patch == noPatch {
		set.Add(q.partition)
	}
	return set
}

func decodeRequest(r *codec.Reader) (request, error) {
	var q request
	r.Fields(q.fields)
	q.since, q.pull, q.partition, q.move, q.cursor = logpos.Index(r.Uint()), r.Bool(), cluster.Partition(r.Byte()), r.Bool(), readCursor(r)
	if r.Len() > 0 {
		if q.patch = patchMode(r.Byte()); q.patch != patchForReal && q.patch != patchDryRun {
			r.Fail()
		}
	}
	return q, r.Finish()
}

// refuse tells the peer why, and returns that as the stream's last error.
func (s *stream) refuse(why error) error {
	return errors.Join(why, s.send(codec.AppendBytes(codec.AppendBool(nil, true), why.Error())))
}

// receiveAnswer reads a frame that may be a refusal.
func (s *stream) receiveAnswer() (*codec.Reader, error) {
	r, err := s.receive()
	if err == nil && r.Bool() {
		why := r.Text()
		if site, ok := strings.CutPrefix(why, turnErrorPrefix); ok {
			return r, turnError(site)
		}
		err = errors.New(why)
	}
	return r, err
}

// Offer is what a store can offer.
type Offer struct {
	At         db.AppliedState
	Partitions cluster.PartitionSet
	Durable    cluster.PartitionSet        // those of them that it is to keep, and has on its disk
	bytesEach  uint64                      // roughly; see Reliability for zero
	archive    uint64                      // as in a cursor
	busy       bool                        // clients are waiting for its reads
	Ranges     []storeapi.RecoverableRange // of its disk; see askForOffer
	lineage    []logpos.Position           // where its earlier terms ended, if that was asked for
	Unchanged  db.Unchanged                // of the disputed partitions, though it withholds those
	skew       skew                        // if that was asked for

	lastChanges db.Unchanged // of all the partitions, for a copy that is under way
	standings   standings    // if those were asked for
}

func (o *Offer) fields(f *codec.Fields) {
	write := func(b []byte) []byte {
		for _, end := range o.lineage {
			b = logpos.AppendPosition(b, end)
		}
		return b
	}
	codec.Field(f, 1, len(o.lineage) > 0, write, func(r *codec.Reader) {
		for r.Len() > 0 && r.Err() == nil {
			o.lineage = append(o.lineage, logpos.ReadPosition(r))
		}
	})
	o.Unchanged.Field(f, 2)
	codec.Field(f, 3, len(o.skew) > 0, o.skew.append, func(r *codec.Reader) { o.skew = readSkew(r) })
	o.lastChanges.Field(f, 4)
	codec.Field(f, 5, len(o.standings) > 0, o.standings.append, func(r *codec.Reader) { o.standings = readStandings(r) })
}

// Reliability is how far an offer can be counted on.
type Reliability int

const (
	SourceDurable   Reliability = iota
	SourceTransient             // the store promises to keep nothing, as one that is out of service
	SourceDamaged               // its database is damaged too, and may never open again
)

// Reliability needs no field of its own: only a damaged database tells no size.
func (o Offer) Reliability() Reliability {
	switch {
	case o.Durable.Len() > 0:
		return SourceDurable
	case o.bytesEach > 0:
		return SourceTransient
	}
	return SourceDamaged
}

func (o Offer) encode() []byte {
	b := o.Durable.Append(o.Partitions.Append(o.At.Append(codec.AppendBool(nil, false))))
	b = codec.AppendBool(codec.AppendUint(codec.AppendUint(codec.AppendFields(b, o.fields), o.bytesEach), o.archive), o.busy)
	for _, reach := range o.Ranges {
		b = reach.Partitions.Append(codec.AppendUint(codec.AppendUint(b, reach.From), reach.Through.Index))
	}
	return b
}

func (s *stream) receiveOffer() (Offer, error) {
	r, err := s.receiveAnswer()
	if err != nil {
		return Offer{}, err
	}
	o := Offer{At: mvcc.ReadAppliedState(r), Partitions: cluster.ReadPartitionSet(r), Durable: cluster.ReadPartitionSet(r)}
	r.Fields(o.fields)
	o.bytesEach, o.archive, o.busy = r.Uint(), r.Uint(), r.Bool()
	for r.Len() > 0 {
		o.Ranges = append(o.Ranges, storeapi.RecoverableRange{From: logpos.Index(r.Uint()), Through: backupfile.Moment{Index: logpos.Index(r.Uint())}, Partitions: cluster.ReadPartitionSet(r)})
	}
	return o, r.Finish()
}

// chunkHead starts a chunk of a partition. Records follow to the end of the frame.
type chunkHead struct {
	partition cluster.Partition
	at        logpos.Index // that the records were read at
	next      cursor
	term      logpos.Term // of that index, since format.Second
	mark      logpos.Mark
}

// termFollows is a one in two bytes, with which no number is ever written.
const termFollows = "\x81\x00"

func (h chunkHead) position() logpos.Position {
	return logpos.Position{Term: h.term, Index: h.at, Mark: h.mark}
}

func (h chunkHead) append(b []byte) []byte {
	if b = append(codec.AppendBool(b, false), byte(h.partition)); h.term != 0 {
		b = codec.AppendUint(logpos.AppendMark(append(b, termFollows...), h.mark), h.term)
	}
	return h.next.append(codec.AppendUint(b, h.at))
}

func (s *stream) receiveChunk() (chunkHead, *codec.Reader, error) {
	r, err := s.receiveAnswer()
	if err != nil {
		return chunkHead{}, nil, err
	}
	h := chunkHead{partition: cluster.Partition(r.Byte())}
	if r.Skip(termFollows) {
		h.mark, h.term = logpos.ReadMark(r), logpos.Term(r.Uint())
	}
	h.at, h.next = logpos.Index(r.Uint()), readCursor(r)
	return h, r, r.Err()
}

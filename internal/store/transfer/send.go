package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/store/dataset"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

const (
	MaxPartitionsSent = 64
	ChunkBytes        = 256 << 10
	pacedChunkBytes   = 64 << 10
	// sourceTimeoutFactor multiplies the time after which a source counts as stalled.
	// A receiver may rightly stop reading for longer, while its Pebble compacts.
	sourceTimeoutFactor = 6
)

var errFull = errors.New("it is sending all the partitions that it can")

// SenderHost is what a sender needs to know of its store.
type SenderHost interface {
	// ServingAt returns the database in use after a short wait for an index, and the reason if it does not serve.
	ServingAt(ctx context.Context, index logpos.Index, timeout time.Duration) (*db.DB, error)
	// LastResort returns a database that can still be copied from while the store does not serve, or nil.
	LastResort(since logpos.Index, wanted cluster.PartitionSet, d *db.DB, problem error) *db.DB
	// Orphans returns the partitions that a store in service can supply only from its previous database, and that database.
	Orphans() (*db.DB, cluster.PartitionSet)
	// IsOldImage reports whether a database is from before the store's last repair, and so may have a wrong copy.
	IsOldImage(*db.DB) bool
	// Busy reports whether the leader has lately been reading from the store.
	Busy() bool
	// Report returns what the store tells the logs.
	Report() *wire.Report
	// DurableRanges says where the database's checkpoints would lead after a crash.
	DurableRanges(*db.DB) []storeapi.RecoverableRange
	// Mendable is those of some flushed partitions that would survive the loss of a file.
	Mendable(d *db.DB, flushed cluster.PartitionSet) cluster.PartitionSet
}

// A Sender answers the stores that ask what this one has, and sends them partitions.
type Sender struct {
	storeconf.Environment
	layout  *cluster.Live
	self    cluster.Process
	host    SenderHost
	sending chan struct{} // a token for each partition being sent
	outflow throttle      // of moves
	turns   *turns
	routes  routes
	lateAt  atomic.Pointer[time.Duration] // see GiveWay

	consulting sync.Map // has the neighbours that need not be asked for their standings yet
}

// NewSender returns a sender for a store.
func NewSender(env storeconf.Environment, layout *cluster.Live, self cluster.Process, host SenderHost) *Sender {
	return &Sender{
		Environment: env, layout: layout, self: self, host: host, sending: make(chan struct{}, MaxPartitionsSent),
		turns: newTurns(env.Tuning), routes: routes{bySite: map[string]*route{}},
	}
}

// Serve serves one stream of a store that lacks partitions.
func (s *Sender) Serve(ctx context.Context, from cluster.Process, conn net.Conn) {
	out := &stream{conn: conn, timeout: sourceTimeoutFactor * s.Tuning.CopyStall}
	var err error
	for err == nil {
		err = s.meetRequest(ctx, from, out)
	}
	if err != io.EOF {
		s.Log.Debug("a copy ended early", "to", from, "error", err)
	}
}

func (s *Sender) meetRequest(ctx context.Context, from cluster.Process, out *stream) error {
	in, err := out.receiveUpTo(maxRequestBytes)
	if err != nil {
		return err
	}
	q, err := decodeRequest(in)
	if err != nil {
		return err
	}
	if q.echo {
		return out.send(codec.AppendBool(nil, false))
	}
	if q.wantsStandings {
		return out.send(Offer{standings: s.turns.standings(s.Clock.Monotonic())}.encode())
	}
	var theirs sketch
	if q.salt != (keyhash.Secret{}) {
		if in, err = out.receiveUpTo(maxCells * cellBytes); err != nil {
			return err
		}
		if theirs, err = decodeSketch(in.Rest()); err != nil {
			return err
		}
	}
	d, err := s.host.ServingAt(ctx, q.since, s.Tuning.FetchWait) // sites are a little apart in the log
	if err != nil {
		if d = s.host.LastResort(q.since, q.wholePartitions(), d, err); d == nil {
			return out.refuse(err)
		}
	}
	if s.host.IsOldImage(d) {
		return out.refuse(errOldImage)
	}
	withheld := s.withheldFrom(from, err != nil)
	if !q.pull {
		o := s.OfferOf(d)
		if only := d.Salvaged(); only != nil {
			o.At, o.Partitions = only.At, only.Sound
		}
		o.Partitions, o.Durable = o.Partitions.Without(withheld), o.Durable.Without(withheld)
		if q.underWay && d.Quarantined() == nil {
			o.lastChanges = d.LastChanges(d.Partitions().Readable(o.At.Index))
		} else if q.underWay { // the copy may have begun past the last flush, before the damage was found
			o.At = d.Applied()
		}
		if err != nil {
			o.Durable = cluster.PartitionSet{} // it is about to give them up
		} else {
			if o.Ranges = s.host.DurableRanges(d); q.wantsLineage { // the asker may delete its own copy on this answer
				o.Durable = s.host.Mendable(d, o.Durable)
			}
			s.offerOrphans(&o, q)
		}
		if q.wantsSkew && err == nil {
			o.skew = skewOf(d, q.after)
		}
		if q.wantsLineage && (d.Quarantined() == nil || d.IsDamaged()) {
			o.lineage = lineageOf(d)
		}
		return out.send(o.encode())
	}
	if refusal := refuseToGive(s.self, withheld.Intersect(db.Only(q.partition))); refusal != nil && q.keptAt == 0 {
		return out.refuse(refusal)
	}
	if old, orphans := s.host.Orphans(); err == nil && orphans.Has(q.partition) {
		d = old
	}
	select {
	case s.sending <- struct{}{}:
		defer func() { <-s.sending }()
	default:
		return out.refuse(errFull)
	}
	defer context.AfterFunc(d.Lifetime(), func() { out.conn.Close() })()
	job := &sendJob{Sender: s, from: d, to: from, out: out, request: q, sketch: theirs}
	if job.takesTurns() {
		holder := s.turns.ask(s.Clock.Monotonic(), from, q.need)
		s.consultNeighbours(ctx)
		if holder != from.Place() {
			return out.refuse(turnError(holder))
		}
		defer func() { s.turns.end(from, q.partition, job.cursor.phase == finished) }()
	}
	return job.send()
}

// OfferOf says what can be copied from a database.
func (s *Sender) OfferOf(d *db.DB) Offer {
	o := Offer{At: d.Applied(), archive: d.ArchiveOpening(), busy: s.host.Busy()}
	o.Partitions = d.Partitions().Readable(o.At.Index)
	o.Durable = s.host.Report().Durable.Intersect(o.Partitions)
	if !d.IsDamaged() {
		o.Unchanged = d.Partitions().Unchanged
		o.bytesEach = 1 + d.DiskBytes()/uint64(max(o.Partitions.Len(), 1))
	}
	return o
}

// sendJob is the sending of the rest of one partition. Its cursor moves with each record.
type sendJob struct {
	*Sender
	request
	from   *db.DB
	to     cluster.Process
	out    *stream
	sketch sketch // of the receiver's records, if it wants only the difference

	view       *db.View
	pace       *db.Pacer
	payload    []byte
	frame      []byte
	sentAt     time.Duration
	viewEnd    time.Duration // when to give up the view
	limit      int           // of the bytes in a chunk
	err        error         // of the stream
	ended      bool          // the last frame of the answer has been sent
	passedOver int           // the bytes of records that it has read since the last chunk, and that the receiver has already

	following phase // see patchMode
}

// send takes a new view every so often. One for a whole partition would pin, for
// minutes or hours, every file that compaction replaces meanwhile.
func (s *sendJob) send() error {
	if s.beginChunk(); s.patch != noPatch {
		return s.sendPatch()
	}
	if s.cursor.phase == finished { // the receiver crashed before it had noted so
		return s.out.send(chunkHead{partition: s.partition, at: s.since, next: s.cursor}.append(nil))
	}
	for !s.ended && s.err == nil {
		if refusal := s.sendFromOneView(); refusal != nil {
			return s.out.refuse(refusal)
		}
	}
	return s.err
}

func (s *sendJob) sendFromOneView() (refusal error) {
	if err := s.from.CheckSendable(s.partition); err != nil {
		return err
	}
	v, err := s.openView()
	if err != nil {
		return err
	}
	defer v.Close()
	if s.comparesIDs {
		return s.sendIDSum()
	}
	s.viewEnd = s.Clock.Monotonic() + s.Tuning.CopyRound
	if s.cursor.phase == recordPhase && s.sketch != nil {
		err = s.sendDifference()
	} else if s.cursor.phase == recordPhase {
		err = s.sendRecords()
	}
	for done := recordPhase; s.cursor.phase != done && s.cursor.phase.sendsDataset() && err == nil && s.err == nil; {
		done = s.cursor.phase // if it stays, then this view has been used for long enough
		err = s.sendDataset()
	}
	if err == nil {
		s.flush()
	}
	return err
}

func (s *sendJob) openView() (v *db.View, err error) {
	switch v, err = s.from.View(db.Latest); {
	case err != nil:
		return nil, err
	case !v.Has(s.partition):
		err = db.NotOwnedError(s.partition)
	case v.At.Index < s.since:
		err = db.BehindError(v.At.Index, s.since)
	case s.keptAt != 0 && !v.Partitions.Unchanged.Since(s.partition, s.keptAt):
		err = fmt.Errorf("clients may have written to partition %d after index %d", s.partition, s.keptAt)
	default:
		v.Narrow(db.Only(s.partition))
		s.view = v
		return v, nil
	}
	v.Close()
	return nil, err
}

func (s *sendJob) sendRecords() error {
	goOn := true
	reached := func(place []byte) { s.cursor.path = append(append(s.cursor.path[:0], place...), 0) }
	visit := func(key []byte, found db.Record) bool {
		goOn = s.add(key, found)
		return goOn
	}
	err := s.view.WalkRange(s.wantedRange(), reached, visit)
	if s.patch != noPatch && errors.Is(err, db.ErrDamaged) {
		err = s.view.WalkWithoutLaterTables(s.wantedRange(), s.since, reached, visit)
	}
	if goOn && err == nil {
		s.cursor = s.afterRange()
	}
	return err
}

// sendDataset sends the records that the phase's dataset had when the receiver began to follow the log.
// If it cannot tell which those are, it sends all, and the receiver gets some twice.
func (s *sendJob) sendDataset() error {
	number, _ := s.cursor.phase.dataset()
	archived, goOn := s.view.Archive(number), true
	if s.cursor.archive != s.from.ArchiveOpening() {
		s.cursor = cursor{phase: s.cursor.phase, archive: s.from.ArchiveOpening()}
	}
	end, known := s.view.ArchiveEndAt(number, s.since)
	first, fromLog := s.cursor.block, s.view.WrittenAfter(number, s.since)
	if db.IsSorted(number) {
		// What is in memory now may be in the archive by the next view, and there behind the cursor. So it goes first.
		if known = true; first == 0 {
			s.addBuffered(number)
		}
	}
	recent, err := s.view.FirstBlockAfter(number, s.partition, s.after, s.keepAlive(s.flush))
	if err != nil {
		return err
	}
	first = max(first, recent)
	sorted, isSorted := archived.(dataset.SortedSnapshot)
	visit := func(block uint64, key, value []byte) bool {
		if s.cursor.block = block; isSorted {
			s.cursor.path = append(s.cursor.path[:0], key...)
		}
		if !fromLog(key, value) {
			s.pack(key, db.Record{Value: value})
		}
		goOn = s.sendIfDue() || !isSorted && block == first && s.err == nil // or the next view would get no further
		return goOn
	}
	if isSorted {
		err = sorted.WalkOn(s.partition, s.after, first, end, s.cursor.path, visit)
	} else {
		err = archived.WalkRecent(s.partition, s.after, first, end, visit)
	}
	if err != nil || !goOn {
		return s.from.Check(err)
	}
	if !known {
		s.addBuffered(number)
	}
	s.cursor = cursor{phase: s.phaseAfter(number)}
	return nil
}

// phaseAfter passes over the datasets that are empty, so an older release never hears of one that it does not know.
func (s *sendJob) phaseAfter(number int) phase {
	for number++; number < db.DatasetCount; number++ {
		if s.view.HasAnyOf(number, s.partition) {
			return phaseOfDataset(number)
		}
	}
	return finished
}

func (s *sendJob) addBuffered(number int) {
	fromLog := s.view.WrittenAfter(number, s.since)
	for _, r := range s.view.Buffered(number, s.partition) {
		if !fromLog(r.Key, r.Value) {
			s.add(r.Key, db.Record{Value: r.Value})
		}
	}
}

// add reports whether to go on with this view.
func (s *sendJob) add(key []byte, r db.Record) bool {
	s.pack(key, r)
	return s.sendIfDue()
}

// pack puts a record into the next chunk, unless the receiver has inherited it.
func (s *sendJob) pack(key []byte, r db.Record) {
	if !db.MayFollow(key, r.Value, s.after) || s.keptAt != 0 && schema.IsFrozenByDispute(key) {
		s.passedOver += len(key) + len(r.Value)
	} else if s.patch != patchDryRun {
		s.payload = appendRecord(s.payload, key, r)
	}
}

// sendIfDue is called for each record that has been read. It reports whether to go on with this view.
func (s *sendJob) sendIfDue() bool {
	if overdue := s.isOverdue(); len(s.payload) < s.limit && !overdue {
		return true
	}
	s.flush()
	return s.err == nil && s.mayKeepView()
}

// mayKeepView gives up a view much sooner while room is running low. The files that it pins could otherwise get payments refused.
func (s *sendJob) mayKeepView() bool {
	const shortRoundsPerRound = 15
	left := s.viewEnd - s.sentAt
	return left > s.Tuning.CopyRound-s.Tuning.CopyRound/shortRoundsPerRound || left > 0 && !s.host.Report().RunningLow()
}

// isOverdue is called for each record, and may rest. Cold records can take longer to fill a chunk than the receiver waits.
func (s *sendJob) isOverdue() bool {
	return s.pace.Step() && s.Clock.Monotonic()-s.sentAt >= s.Tuning.CopyStall/4
}

// flush paces a chunk as it goes, not before: one large record may take
// longer at the rate for moves than the receiver waits for a silent source.
func (s *sendJob) flush() {
	if s.err == nil && !s.ended {
		s.ended = s.isMetAt(s.cursor)
		head := chunkHead{partition: s.partition, at: s.view.At.Index, term: s.view.At.Term, mark: s.view.At.Mark, next: s.cursor}
		s.frame = append(head.append(s.frame[:0]), s.payload...)
		s.err = s.out.sendInSteps(s.frame, min(s.limit, writeStepBytes), s.awaitRoom)
		if s.takesTurns() && s.err == nil {
			if holder := s.turns.advance(s.Clock.Monotonic(), s.to, s.need, len(s.frame)+s.passedOver); holder != s.to.Place() && !s.ended {
				s.err = s.out.refuse(turnError(holder))
			}
		}
	}
	s.beginChunk()
}

func (s *sendJob) awaitRoom(bytes int) error {
	if s.paced() && !s.outflow.pass(s.from.Lifetime(), bytes, s.moveRate) || s.takesTurns() && !s.routes.pass(s.from.Lifetime(), s.to, bytes) {
		return db.ErrClosing
	}
	return nil
}

// takesTurns reports whether the job is for another site.
func (s *sendJob) takesTurns() bool { return s.need.work > 0 }

// paced reports whether this job shares the store's rate for moves. A copy for another site does only at a store that
// clients are waiting for, and only if an operator has set that rate or the copy cannot find its own.
func (s *sendJob) paced() bool {
	return s.move || s.host.Busy() && (s.layout.Current().MoveRate != 0 || !s.takesTurns())
}

// beginChunk makes a paced chunk small, so that neither end works on it for long, and
// so that chunks keep coming, however low the rate and however many share it.
func (s *sendJob) beginChunk() {
	s.payload, s.sentAt, s.limit = s.payload[:0], s.Clock.Monotonic(), ChunkBytes
	if s.passedOver = 0; s.paced() {
		s.limit = int(min(pacedChunkBytes, 1+s.moveRate()/(2*MaxPartitionsSent)))
	}
	s.pace = db.NewPacer(s.Clock, s.restPerWork(s.move || s.host.Busy()))
}

func (s *Sender) moveRate() int64 { return s.layout.Current().MoveBytesPerSecond() }

// Slots has a token for each partition that is being sent. Tests fill it to make the sender refuse. Nothing else may use it.
func (s *Sender) Slots() chan struct{} { return s.sending }

package transfer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/dataset"
	"holdout/internal/store/db"
)

// A partition that is damaged in every copy is patched together from what each can still read.
//
// Its records come in path order, and each copy goes on from where another met damage. Its settled ids are
// in no common order, so a copy sends all that it can read, and the fingerprints of the rest.
//
// Invariant: the partition is finished only if some copy has read each stretch of its paths, and no fingerprint
// is among the losses of all. The copies may stand at different indexes, none before the one since which the
// receiver follows the log: what it needs of them is older than that, and so was in each, unless it has lapsed.

// patchMode is the part of a request that asks a damaged copy for what it has of the cursor's phase.
// After the chunks comes one more, whose cursor is finished, with the losses in place of records.
// That cursor's block is the next phase of which the copy has anything, or zero. For an heir, the copy's horizon precedes the losses.
type patchMode uint8

const (
	noPatch patchMode = iota
	patchForReal
	patchDryRun // the chunks have no records
)

func (s *sendJob) sendPatch() error {
	losses, refusal := s.readPastDamage()
	if refusal != nil {
		return s.out.refuse(refusal)
	}
	if s.flush(); s.err != nil {
		return s.err
	}
	last := chunkHead{partition: s.partition, at: s.view.At.Index, next: cursor{phase: finished, block: uint64(s.following)}}.append(nil)
	if s.forHeir {
		last = codec.AppendInt(last, s.view.At.Horizon())
	}
	return s.out.send(losses.Append(last))
}

// readPastDamage keeps to one view, since a damaged database does not change.
func (s *sendJob) readPastDamage() (losses dataset.Losses, err error) {
	if !s.from.IsDamaged() {
		return losses, errors.New("it has no damaged copy")
	}
	v, err := s.openView()
	if err != nil {
		return losses, err
	}
	defer v.Close()
	if s.viewEnd = math.MaxInt64; s.cursor.phase == recordPhase {
		if err = s.sendRecords(); errors.Is(err, db.ErrDamaged) {
			err = nil // the cursor tells how far it came
		}
		return losses, err
	}
	number, ok := s.cursor.phase.dataset()
	if !ok {
		return losses, errors.New("the partition is finished")
	}
	if next := s.phaseAfter(number); next != finished {
		s.following = next
	}
	s.addBuffered(number)
	walkRecent := func(visit func(block uint64, key, value []byte) bool) error {
		return s.from.Check(v.Archive(number).WalkRecent(s.partition, s.after, 0, v.Archive(number).End(), visit))
	}
	if s.forHeir && walkRecent(func(uint64, []byte, []byte) bool { return s.sendIfDue() }) == nil { // any damage is in older files
		return losses, walkRecent(func(_ uint64, key, value []byte) bool { return s.add(key, db.Record{Value: value}) })
	}
	losses, err = v.Archive(number).WalkPastDamage(s.partition, func(key, value []byte) bool { return s.add(key, db.Record{Value: value}) })
	if err == nil && s.countsOldIDs(losses) {
		return s.withReadableOldIDs(losses)
	}
	return losses, s.from.Check(err)
}

// patchJob is one attempt to put a partition together.
type patchJob struct {
	*Peers
	request // its cursor moves with each chunk
	copies  []cluster.Process
	heir    *db.DB // has the inherited records, if the request is for an heir
	// take gets the chunks, as one sound source would send them.
	take func(head chunkHead, chunk *codec.Reader) error

	lacking dataset.Losses
	taken   error // why take wants no more
}

func (w *patchJob) run(ctx context.Context) error {
	var refusals error
	for turn, idle := 0, 0; w.cursor.phase == recordPhase; turn++ {
		if idle == len(w.copies) {
			return errors.Join(fmt.Errorf("no copy that answers can read some records of partition %d", w.partition), refusals)
		}
		before := w.cursor
		if refusals = errors.Join(refusals, w.ask(ctx, w.copies[turn%len(w.copies)])); w.taken != nil {
			return w.taken
		}
		if idle++; w.cursor.phase != before.phase || !slices.Equal(w.cursor.path, before.path) {
			idle = 0
		}
	}
	for w.cursor = (cursor{phase: firstDatasetPhase}); w.cursor.phase != finished; {
		if err := w.patchDataset(ctx, refusals); err != nil {
			return err
		}
	}
	return nil
}

// patchDataset asks one copy after another, until none of the dataset's records is lacking and the cursor has moved on.
func (w *patchJob) patchDataset(ctx context.Context, refusals error) error {
	number, _ := w.cursor.phase.dataset()
	w.lacking = dataset.Losses{Unknown: true}
	for _, peer := range w.copies {
		if refusals = errors.Join(refusals, w.ask(ctx, peer)); w.taken != nil || w.lacking.None() {
			return w.taken
		}
	}
	return errors.Join(fmt.Errorf("some %s of partition %d may be lost in every copy that answers", db.DatasetName(number), w.partition), refusals)
}

// ask has one copy do what it can of the present phase.
func (w *patchJob) ask(ctx context.Context, peer cluster.Process) error {
	in, err := w.dial(ctx, peer)
	if err != nil {
		return err
	}
	defer in.conn.Close()
	defer context.AfterFunc(ctx, func() { in.conn.Close() })()
	phase := w.cursor.phase
	for err = in.send(w.encode()); err == nil && w.taken == nil; {
		var head chunkHead
		var chunk *codec.Reader
		switch head, chunk, err = in.receiveChunk(); {
		case err != nil:
		case head.partition != w.partition || head.at < w.since:
			err = fmt.Errorf("it sent partition %d at index %d", head.partition, head.at)
		case head.next.phase == finished && phase == recordPhase:
			return nil
		case head.next.phase == finished:
			return w.hearLosses(head, chunk)
		case phase == recordPhase:
			w.cursor, w.taken = head.next, w.take(head, chunk)
		default:
			if chunk, err = w.stillLacking(chunk); err == nil {
				head.next = w.cursor
				w.taken = w.take(head, chunk)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", peer, err)
	}
	return nil
}

func (w *patchJob) hearLosses(head chunkHead, chunk *codec.Reader) error {
	var horizon engine.Uptime
	if w.forHeir {
		horizon = engine.Uptime(chunk.Int())
	}
	losses, err := dataset.ReadLosses(chunk)
	if err == nil && w.countsOldIDs(losses) {
		losses, err = w.withoutInheritedIDs(losses, horizon)
	}
	if err != nil {
		return err
	}
	if next := phase(head.next.block); next != 0 {
		if !next.sendsDataset() || next <= w.cursor.phase {
			return fmt.Errorf("it says that phase %d follows phase %d", next, w.cursor.phase)
		}
		head.next = cursor{phase: next}
	}
	if w.lacking = w.lacking.Common(losses); w.lacking.None() {
		w.cursor, w.taken = head.next, w.take(head, chunk)
	}
	return nil
}

// stillLacking leaves out the ids that an earlier copy has sent, which would take room twice.
func (w *patchJob) stillLacking(chunk *codec.Reader) (*codec.Reader, error) {
	var kept []byte
	for chunk.Len() > 0 && chunk.Err() == nil {
		if key, r := readRecord(chunk); w.lacking.MayHave(cluster.KeyHash(w.Secret, key)) {
			kept = appendRecord(kept, key, r)
		}
	}
	return codec.NewReader(kept), chunk.Err()
}

// provePatch is a dry run. It comes before anything is set aside, and before each real one,
// whose ids would otherwise pile up for as long as it fails.
func (s *Peers) provePatch(ctx context.Context, q request, copies []cluster.Process, heir *db.DB) error {
	q.pull, q.patch = true, patchDryRun
	return (&patchJob{Peers: s, request: q, copies: copies, heir: heir, take: func(chunkHead, *codec.Reader) error { return nil }}).run(ctx)
}

// SurveyForPatches is survey for when damaged copies have to complete each other. It counts the store's own, if there is one.
func (s *Peers) SurveyForPatches(ctx context.Context, wanted cluster.PartitionSet, own *db.Salvage, atLeast logpos.Index) (db.AppliedState, error) {
	lowest, unoffered, copies := s.findDamagedCopies(ctx, wanted, own, atLeast)
	if len(copies) < 2 {
		return db.AppliedState{}, ErrNothingToPatch
	}
	for p := range unoffered.All() {
		if err := s.provePatch(ctx, request{since: lowest.Index, partition: p}, copies, nil); err != nil {
			return db.AppliedState{}, err
		}
	}
	return lowest, nil
}

// SurveyForHeir is survey for when what a store inherits from its outdated database has to complete a damaged copy.
func (s *Peers) SurveyForHeir(ctx context.Context, wanted cluster.PartitionSet, old *db.DB, in db.Inheritance, atLeast logpos.Index) (db.AppliedState, error) {
	lowest, unoffered, copies := s.findDamagedCopies(ctx, wanted, nil, atLeast)
	if len(copies) == 0 || unoffered.Without(in.Partitions).Len() > 0 || lowest.Index < old.Applied().Index || lowest.Term.Era() != in.From.Term.Era() {
		return db.AppliedState{}, ErrNothingToPatch
	}
	for p := range unoffered.All() {
		if err := s.provePatch(ctx, request{since: lowest.Index, partition: p, after: in.From.Times, forHeir: true}, copies, old); err != nil {
			return db.AppliedState{}, err
		}
	}
	return lowest, nil
}

// findDamagedCopies also returns the lowest state among the offers, and the wanted partitions that none of them has.
func (s *Peers) findDamagedCopies(ctx context.Context, wanted cluster.PartitionSet, own *db.Salvage, atLeast logpos.Index) (lowest db.AppliedState, unoffered cluster.PartitionSet, copies []cluster.Process) {
	answers := slices.Collect(s.AskAll(ctx, s.PossibleSources(wanted, true), atLeast))
	if own != nil {
		answers = append(answers, Answer{Peer: s.self, Offer: Offer{At: own.At, Partitions: own.Sound}})
	}
	lowest.Index = db.Latest
	for _, o := range answers {
		if o.Refusal != nil {
			continue
		}
		if wanted = wanted.Without(o.Partitions); o.At.Index < lowest.Index {
			lowest = o.At
		}
		if o.Reliability() == SourceDamaged {
			copies = append(copies, o.Peer)
		}
	}
	return lowest, wanted, copies
}

// ErrNothingToPatch says that a patch was not even tried.
var ErrNothingToPatch = errors.New("there are no two damaged copies")

// copiesToPatch lists the damaged copies from which to put together a partition that nobody offers, if that may be tried now.
func (m *scheduler) copiesToPatch(parts *db.PartitionState, p cluster.Partition) (copies []cluster.Process) {
	if !parts.Rebuilding || m.Clock.Monotonic() < m.patcher.restUntil {
		return nil
	}
	for _, s := range m.sources {
		switch {
		case s.Refusal != nil || s.At.Index < parts.Since[p]:
		case s.Partitions.Has(p):
			return nil
		case s.Reliability() == SourceDamaged:
			copies = append(copies, s.Peer)
		}
	}
	if len(copies) < 2 && !m.mayCompleteWith(parts.Inherited.Partitions.Has(p), m.states[p].oldIDs) {
		return nil
	}
	slices.Sort(copies)
	return copies
}

// mayCompleteWith reports whether the store's own old records of a partition may stand in for those that a damaged copy has lost.
func (s *Peers) mayCompleteWith(inherited bool, oldIDs idComparison) bool {
	return inherited && oldIDs != idsDiffer
}

package transfer

import (
	"context"
	"errors"

	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/store/db"
	"holdout/internal/store/digest"
	"holdout/internal/wire"
)

// A catch-up fetches no id from before the inherited position. A store that had silently lost one would let a
// retry pay twice, so both ends first sum those ids, at the same time.
//
//	->  request   with the receiver's horizon
//	<-  idSum...  with the later of the two horizons, until one is not stillSumming
//
// If the sums differ, the receiver fetches the partition's datasets whole. It keeps its own ids too,
// because the source may be the one that is wrong. The scrub that follows each rebuild finds that.

// idComparison is what a receiver knows of a partition's inherited ids. A restart forgets it.
type idComparison uint8

const (
	idsUncompared idComparison = iota
	idsEqual
	idsDiffer
)

// An idSum is a source's answer to a request for the sum of the old ids.
type idSum struct {
	state   sumState
	horizon engine.Uptime // the ids that have lapsed by then do not count
	sum     wire.Sum
}

type sumState uint8

const (
	stillSumming sumState = iota
	summed
)

func (s idSum) encode() []byte {
	b := codec.AppendInt(append(codec.AppendBool(nil, false), byte(s.state)), s.horizon)
	return codec.AppendUint(codec.AppendUint(b, s.sum.Count), s.sum.Hash)
}

func (s *stream) receiveIDSum() (idSum, error) {
	r, err := s.receiveAnswer()
	if err != nil {
		return idSum{}, err
	}
	answer := idSum{sumState(r.Byte()), engine.Uptime(r.Int()), wire.Sum{Count: r.Uint(), Hash: r.Uint()}}
	return answer, r.Finish()
}

// sumOldIDs sums the ids of a partition that a copy of what follows some times leaves out. The saved sums
// usually have them all. Step is given the bytes that it reads of the others.
func sumOldIDs(v *db.View, q db.IDQuestion, step func(bytes int) error) (wire.Sum, error) {
	saved, err := v.SavedIDSum(q)
	if err != nil || saved.Through >= q.Through {
		return saved.Sum, err
	}
	walk := func(visit func(key, value []byte) bool) (failure error) {
		visitOld := func(_ uint64, key, value []byte) bool {
			failure = step(len(key) + len(value))
			return failure == nil && (schema.ForgetAt(value) > q.Through || visit(key, value))
		}
		for _, r := range v.Buffered(db.SettledIDs, q.Partition) {
			if !visitOld(0, r.Key, r.Value) {
				return failure
			}
		}
		archived := v.Archive(db.SettledIDs)
		err := v.DB.Check(archived.Walk(q.Partition, saved.FirstBlock, archived.End(), visitOld))
		return errors.Join(err, failure)
	}
	rest, err := digest.IDs{Secret: v.DB.Secret, Horizon: saved.Through, Scratch: digest.ScratchOf(v.DB), GoOn: func() error { return step(0) }, Walk: walk}.Sum()
	return wire.Sum{Count: saved.Sum.Count + rest.Count, Hash: saved.Sum.Hash + rest.Hash}, err
}

// sendIDSum takes the place of the chunks for a request that compares ids.
func (s *sendJob) sendIDSum() (refusal error) {
	answer := idSum{horizon: max(s.horizon, s.view.At.Horizon())}
	send := func() {
		if s.err = s.out.send(answer.encode()); s.takesTurns() {
			s.turns.advance(s.Clock.Monotonic(), s.to, s.need, s.passedOver) // a sum is finished even if the turn has passed
		}
		s.beginChunk()
	}
	step := func(bytes int) error {
		if s.passedOver += bytes; s.isOverdue() {
			send()
		}
		return s.err
	}
	send()
	q := db.IDQuestion{Partition: s.partition, After: answer.horizon, Through: s.after.Uptime, StillWaiting: s.keepAlive(send)}
	if s.host.Busy() {
		q.RestPerWork = 1
	}
	sum, err := sumOldIDs(s.view, q, step)
	if err != nil {
		return err
	}
	answer.state, answer.sum = summed, sum
	send()
	s.ended = true
	return nil
}

// keepAlive returns a function to call during a wait. It sends something before the receiver takes the source for stalled.
func (s *sendJob) keepAlive(send func()) func() error {
	return func() error {
		if s.err == nil && s.Clock.Monotonic()-s.sentAt >= s.Tuning.CopyStall/4 {
			send()
		}
		return s.err
	}
}

// compareOldIDs finds out whether the inherited ids of the partition are the source's.
func (p *pull) compareOldIDs(ctx context.Context, q request) (idComparison, error) {
	v, err := p.into.View(db.Latest)
	if err != nil {
		return idsUncompared, err
	}
	defer v.Close()
	defer context.AfterFunc(p.into.Lifetime(), p.hangUp)() // closing the database waits for the view
	v.Narrow(db.Only(p.partition))
	q.comparesIDs, q.horizon, q.cursor = true, v.At.Horizon(), cursor{}
	if err := p.in.send(q.encode()); err != nil {
		return idsUncompared, err
	}
	theirs, err := p.in.receiveIDSum()
	if err != nil {
		return idsUncompared, err
	}
	p.answered.Store(true)
	scan := v.ThrottledScan(ctx, 0)
	question := db.IDQuestion{Partition: p.partition, After: theirs.horizon, Through: q.after.Uptime, StillWaiting: scan.Err}
	own, err := sumOldIDs(v, question, func(int) error { return scan.Step() })
	for err == nil && theirs.state == stillSumming {
		theirs, err = p.in.receiveIDSum()
	}
	switch {
	case err != nil:
		return idsUncompared, err
	case theirs.state == summed && theirs.sum == own:
		return idsEqual, nil
	}
	p.Log.Warn("fetching all ids of a partition, since the source does not confirm the old ones", "partition", p.partition, "source", p.peer)
	return idsDiffer, nil
}

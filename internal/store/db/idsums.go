package db

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/idceiling"
	"holdout/internal/store/ids"
	"holdout/internal/store/idsums"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

const (
	// followIDsEvery is so short that the kernel still has the new blocks in its cache.
	followIDsEvery = time.Second
	// idSumsRestPerWork holds while nobody waits. It leaves enough to keep up with a copy at 150 MB/s.
	idSumsRestPerWork = 3
	// stillWaitingEvery is how often one who waits for the sums may show that it is alive.
	stillWaitingEvery = 100 * time.Millisecond
)

// errTaskWaits ends a step in the background. Nothing is lost but the reading that was under way.
var errTaskWaits = errors.New("somebody is waiting for the sums")

// idSummer is the goroutine that keeps the sums of the ids. Others give it tasks.
type idSummer struct {
	db       *DB
	sums     *idsums.Sums
	rotateAt time.Duration
}

// sumIDs reads each block of ids soon after it was written, and the old ones again in rotation.
func (d *DB) sumIDs() {
	defer close(d.summed)
	s := &idSummer{db: d, sums: idsums.New(d.Secret, d.Tuning.IDSums), rotateAt: d.Clock.Monotonic() + d.Tuning.ChecksumScanRest}
	err := d.Check(s.load())
	if err == nil {
		s.publishCeiling()
	}
	ticker := time.NewTicker(followIDsEvery)
	defer ticker.Stop()
	always := make(chan time.Time)
	close(always)
	for next := ticker.C; err == nil && d.Quarantined() == nil; {
		select {
		case task := <-d.idSumTasks:
			task(s)
		case <-next:
			var more bool
			more, err = s.step()
			if next = ticker.C; more {
				next = always
			}
		case <-d.closing.Done():
			return
		}
	}
}

func (s *idSummer) load() error {
	prefix := keyspace.IDSumsPrefix
	it, err := s.db.pebble.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: keyspace.PostingSumsPrefix})
	if err != nil {
		return err
	}
	var malformed error
	for it.First(); it.Valid(); it.Next() {
		malformed = errors.Join(malformed, s.sums.Load(it.Key()[len(prefix):], it.Value()))
	}
	if malformed != nil {
		s.db.Log.Warn("reading all ids again", "why", malformed)
		s.sums.Reset()
	}
	return it.Close()
}

// step does the most urgent piece of work, and reports whether more is waiting.
func (s *idSummer) step() (more bool, err error) {
	r, done := s.begin(idSumsRestPerWork, func() error {
		if s.db.idSumTasksWaiting.Load() > 0 {
			return errTaskWaits
		}
		return nil
	})
	defer done()
	// Partitions share blocks. So mending during a rebuild would read those again for each partition that arrives.
	mends := !s.db.Partitions().Rebuilding
	if more, err = s.sums.Follow(r); mends && !more && err == nil {
		more, err = s.sums.Mend(r)
	}
	if mends && !more && err == nil && s.db.Clock.Monotonic() >= s.rotateAt {
		err = s.rotate(r)
	}
	if err == errTaskWaits {
		return false, nil
	}
	return more, s.db.Check(err)
}

// rotate takes one step, and then waits for as large a share of the rotation's period as it has read of the ids.
func (s *idSummer) rotate(r idsums.Reading) error {
	d := s.db
	share, wrong, err := s.sums.Rotate(r)
	if wrong > 0 {
		d.Log.Error("some ids are not what they were when they were last read: suspect this machine, or a bug", "sums", wrong)
	}
	if err == nil {
		s.rotateAt = d.Clock.Monotonic() + time.Duration(share*float64(d.Tuning.RereadEvery))
	}
	return err
}

// begin takes a snapshot of the archive, which done closes. A reading ends once goOn fails.
func (s *idSummer) begin(restPerWork int, goOn func() error) (r idsums.Reading, done func()) {
	d := s.db
	snapshot, pacer := d.archives.each[SettledIDs].Archive.(ids.SettledArchive).Archive.Snapshot(), NewPacer(d.Clock, restPerWork)
	pause := func() error {
		if pacer.pause(); d.closing.Err() != nil {
			return ErrClosing
		}
		return goOn()
	}
	return idsums.Reading{Archive: snapshot, Retention: d.Applied().IDRetention, Pause: pause}, func() {
		snapshot.Close()
		s.save()
	}
}

func (s *idSummer) save() {
	var changed []keyValue
	s.sums.Save(func(key, value []byte) {
		changed = append(changed, keyValue{slices.Concat(keyspace.IDSumsPrefix, key), value})
	})
	if len(changed) == 0 {
		return
	}
	s.publishCeiling()
	s.db.committing.Lock()
	defer s.db.committing.Unlock()
	for _, r := range changed {
		s.db.unsavedSums[string(r.key)] = r.value
	}
}

// An idCeiling is at or above every id in the archive's blocks before end.
type idCeiling struct {
	idceiling.Ceiling
	end uint64
}

func (s *idSummer) publishCeiling() {
	var c idCeiling
	c.Ceiling, c.end = s.sums.Ceiling()
	s.db.idCeiling.Store(&c)
}

// An IDQuestion asks for the sum of the distinct settled ids of a partition that lapse after one time, up to and with another.
type IDQuestion struct {
	Partition      cluster.Partition
	After, Through engine.Uptime
	RestPerWork    int          // of the readings that the answer needs
	StillWaiting   func() error // is called now and then, and may give up
}

// An IDAnswer has the sum of the earlier ones of those ids, which are usually nearly all. The asker must read the others.
type IDAnswer struct {
	Sum        wire.Sum
	Through    engine.Uptime // the others lapse after this
	FirstBlock uint64        // and are in the view's memory, or in its archive from this block on
}

// SavedIDSum answers from the saved sums. It waits until those have caught up with the view.
func (v *View) SavedIDSum(q IDQuestion) (IDAnswer, error) {
	// The archive of the view has every id up to the limit, and gains only repeats of those.
	limit := min(q.Through, v.At.Uptime)
	for _, r := range v.Buffered(SettledIDs, q.Partition) {
		limit = min(limit, schema.ForgetAt(r.Value)-1)
	}
	bounds, answer := v.idBounds(), IDAnswer{Through: q.After}
	var failure error
	err := v.DB.withIDSums(q.StillWaiting, func(ctx context.Context, s *idSummer) {
		r, done := s.begin(min(q.RestPerWork, idSumsRestPerWork), ctx.Err)
		defer done()
		for more := true; more && failure == nil; s.save() {
			more, failure = s.sums.Follow(r)
		}
		for found := false; !found && failure == nil && s.sums.Describes(bounds, q.Partition); s.save() {
			var a IDAnswer
			if a.Sum, a.Through, found, failure = s.sums.Between(r, q.Partition, q.After, limit, limit < q.Through); found {
				a.FirstBlock = s.sums.FirstBlockAfter(q.Partition, a.Through)
				answer = a
			}
		}
	})
	if failure != context.Canceled {
		err = errors.Join(err, v.DB.Check(failure))
	}
	return answer, err
}

func (v *View) idBounds() idsums.Bounds { return v.archived[SettledIDs].(idsums.Bounds) }

// FirstBlockAfter returns a block before which a dataset's archive has no record of a partition that may follow a position.
func (v *View) FirstBlockAfter(number int, p cluster.Partition, after engine.Times, stillWaiting func() error) (first uint64, err error) {
	if number != SettledIDs || after.Uptime == 0 {
		return 0, nil
	}
	bounds := v.idBounds()
	err = v.DB.withIDSums(stillWaiting, func(_ context.Context, s *idSummer) {
		if s.sums.Describes(bounds, p) {
			first = s.sums.FirstBlockAfter(p, after.Uptime)
		}
	})
	return first, err
}

// DiscardIDSums has all ids read again. It is for one who has read some, and found their saved sum wrong.
func (v *View) DiscardIDSums(stillWaiting func() error) error {
	return v.DB.withIDSums(stillWaiting, func(_ context.Context, s *idSummer) {
		s.sums.Reset()
		s.save()
	})
}

// withIDSums has a task done, unless the database has stopped keeping sums. The task's context ends if stillWaiting fails.
func (d *DB) withIDSums(stillWaiting func() error, task func(context.Context, *idSummer)) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	ticker := time.NewTicker(stillWaitingEvery)
	defer ticker.Stop()
	d.idSumTasksWaiting.Add(1)
	defer d.idSumTasksWaiting.Add(-1)
	done := make(chan struct{})
	for queue := d.idSumTasks; err == nil || queue == nil; {
		select {
		case queue <- func(s *idSummer) { defer close(done); task(ctx, s) }:
			queue = nil
		case <-done:
			return err
		case <-d.summed:
			return err
		case <-ticker.C:
			if err == nil {
				err = stillWaiting()
			}
			if err != nil {
				cancel()
			}
		}
	}
	return err
}

package sequencer

import (
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/overlay"
	"holdout/internal/keyhash"
	"holdout/internal/lognode/logtime"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// Listed is a Batch with the work done that does not need the sequencer's goroutine, which all writes pass
// through. The goroutine that has read a batch lists its keys, and looks them up in the log's memory.
type Listed struct {
	*wire.Batch
	Arrival logtime.Arrival // the caller notes it

	mayPark, needsProof bool // see job

	records  *engine.Table // wants its stream's key, and those that its commands name
	lacking  []uint32      // the numbers of those that have no record yet
	indirect engine.Batch  // the commands that may need keys which they do not name

	asOf    logpos.Index         // unless zero, LookUp has set records as of this position or later
	refused cluster.PartitionSet // at that time: see refuseDisputed
}

// List may run on any goroutine. The secret is the cluster's.
func List(b *wire.Batch, secret keyhash.Secret) *Listed {
	l := &Listed{Batch: b, records: engine.Batch(*b).Prepare(secret), indirect: engine.Batch(*b).Indirect()}
	l.lacking = numbersFrom(0, l.records)
	l.mayPark = !b.Heavy && (*engine.Batch)(b).MayPark()
	l.needsProof = !l.mayPark && (*engine.Batch)(b).MayBeginLifetime()
	return l
}

// numbersFrom lists the numbers of a table's keys, from one of them on.
func numbersFrom(first int, t *engine.Table) []uint32 {
	numbers := make([]uint32, len(t.Keys())-first)
	for i := range numbers {
		numbers[i] = uint32(first + i)
	}
	return numbers
}

// LeastSize is what the batch counts for, however short its keys and commands are on the wire.
func (l *Listed) LeastSize() int { return 16 * (len(l.records.Keys()) + len(l.Commands)) }

// LookUp takes the records that the log has in memory, and those that they name, such as the accounts of a hold.
// It may run on any goroutine, before the batch goes to the sequencer of the given term.
//
// The records are treated like a store's answer. They may be old by the batch's turn, and the overlay then corrects them.
func (l *Listed) LookUp(resident Resident, term logpos.Term, refused cluster.PartitionSet) {
	if l.Heavy { // it may wait for long, and the overlay would have to keep all that follows
		return
	}
	if l.asOf, l.refused = resident.Applied(), refused; l.asOf == 0 {
		return
	}
	l.lacking = resident.Supply(l.records, l.lacking, l.asOf, term)
	named := len(l.records.Keys())
	l.records.Follow(l.indirect.Commands)
	l.lacking = append(l.lacking, resident.Supply(l.records, numbersFrom(named, l.records), l.asOf, term)...)
	l.records.Plan()
}

// Link finds the batch's keys in the Directory of the sequencer that it will go to. It may run on any goroutine, and comes after LookUp.
func (l *Listed) Link(d *overlay.Directory) {
	if !l.Heavy { // its lease would often expire while it waits
		l.records.Link(d)
	}
}

// Directory is for Listed.Link.
func (s *Sequencer) Directory() *overlay.Directory { return s.overlay.values.Directory() }

package transfer

import (
	"context"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/storedir"
)

// A SuccessorSearch is for the proof that some data of this store is no longer needed.
type SuccessorSearch struct {
	Of    storedir.Contents
	Among []cluster.Process
	Known []storedir.Successor // already

	// ForRoom says that a copy cannot go on until the data is gone. A sound store that is out of service then counts too,
	// if it is further on. It deletes nothing without proof either, and it cannot count on this store in turn.
	ForRoom bool
}

// FindSuccessors asks the peers until their answers are proof for all of the contents, or all have answered.
func (s *Peers) FindSuccessors(ctx context.Context, search SuccessorSearch) []storedir.Successor {
	found := slices.Clone(search.Known)
	if search.Of.Unproved(found).Len() == 0 || search.Of.At.Index == 0 {
		return found
	}
	q := askForOffer(search.Of.At.Index)
	q.wantsLineage = true
	for a := range s.askAll(ctx, search.Among, q) {
		if a.Refusal != nil {
			continue
		}
		next := storedir.Successor{History: s.historyOf(a.At.Position, a.lineage), Partitions: a.Durable}
		if search.ForRoom && a.Reliability() == SourceTransient && a.At.Index > search.Of.At.Index {
			next.Partitions = a.Partitions
		}
		if found = append(found, next); search.Of.Unproved(found).Len() == 0 {
			break
		}
	}
	return found
}

// OwnSuccessor describes the database in service. The caller must see to it that this has flushed as far as the contents.
func (s *Peers) OwnSuccessor(d *db.DB) storedir.Successor {
	at, durable := d.Applied().Position, d.DurablePartitions()
	return storedir.Successor{History: s.historyOf(at, lineageOf(d)), Partitions: durable.Readable(d.FlushedIndex()).Intersect(d.Partitions().HeldIn(durable))}
}

// historyOf adds to a store's lineage what every store of the present era has passed through.
func (s *Peers) historyOf(at logpos.Position, lineage []logpos.Position) logpos.History {
	if era := s.layout.Current().Era; era.Number != 0 && at.Term.Era() == era.Number {
		lineage = append(slices.Clone(lineage), era.End)
		for _, term := range era.Lineage {
			lineage = append(lineage, logpos.Position{Term: term.Term, Index: term.Last, Mark: term.Mark})
		}
	}
	return logpos.HistoryThrough(at, lineage)
}

// offerOrphans adds to the offer of a store in service the partitions that only its previous database is known to have,
// if the asker's log reaches back that far. An offer has one position, which none of its partitions is before.
func (s *Sender) offerOrphans(o *Offer, q request) {
	if old, orphans := s.host.Orphans(); orphans.Len() > 0 && !q.wantsLineage && q.since <= old.Applied().Index {
		o.At, o.Partitions = old.Applied(), o.Partitions.Union(orphans)
	}
}

package store

import (
	"fmt"

	"holdout/internal/store/checkpoint"
	"holdout/internal/store/damage"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// EnterEra runs before the store answers anybody. Data that a forced recovery has
// given up is never served or copied from again. But it may be the only record of
// acknowledged writes, so it is moved aside, and only an operator deletes it.
func (s *Server) enterEra() error {
	d := s.databases.Current()
	if d == nil {
		return nil
	}
	era, at := s.layout.Current().Era, d.Applied().Position
	if at.Term.Era() <= era.Number && era.Had(at) {
		if at.Term.Era() < era.Number {
			if err := s.preserveForGoingBack(d); err != nil {
				return err
			}
			checkpoint.Of(d).CutTail()
			return d.EnterEra()
		}
		return nil
	}
	s.databases.SetCurrent(nil)
	if err := d.Close(false); err != nil {
		return err
	}
	if err := s.checkEra(at.Term); err != nil {
		return err
	}
	aside, err := s.Dir.KeepForOperator(s.Clock.Wall())
	if err != nil {
		return err
	}
	s.Log.Warn("a forced recovery does not go on from this store's data; starting empty", "era", era.Number, "position", at, "moved_to", aside)
	return s.openDatabase()
}

// preserveForGoingBack keeps a copy of a database that the era goes on from. After a crash its last flush can be from
// before the fork, while its redo log or its site's log goes on past it. Those writes can be had again only on top of
// this database. The store cannot see its log, so it keeps the copy unless that log says that it set nothing aside.
func (s *Server) preserveForGoingBack(d *db.DB) error {
	layout, past := s.layout.Current(), checkpoint.Of(d)
	era, parts := layout.Era, d.Partitions()
	hasGivenUp := past.GoesBeyond(era)
	logIsKept := layout.HostOf(s.self.Place()) == era.Founder.Host()
	hasJoined := parts.Layout >= uint64(era.FirstTerm()) // or was begun in the era: see Cluster.InEra
	if parts.Rebuilding || !hasGivenUp && (logIsKept || hasJoined) || s.Dir.HasCopyFromBefore(era.Number) {
		return nil
	}
	path := s.Dir.CopyFromBefore(era.Number, s.Clock.Wall())
	if err := past.Preserve(path); damage.Is(err) { // the repairer is to deal with it
		s.Log.Error("the data from before a forced recovery is damaged, so no copy of it is kept", "why", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("keeping the data from before a forced recovery: %w", db.ExplainStop(err))
	}
	s.Log.Warn("keeping a copy of the data from before a forced recovery, since this site may have had more", "era", era.Number, "position", d.Applied().Position, "copy", path)
	if !hasGivenUp {
		s.copyForLostLog.Store(&path)
	}
	return nil
}

// hearOfLostLog deletes a copy that was kept only for a log that turns out not to have been set aside.
func (s *Server) hearOfLostLog(m *wire.Apply) {
	if !m.NoLostLog {
		return
	}
	if path := s.copyForLostLog.Swap(nil); path != nil {
		s.Log.Info("the forced recovery gave up nothing of this site; deleting the copy from before it", "copy", *path, "error", s.Dir.RemoveStaging(*path))
	}
}

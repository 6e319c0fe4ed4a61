package store

import "holdout/internal/store/checkpoint"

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

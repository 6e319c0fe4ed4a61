package store

// enterEra runs before the store answers anybody. Data that a forced recovery has
// given up is never served or copied from again. But it may be the only record of
// acknowledged writes, so it is moved aside, and only an operator deletes it.
func (s *Server) enterEra() error {
	d := s.databases.Current()
	if d == nil {
		return nil
	}
	era, at := s.layout.Current().Era, d.applied().Position
	if at.Term.Era() <= era.Number && era.Had(at) {
		if at.Term.Era() < era.Number {
			Of(d).cutTail()
			return d.enterEra()
		}
		return nil
	}
	s.databases.setCurrent(nil)
	if err := d.close(false); err != nil {
		return err
	}
	if err := s.checkEra(at.Term); err != nil {
		return err
	}
	aside, err := s.Dir.keepForOperator(s.clock.Wall())
	if err != nil {
		return err
	}
	s.log.Warn("a forced recovery does not go on from this store's data; starting empty", "era", era.Number, "position", at, "moved_to", aside)
	return s.openDatabase()
}

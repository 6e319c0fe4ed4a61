package copies

import (
	"fmt"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// WhyHole names an own store that keeps the site's copy from being whole, and its fault. It is for when Own says so.
func (t *Table) WhyHole(now voting.Time, base logpos.Index) string {
	for _, s := range t.own() {
		if fault := s.fault(now, base); fault != "" {
			return fmt.Sprintf("%s %s", s.name, fault)
		}
	}
	return "no store has some of the partitions"
}

// whyUseless is empty if the partitions that a store serves count towards its site's copy.
func (s *store) whyUseless(now voting.Time, base logpos.Index) string {
	switch {
	case !s.alive(now):
		return "is silent"
	case !s.report.Serving:
		return "says that it is not serving"
	case !wire.Reaches(s.report.Applied.Index, base):
		return "lacks entries that the log no longer has"
	}
	return ""
}

func (s *store) fault(now voting.Time, base logpos.Index) string {
	switch why := s.whyUseless(now, base); {
	case why != "":
		return why
	case s.layout.Partitions.Without(s.report.Serves).Len() > 0:
		return "lacks some of its partitions"
	case s.layout.Partitions.Without(s.recoverable(base)).Len() > 0:
		return "has not flushed all that a restart would need"
	}
	return ""
}

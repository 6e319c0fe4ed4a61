package logpos

// A History is what is known of one log: the position at which it ends, and if possible its terms.
// Another host usually tells only its End.
type History struct {
	End   Position
	Terms Lineage
}

// A Relation says how a position stands to a History.
type Relation uint8

const (
	// Contained means that the history has that very entry.
	Contained Relation = iota
	// Ahead means that the position is further on than the history's end.
	Ahead
	// Diverged means that the history has another entry in that place, or is bound to get one.
	Diverged
	// Unknown means that too little of the history is known. That is neither agreement nor evidence of a fork.
	Unknown
)

func (r Relation) String() string {
	return [...]string{"contained", "ahead", "diverged", "unknown"}[r]
}

// Compare tells whether the history has the entry at p. With Terms, "further on" means a higher index.
// Without them it means more up to date, as in Raft's elections, and little can be proved beyond the last term.
func (h History) Compare(p Position) Relation {
	switch {
	case len(h.Terms) == 0:
		return compareWithEnd(h.End, p)
	case p.Index > h.End.Index:
		return Ahead
	}
	return compareWithTerms(h.Terms, p)
}

func compareWithEnd(end, p Position) Relation {
	// A forced recovery gives up entries of the era before, so a later era may well be no further on.
	overwritten := end.Term > p.Term && end.Index <= p.Index && end.Term.Era() == p.Term.Era()
	switch {
	case overwritten || end.Term == p.Term && end.Mark != p.Mark:
		return Diverged
	case end.Before(p):
		return Ahead
	case end.Term == p.Term:
		return Contained
	}
	return Unknown
}

// compareWithTerms gives the benefit of the doubt only to a position without a mark, of whose term no log need have kept a record.
func compareWithTerms(l Lineage, p Position) Relation {
	k, found := l.Find(p.Term)
	next := k
	if found {
		next++
	}
	switch {
	case k == len(l), l.Clashes(p), k > 0 && p.Index <= l[k-1].Last, next < len(l) && p.Index >= l[next].First:
		return Diverged
	case found && (next == len(l) || p.Index <= l[k].Last):
		return Contained
	case p.Mark == 0 && k > 0 && l[k-1].Mark != 0, p.Mark != 0 && l[k].Mark == 0: // once a term has a mark, all later ones do
		return Diverged
	case p.Mark == 0:
		return Contained
	}
	return Unknown // a marked position in a gap of the lineage
}

// RulesOut reports that no log can hold both p and a committed position.
func (p Position) RulesOut(committed Position) bool {
	return History{End: p}.Compare(committed) == Diverged
}

// Lacks reports that a log which ends at p cannot hold a committed position.
func (p Position) Lacks(committed Position) bool {
	r := History{End: p}.Compare(committed)
	return r == Ahead || r == Diverged
}

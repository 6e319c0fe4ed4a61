package logpos

// A forced recovery begins an era. Each era has a range of terms of its own, above those of every earlier era.

const (
	// EraTerms is enough for an election a second, for a year. It leaves numbers for 87 years.
	EraTerms = 1 << 25
	// FirstEra is the lowest of any recovery. The terms below it are all the zero Era's.
	FirstEra = 100
)

// Era is the number of the era that has this term.
func (t Term) Era() uint64 {
	if t < FirstEra*EraTerms {
		return 0
	}
	return uint64(t) / EraTerms
}

// InEra counts from the start of the term's era, which keeps it exact as a float.
func (t Term) InEra() uint64 { return uint64(t) - t.Era()*EraTerms }

// EraSize is how many terms this one's era has.
func (t Term) EraSize() uint64 {
	if t.Era() == 0 {
		return FirstEra * EraTerms
	}
	return EraTerms
}

// Shown is the term as people and scripts see it: the era's number and four more digits,
// which is below 2⁵³ and so exact in JSON. It rises as the terms do, since a recovery
// is numbered after the ShownEra of every term that a survivor knows of.
func (t Term) Shown() uint64 { return t.Era()*10_000 + t.InEra() }

// ShownEra is the era's number as Shown has it: that of Era, or a higher one if the terms have carried into it.
// Terms leap, and a clock that is behind numbers an era just after the last. So the next is numbered after this.
func (t Term) ShownEra() uint64 { return t.Shown() / 10_000 }

// Toward is how far one answer can move a host from t to a later term. Leaps end at the
// middle of the era, so a witness that lies cannot use up its terms, or leave it: a disk
// with a term of another era never starts again.
func (t Term) Toward(later Term) Term {
	return min(later, max(t+1, Term(t.Era()*EraTerms+t.EraSize()/2)))
}

package posting

import "strconv"

// Fields lists a posting's field/value pairs as clients see them. The zero value is ready, and
// one that is used again allocates nothing. The pairs are valid until its next use, and no longer than the posting.
type Fields struct {
	pairs []Field
	text  []byte // the values that had to be formatted
}

// Field is one pair.
type Field struct {
	Name  string
	Value []byte
}

// Of gives the pairs of a posting. Auditors keep hashes of them, so those of a posting that exists must never change: see package seal.
func (f *Fields) Of(p *Posting) []Field {
	f.pairs, f.text = f.pairs[:0], f.text[:0]
	f.formatted("kind", append(f.text, p.Kind.String()...))
	f.add("id", p.ID)
	f.add("user", p.User)
	f.add("memo", p.Memo)
	f.add("asset", p.Asset().Bytes())
	switch p.Link {
	case LinkHold:
		f.add("hold", p.Other)
	case LinkRefund:
		f.add("refund", p.Other)
	}
	if p.Kind.ChangesFrom() {
		f.add("from", p.From.Name)
	}
	f.add("to", p.To.Name)
	if p.Kind != Alter {
		f.number("amount", p.Amount)
	}
	if p.Kind == Open || p.Kind == Alter {
		f.formatted("floor", p.To.Terms.AppendFloor(f.text))
		f.formatted("state", append(f.text, p.To.Terms.State.String()...))
	}
	if p.Kind.ChangesFrom() {
		f.number("from_available", p.From.Available)
		f.number("from_held", p.From.Held)
	}
	if p.Kind.ChangesTo() {
		f.number("to_available", p.To.Available)
		f.number("to_held", p.To.Held)
	}
	if p.Kind == Open || p.Kind == Alter {
		for i, name := range SettingNames {
			if longer := p.To.Limits.AppendSetting(f.text, i); len(longer) > len(f.text) {
				f.formatted(name, longer)
			}
		}
	}
	if len(p.Ref) > 0 {
		f.add("ref", p.Ref)
	}
	if p.Parts != 0 {
		f.number("part", int64(p.Part))
		f.number("parts", int64(p.Parts))
	}
	if p.Link == LinkRefund && p.Origin != 0 {
		f.number("original", int64(p.Origin))
	}
	return f.pairs
}

func (f *Fields) add(name string, value []byte) { f.pairs = append(f.pairs, Field{name, value}) }

// formatted adds a pair whose value has just been appended to f.text, giving longer.
func (f *Fields) formatted(name string, longer []byte) {
	f.add(name, longer[len(f.text):len(longer):len(longer)])
	f.text = longer
}

func (f *Fields) number(name string, n int64) { f.formatted(name, strconv.AppendInt(f.text, n, 10)) }

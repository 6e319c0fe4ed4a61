// Package recovery numbers the eras that forced recoveries begin, and decides which part of the old history each keeps.
package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// An Era is the cluster's life since a forced recovery. The zero Era is its life
// since it was made. Raft's argument holds within an era, and not across two:
// the owner must see to it that hosts of different eras exchange no message.
//
// Each era has terms of its own, above those of every earlier one. So a position
// names one entry whatever has been lost, and tells which era wrote it.
type Era struct {
	// Number is the second at which it was ordered, in its hundreds, and the rest is the
	// founder's host. So of two that know nothing of each other, the later order prevails.
	Number  uint64          `toml:"number" json:"number"`
	Founder protocol.ID     `toml:"founder" json:"founder"` // the disk whose log the era goes on from
	End     logpos.Position `toml:"end,inline" json:"end"`  // of that log
	Kept    []Stretch       `toml:"kept,inline" json:"kept"`
	Changes uint64          `toml:"changes" json:"changes"` // of the voting set, with the forced one
	// Lineage is the last terms of that log, if they have marks: see Had.
	Lineage logpos.Lineage `toml:"lineage,inline,omitempty" json:"lineage,omitempty"`
}

// A Stretch is a part of the history before an era that the era goes on from:
// the positions of one term up to an index.
type Stretch struct {
	Term  logpos.Term  `toml:"term" json:"term"`
	Index logpos.Index `toml:"index" json:"index"`
	Mark  logpos.Mark  `toml:"mark,omitempty" json:"mark,omitzero"`
	// Committed says that it was committed in its era, which has only one history
	// up to there. So it stands for that era's earlier terms too.
	Committed bool `toml:"committed,omitempty" json:"committed,omitempty"`
}

func (s Stretch) has(p logpos.Position) bool {
	return logpos.History{End: logpos.Position{Term: s.Term, Index: s.Index, Mark: s.Mark}}.Compare(p) == logpos.Contained
}

var eraEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// FirstTerm is the term that the era's hosts start in. Nobody leads it.
func (e Era) FirstTerm() logpos.Term { return logpos.Term(e.Number * logpos.EraTerms) }

// NumberAfter numbers an era that h is ordered to found. Whatever the clock says,
// it comes after the latest that is known of.
func NumberAfter(latest uint64, ordered time.Time, h quorum.Host) uint64 {
	return max(latest/100+1, uint64(max(0, ordered.Sub(eraEpoch)/time.Second)))*100 + uint64(h)
}

// LeavesNumbers reports whether many more recoveries can be numbered after an era,
// or nearly as many as after a known one, which holds for any recovery that was numbered just after that.
func LeavesNumbers(era, known uint64) bool {
	const reserve, step = 100 * 24 * 60 * 60, 10_000 // ShownEra carries by less than a step
	return era < logpos.Limit/logpos.EraTerms-reserve || era <= known+step
}

// Validate reports an era that no recovery could have made.
func (e Era) Validate() error {
	switch h := e.Founder.Host(); {
	case e.Number == 0:
	case e.Number < logpos.FirstEra || e.Number >= logpos.Limit/logpos.EraTerms || h < 1 || h > quorum.MaxHost || e.Founder >= quorum.PanelBit || e.Number%100 != uint64(h):
		return fmt.Errorf("era %d cannot have been founded by disk %d", e.Number, e.Founder)
	case e.End.Index == 0 || !e.End.Within(e.FirstTerm()-1) || !e.Keeps(e.End) || !e.Lineage.WellFormed():
		return fmt.Errorf("era %d cannot go on from %v", e.Number, e.End)
	}
	return nil
}

// Keeps reports whether a store that has applied up to p, or a log that ends at p,
// has had nothing released that this era lacks.
func (e Era) Keeps(p logpos.Position) bool {
	return p.Index == 0 || p.Term.Era() == e.Number || slices.ContainsFunc(e.Kept, func(s Stretch) bool {
		return s.has(p) || s.Committed && p.Index <= s.Index && p.Term < s.Term && p.Term.Era() == s.Term.Era()
	})
}

// Had is Keeps for a position that was committed. Keeps takes the era before to have had one history, and a
// founder on an old disk may never have heard of the other. What its lineage does not prove is not kept.
func (e Era) Had(committed logpos.Position) bool {
	proved := logpos.History{End: e.End, Terms: e.Lineage}.Compare(committed) == logpos.Contained
	return e.Keeps(committed) && (len(e.Lineage) == 0 || committed.Index == 0 || committed.Term.Era() == e.Number || proved)
}

// continues reports whether the era's history is known to have the very entry at p.
func (e Era) continues(p logpos.Position) bool {
	return slices.ContainsFunc(e.Kept, func(s Stretch) bool { return s.has(p) })
}

// Successor is the era that a site of e would found on its log, with the lowest number
// that it could have. It takes the whole log, since any entry there may have been acknowledged.
func (e Era) Successor(log protocol.Log, state protocol.State) (Era, error) {
	next := Era{Number: NumberAfter(e.Number, eraEpoch, state.Self.Host()), Founder: state.Self, End: state.Lineage.Marked(log.Last()), Changes: state.Members.Changes + 1}
	if next.End.Index == 0 {
		return Era{}, errors.New("its log is empty")
	}
	if state.Lineage.HasMarks() {
		next.Lineage = state.Lineage.UpTo(next.End.Index).Recent(log.Base().Index)
	}
	for _, s := range e.Kept {
		s.Index = min(s.Index, state.Commit)
		next.Kept = append(next.Kept, s)
	}
	for i := state.Commit; i <= next.End.Index; i++ {
		term, err := log.Term(i)
		if err != nil {
			return Era{}, err
		}
		if newest := len(next.Kept) - 1; i > state.Commit+1 && next.Kept[newest].Term == term {
			next.Kept[newest].Index = i
		} else {
			// What a recovery has declared committed was not so in its own era.
			next.Kept = append(next.Kept, Stretch{term, i, state.Lineage.Marked(logpos.Position{Term: term}).Mark, i == state.Commit && term.Era() == e.Number})
		}
	}
	return next, nil
}

// BesideAnother is a successor of a log whose era has had two histories. Each stretch of that era stands only for its own term.
func (e Era) BesideAnother() Era {
	e.Kept = slices.Clone(e.Kept)
	for i, s := range e.Kept {
		e.Kept[i].Committed = s.Committed && s.Term.Era() != e.End.Term.Era()
	}
	return e
}

// SuccessorAt is the era that a disk of e would found on its site's stores, whose state is that
// at a released position. It vouches for no other history than the one that leads there.
func (e Era) SuccessorAt(founder protocol.ID, end logpos.Position) Era {
	kept := []Stretch{{end.Term, end.Index, end.Mark, end.Term.Era() == e.Number}}
	next := Era{Number: NumberAfter(e.Number, eraEpoch, founder.Host()), Founder: founder, End: end, Kept: kept}
	if end.Mark != 0 { // stores prove no earlier term, so whoever is in one sets its data aside
		next.Lineage = logpos.LineageAt(end)
	}
	return next
}

// Apart is the era with a term at its End that nobody has led. It is for a state that was put together
// from two positions: no log or store that is really at End may then pass for a copy of it.
func (e Era) Apart() Era {
	e.End.Term, e.End.Mark, e.Lineage = e.FirstTerm()-1, 0, nil
	e.Kept = []Stretch{{Term: e.End.Term, Index: e.End.Index}}
	return e
}

// FoundOnStores is Found for an era from SuccessorAt. The log must be empty, and begins at the stores' position.
func (e Era) FoundOnStores() protocol.Write {
	return protocol.Write{Reset: e.End, State: e.foundersState(e.Lineage)}
}

func (e Era) foundersState(known logpos.Lineage) protocol.State {
	return protocol.State{Self: e.Founder, Term: e.FirstTerm(), Commit: e.End.Index, Applied: e.End.Index, Members: e.members(), Lineage: known}
}

// members is the era's first membership: the founder alone, with its built-in
// witness. It enrols and seats all the others in the usual way.
func (e Era) members() protocol.Membership {
	founder := quorum.Hosts(e.Founder.Host())
	return protocol.Membership{
		Index: e.End.Index, Sites: founder, IDs: []protocol.ID{e.Founder}, Changes: e.Changes,
		Voters: quorum.Half{Sites: founder, Panel: founder, PanelID: quorum.PanelBit | uint64(e.End.Index)},
		Reason: "an operator forced a recovery",
	}
}

// Found is the write that makes the founder the era's only voter. It must follow
// from an operator's act, and never from hearing of the era: a copy of the
// founder's disk from just before would found the same era a second time.
func (e Era) Found(log protocol.Log, state protocol.State) (protocol.Write, error) {
	if state.Self != e.Founder || state.Lineage.Marked(log.Last()) != e.End || state.Term >= e.FirstTerm() {
		return protocol.Write{}, fmt.Errorf("the log has changed since it was looked at: it ended at %v, and now at %v", e.End, log.Last())
	}
	return protocol.Write{State: e.foundersState(state.Lineage)}, nil
}

// Join is the write that brings any other log of an earlier era into this one,
// without a vote. If there is none, the log must make way for a Blank one.
func (e Era) Join(log protocol.Log, state protocol.State) (w protocol.Write, ok bool) {
	// The founder of an era that never got going has declared its whole log committed, and may have
	// told those who joined it. A tail that this era lacks could then never be overwritten.
	last := state.Lineage.Marked(log.Last())
	declared := state.Term.Era() != last.Term.Era() && (state.Members.Voters.Sites.Has(state.Self.Host()) || !e.continues(last))
	if state.Self == e.Founder || declared || !e.Keeps(last) {
		return protocol.Write{}, false
	}
	if term, err := log.Term(state.Commit); err == nil && !e.Had(state.Lineage.Marked(logpos.Position{Term: term, Index: state.Commit})) {
		return protocol.Write{}, false
	}
	state.Term, state.Vote, state.Members, state.Skipped = e.FirstTerm(), 0, e.members(), protocol.Skipped{}
	return protocol.Write{State: state}, true
}

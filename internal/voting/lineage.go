package voting

import (
	"math/rand/v2"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// This file keeps a site's Lineage in step with its log, and sends the marks of terms along with entries. Package logpos says why.

// lineageOf is what the entries of a log show, for one that has kept no Lineage.
func lineageOf(log protocol.Log) (l logpos.Lineage) {
	for first, end := max(log.Base().Index, 1), log.Last().Index+1; first < end; {
		term, _ := log.Term(first)
		count := logpos.Index(sort.Search(int(end-first), func(k int) bool {
			next, _ := log.Term(first + logpos.Index(k))
			return next > term
		}))
		l, first = append(l, logpos.Span{Term: term, First: first, Last: first + count - 1}), first+count
	}
	return l
}

// position names an entry of this log, or one that this leader is adding to it.
func (n *Node) position(term logpos.Term, i logpos.Index) logpos.Position {
	if _, found := n.lineage.Find(term); !found && term == n.stood.Term {
		return logpos.Position{Term: term, Index: i, Mark: n.stood.Mark}
	}
	return n.lineage.Marked(logpos.Position{Term: term, Index: i})
}

// drawFor readies the mark of a term that this site is about to stand in.
func (n *Node) drawFor(term logpos.Term) {
	n.stood = logpos.Position{Term: term, Mark: max(1, logpos.Mark(rand.NewPCG(n.cfg.MarkSeed, n.cfg.Seed^uint64(term)).Uint64()))}
}

// openings is Append.Openings.
func (n *Node) openings(prev logpos.Position, entries []*pb.Entry) (all []logpos.Position) {
	for _, e := range entries {
		if at := protocol.PositionOf(e); at.Term != prev.Term {
			if prev = n.position(at.Term, at.Index); prev.Mark != 0 {
				all = append(all, prev)
			}
		}
	}
	return all
}

// splices reports that an Append's sender has another leader's entries of a term than this log has. Raft would take them for the same.
func (n *Node) splices(m *protocol.Append) bool {
	l, term := n.lineage, m.Prev.Term
	for _, e := range m.Entries {
		if at := protocol.PositionOf(e); at.Term != term {
			if term = at.Term; l.Clashes(m.Named(at)) {
				return true
			}
		}
	}
	return l.Clashes(m.Prev)
}

// extendLineage takes note of entries that replace the log from the first one's index on.
func (n *Node) extendLineage(entries []*pb.Entry) {
	first, last := protocol.PositionOf(entries[0]), protocol.PositionOf(entries[len(entries)-1])
	if first.Index == n.last.Index+1 && last.Term == n.last.Term {
		return
	}
	l := n.lineage.UpTo(first.Index - 1)
	for _, e := range entries {
		at := protocol.PositionOf(e)
		if k := len(l) - 1; k >= 0 && l[k].Term == at.Term {
			l[k].Last = at.Index
		} else if m, told := n.offered.(*protocol.Append); told {
			l = append(l, logpos.LineageAt(m.Named(at))...)
		} else {
			l = append(l, logpos.LineageAt(n.position(at.Term, at.Index))...)
		}
	}
	n.lineage = l
}

// LastOf is the last entry that this log has synced of a term, or zero. Of a forgotten term without a mark, it is the last that it can be.
func (n *Node) LastOf(term logpos.Term) logpos.Position {
	l, end := n.lineage, n.last.Index
	k, found := l.Find(term)
	at := n.lineage.Marked(logpos.Position{Term: term})
	if found {
		k++
	}
	if k < len(l) {
		end = l[k].First - 1
	}
	if found && k < len(l) && at.Mark != 0 {
		end = l[k-1].Last
	}
	for _, p := range n.pending {
		end = min(end, max(p.alters, n.applied.Index+1)-1)
	}
	if at.Index = end; term == 0 || end == 0 || (logpos.History{End: n.last, Terms: l}).Compare(at) != logpos.Contained {
		return logpos.Position{}
	}
	return at
}

package backuprepo

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
)

// Since format.Fifth, blocks of postings lie in layers of their own, each with one unbroken run of them. So a prune can keep them
// without the ids and the index, and a manifest tells without a key which postings it has. Before, any layer of history may have some.

// A PostingRun is some consecutive postings.
type PostingRun struct {
	Previous  posting.Cursor `json:"previous"` // of the posting before them, or zero
	FirstTime uint64         `json:"first_time"`
	Last      posting.Cursor `json:"last"`
}

func (run PostingRun) isEmpty() bool { return run.Last.Number == 0 }

// runOf gives those postings of a sound block that lie in its stripe.
func runOf(b stored.Block) PostingRun {
	var d posting.Decoder
	h := d.Reset(b.Data)
	run := PostingRun{posting.Cursor{Time: h.PreviousTime, Number: h.First - 1}, h.FirstTime, h.Last()}
	if b.First > h.First && d.SkipTo(b.First-1) {
		run.Previous = d.Posting.Cursor
		d.Next()
		run.FirstTime = d.Posting.Cursor.Time
	}
	if b.End <= run.Last.Number && d.Posting.Cursor.Number < b.End-1 {
		d.SkipTo(b.End - 1)
	}
	if b.End <= run.Last.Number {
		run.Last = d.Posting.Cursor
	}
	return run
}

// extend adds a run that begins where this one ends, or to one that is empty. It reports false for any other.
func (run *PostingRun) extend(next PostingRun) bool {
	if run.isEmpty() {
		*run = next
	} else if run.Last == next.Previous {
		run.Last = next.Last
	}
	return run.Last == next.Last
}

// postingWriter fills the new layers of postings of one partition. A store visits the blocks in order, except that those in its memory come first.
type postingWriter struct {
	upload *upload
	layers []*layerWriter
}

func (w *postingWriter) add(key, value []byte, o origin) error {
	block, _ := stored.ParseBlock(key, value)
	run, n := runOf(block), len(w.layers)
	if n == 0 || !w.layers[n-1].Postings.extend(run) {
		w.flush()
		w.layers = append(w.layers, w.upload.newLayer())
		w.layers[n].Postings = run
	}
	l := w.layers[len(w.layers)-1]
	l.Lapses = max(l.Lapses, o.lapses)
	return l.add(key, value)
}

func (w *postingWriter) flush() {
	if n := len(w.layers); n > 0 {
		w.layers[n-1].flush()
	}
}

// appendTo adds the layers to a list. Their uploads must have ended.
func (w *postingWriter) appendTo(layers []Layer) []Layer {
	for _, l := range w.layers {
		layers = l.appendTo(layers)
	}
	return layers
}

func hasNoRun(l Layer) bool { return l.Postings.isEmpty() }

// spareLayers counts the layers of postings that writing them again would save. Each stripe needs one in any case.
func spareLayers(layers []Layer) int {
	stripes := map[uint64]bool{}
	for _, l := range layers {
		stripes[stored.StripeStart(l.Postings.Last.Number)] = true
	}
	return len(layers) - len(stripes)
}

// A postingList has the layers in which a snapshot keeps its postings and its trail.
type postingList struct {
	At     backupfile.Moment `json:"at"`
	Layers []placedLayer     `json:"layers"`
	Terms  logpos.Lineage    `json:"terms,omitempty"` // see Manifest. A list that outlives its snapshot has only the recent ones

	outlives bool // its snapshot has been pruned
}

type placedLayer struct {
	Partition cluster.Partition `json:"partition"`
	Layer
}

func (l placedLayer) part() Part { return Part{History: []Layer{l.Layer}} }

func (l *postingList) position() Position {
	return newPosition(l.At.Term.Era(), l.At.Index, l.At.Times)
}

// history leaves out a lineage of one term, which may only stand for the position: see logpos.LineageAt.
func (l *postingList) history() logpos.History {
	if len(l.Terms) < 2 {
		return logpos.History{End: positionOf(l.At)}
	}
	return logpos.History{End: positionOf(l.At), Terms: l.Terms}
}

func (m *Manifest) postingList() *postingList {
	list := &postingList{At: m.At, Terms: m.Terms}
	for p, part := range m.Parts {
		for _, l := range part.History {
			list.Layers = append(list.Layers, placedLayer{cluster.Partition(p), l})
		}
	}
	if !m.mayHidePostings() {
		list.Layers = slices.DeleteFunc(list.Layers, func(l placedLayer) bool { return !l.Trail && hasNoRun(l.Layer) })
	}
	return list
}

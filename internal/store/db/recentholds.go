package db

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/RaduBerinde/btreemap"

	"holdout/internal/logpos"
)

// holdEntry is an entry of the index of open holds.
type holdEntry struct {
	payer  uint64 // the hash of its key
	id     string // with its namespace
	number uint64 // so that the end of a hold leaves the entry of a later one with the same id; Pebble does not keep it
}

func compareHoldEntries(a, b holdEntry) int {
	if a.payer != b.payer {
		return cmp.Compare(a.payer, b.payer)
	}
	return cmp.Or(strings.Compare(a.id, b.id), cmp.Compare(a.number, b.number))
}

// recentHolds has the entries that Pebble has yet to get, each with the index at which the log first brought it. It is safe for concurrent use.
//
// Most payers have one, which then lies in the map itself. One tree for all payers missed the processor's cache several times as often.
type recentHolds struct {
	mu      sync.Mutex // is taken last
	byPayer map[uint64]payersHolds
}

// payersHolds is either one entry or a tree.
type payersHolds struct {
	only holdEntry
	at   logpos.Index
	many *holdTree
}

type holdTree = btreemap.BTreeMap[holdEntry, logpos.Index]

var freeHoldNodes = btreemap.NewFreeList[holdEntry, logpos.Index](btreemap.DefaultFreeListSize)

// tree gives the entries in a tree, which is new unless they were in one.
func (p payersHolds) tree() *holdTree {
	const degree = 16
	if p.many != nil {
		return p.many
	}
	tree := btreemap.NewWithFreeList(degree, compareHoldEntries, freeHoldNodes)
	if p.only.id != "" {
		tree.ReplaceOrInsert(p.only, p.at)
	}
	return tree
}

// add leaves the index of an entry that it has already, since the hold's first record may be written back before its later ones.
func (r *recentHolds) add(entry holdEntry, at logpos.Index) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byPayer == nil {
		r.byPayer = map[uint64]payersHolds{}
	}
	switch holds, found := r.byPayer[entry.payer]; {
	case !found:
		r.byPayer[entry.payer] = payersHolds{only: entry, at: at}
	case holds.only != entry:
		tree := holds.tree()
		if !tree.Has(entry) {
			tree.ReplaceOrInsert(entry, at)
		}
		r.byPayer[entry.payer] = payersHolds{many: tree}
	}
}

func (r *recentHolds) remove(entry holdEntry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	holds := r.byPayer[entry.payer]
	if holds.many != nil {
		holds.many.Delete(entry)
	}
	if holds.only == entry || holds.many != nil && holds.many.Len() == 0 {
		delete(r.byPayer, entry.payer)
	}
}

// of gives a snapshot of one payer's entries. It takes constant time, since a copy shares all nodes until they change.
func (r *recentHolds) of(payer uint64) *holdTree {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byPayer[payer].tree().Clone()
}

// through lists, in order, the entries that the log had brought by an index. None of those may be removed meanwhile.
func (r *recentHolds) through(index logpos.Index) (entries []holdEntry) {
	r.mu.Lock()
	for _, holds := range r.byPayer {
		if holds.many != nil {
			holds.many = holds.many.Clone()
		}
		r.mu.Unlock() // so that the log need not wait for the whole list. A payer that it adds meanwhile may be passed over
		if holds.many == nil && holds.at <= index {
			entries = append(entries, holds.only)
		} else if holds.many != nil {
			for entry, at := range holds.many.Ascend(btreemap.Min[holdEntry](), btreemap.Max[holdEntry]()) {
				if at <= index {
					entries = append(entries, entry)
				}
			}
		}
		r.mu.Lock()
	}
	r.mu.Unlock()
	slices.SortFunc(entries, compareHoldEntries)
	return entries
}

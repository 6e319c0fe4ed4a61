package statements

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"holdout/internal/posting/stored"
	"holdout/internal/store/pagefile"
)

// runWriter takes entries in order, each only once.
type runWriter struct {
	out     *pagefile.Writer // nil for a run in memory
	run     *runData
	codec   *pageCodec
	waiting []stored.Entry // too few to be sure of filling a page
	fences  []fence
}

// newRunWriter begins a run in a new file, or in memory. No entry's number or hours may be above top's.
func newRunWriter(out *pagefile.Writer, top stored.Entry) *runWriter {
	r := &runData{low: top, top: top}
	if out != nil {
		r.Member = out.Member
	}
	return &runWriter{out: out, run: r, codec: pageCodecs.Get().(*pageCodec)}
}

func (w *runWriter) add(entries []stored.Entry) {
	w.waiting = append(w.waiting, entries...)
	if len(w.waiting) >= 4*maxPageEntries { // so that few are moved twice
		w.waiting = append(w.waiting[:0], w.writePages(w.waiting, maxPageEntries)...)
	}
}

// writePages goes on while there are at least so many entries, and returns the rest.
func (w *runWriter) writePages(entries []stored.Entry, least int) []stored.Entry {
	r := w.run
	for len(entries) >= least {
		page, taken := w.codec.encode(entries, r.top)
		if r.Pages > 0 {
			w.fences = append(w.fences, fence{entries[0].Account, entries[0].Number})
		}
		if w.out != nil {
			w.out.Append(page)
			w.out.EndPage()
		} else {
			r.memory = append(r.memory, slices.Clone(page[:len(page)+slackBytes]))
		}
		number, hours := r.low.Number, r.low.Hours
		for _, e := range entries[:taken] {
			number, hours = min(number, e.Number), min(hours, e.Hours)
		}
		r.low.Number, r.low.Hours = number, hours
		r.Pages, r.count, entries = r.Pages+1, r.count+uint64(taken), entries[taken:]
	}
	return entries
}

// finish gives the run, or nil if it is empty. The file has yet to be flushed.
func (w *runWriter) finish() *run {
	w.writePages(w.waiting, 1)
	pageCodecs.Put(w.codec)
	r, fences := w.run, slices.Clone(w.fences)
	if r.count == 0 {
		return nil
	}
	r.fences = func() ([]fence, error) { return fences, nil }
	if w.out != nil {
		var encoded [fenceBytes]byte
		for _, f := range fences {
			w.out.Append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded[:0], f.account), f.number))
		}
		r.Derived = pagefile.PagesFor(int64(len(fences)) * fenceBytes)
	}
	return &run{runData: r}
}

// runInMemory takes entries in order, each only once, and at least one.
func runInMemory(entries []stored.Entry) *run {
	top, accounts := entries[0], newAccountFilter(len(entries))
	for _, e := range entries {
		top.Number, top.Hours = max(top.Number, e.Number), max(top.Hours, e.Hours)
		accounts.add(e.Account)
	}
	w := newRunWriter(nil, top)
	w.waiting, w.run.accounts = entries, accounts
	return w.finish()
}

// accountFilter has a bit for each value of an account's low bits, and at most a quarter of them are set. The nil filter may have any account.
type accountFilter []uint64

func newAccountFilter(entries int) accountFilter {
	return make(accountFilter, 1<<bits.Len(uint(entries/16)))
}

func (f accountFilter) word(account uint64) *uint64 { return &f[account/64&uint64(len(f)-1)] }

func (f accountFilter) add(account uint64) { *f.word(account) |= 1 << (account % 64) }

func (f accountFilter) mayHave(account uint64) bool {
	return f == nil || *f.word(account)>>(account%64)&1 != 0
}

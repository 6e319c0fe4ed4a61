package backuprepo

import (
	"encoding/json"

	"holdout/internal/format"
)

// rewriteInFormat7 leaves some snapshots as release 1.2.0 wrote them: with no checksums and no receipts, in a repository that does not say that it has all.
func (w *world) rewriteInFormat7(snapshots ...*Manifest) {
	ctx, r := w.t.Context(), w.writer(w.bucket)
	for _, m := range snapshots {
		m.At.Format, w.Entries[m.Index].Format = format.Third, format.Third
		m.Terms = nil
		for p := range m.Parts {
			m.Parts[p] = withoutChecksums(m.Parts[p])
		}
		text, err := r.encodeDocument(m.name(), m)
		must(w.t, err)
		var d document
		must(w.t, json.Unmarshal(text, &d))
		d.SealedChecksum = Checksum{}
		text, err = json.Marshal(d)
		must(w.t, err)
		must(w.t, w.bucket.Put(ctx, m.name(), text))
		must(w.t, w.bucket.Delete(ctx, m.receiptName()))
	}
	w.unmark()
}

// unmark leaves the repository as release 1.3.0 made it.
func (w *world) unmark() { must(w.t, w.bucket.Delete(w.t.Context(), receiptsComplete)) }

func (w *world) snapshotInFormat7(options DraftOptions) *Manifest {
	m := w.snapshot(options)
	w.rewriteInFormat7(m)
	return m
}

func withoutChecksums(p Part) Part {
	p.OutdatedChecksum = Checksum{}
	for _, layers := range [][]Layer{p.History, p.State} {
		for i := range layers {
			layers[i].Checksum = Checksum{}
		}
	}
	return p
}

package admission

import "time"

// AnsweredWithoutProof is Answered for writes whose bytes did not cross the links between sites, as those of a load that
// is run again. However prompt, they do not raise the window: the next ones may have to cross, and would all set out at once.
// A window that they fill is no longer opening, so a flood of them is shed as any other is.
func (w *Window) AnsweredWithoutProof(bytes int, sentAt, now time.Duration) {
	size := w.size
	if w.Full() {
		w.lateAt, w.trusted = now, false
	}
	w.Answered(bytes, sentAt, now)
	w.size = min(w.size, size)
}

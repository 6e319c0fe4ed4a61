package overlay

import "unsafe"

// HintLine asks for the line of the index that Find will read for a hash.
func (o *Overlay) HintLine(hash uint32) {
	if len(o.lines) > 0 {
		Hint(unsafe.Pointer(o.lineOf(hash)))
	}
}

// HintVersion reads that line, and asks for the version that it leads to.
func (o *Overlay) HintVersion(hash uint32) {
	if len(o.lines) == 0 {
		return
	}
	l := o.lineOf(hash)
	for matches := l.match(hash); matches != 0; matches &= matches - 1 {
		if s := l.first(matches); s >= o.floor && uint32(s) == hash {
			v := o.At(o.base + Position(s>>32))
			Hint(unsafe.Pointer(&v.keyed))
			Hint(unsafe.Pointer(&v.Kind))
		}
	}
}

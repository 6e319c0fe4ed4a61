package engine

import (
	"unsafe"

	"holdout/internal/engine/overlay"
)

// hintsAhead is how many commands pass between asking for a line and reading it.
const hintsAhead = 4

func hint[T any](list []T, i int) {
	if i < len(list) {
		overlay.Hint(unsafe.Pointer(&list[i]))
	}
}

// hintAhead asks for the memory of the next few commands, which then arrives while the command at an index runs.
func (x *Executor) hintAhead(cmds []Command, index int) {
	t := x.table
	if t == nil {
		return
	}
	hint(cmds, index+3*hintsAhead)
	hint(t.commands, index+3*hintsAhead)
	if i := index + 2*hintsAhead; i >= 0 && i < min(len(cmds), len(t.commands)) {
		p, body := &t.commands[i], cmds[i].Body
		hint(body, 0)
		hint(body, len(body)-1)
		for _, number := range t.needed[p.firstKey:p.endKey] {
			hint(t.values[number], 0)
			x.changes.overlay.HintLine(uint32(t.hashes[number]))
		}
		if p.firstKey < p.endKey {
			later := int(t.needed[p.firstKey]) + 6*hintsAhead
			hint(t.keys, later)
			hint(t.values, later)
			hint(t.hashes, later)
			hint(t.keyed, later)
		}
	}
	if i := index + hintsAhead; i >= 0 && i < len(t.commands) {
		for _, number := range t.needed[t.commands[i].firstKey:t.commands[i].endKey] {
			x.changes.overlay.HintVersion(uint32(t.hashes[number]))
		}
	}
}

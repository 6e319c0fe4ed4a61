package reconcile

import (
	"fmt"
	"io"
)

// lineEndCheck is a reader that fails where a carriage return alone may end a row. Package csv would take the next row for more cells of that one.
type lineEndCheck struct {
	in                  io.Reader
	header              // whose line it advances to the last that has ended
	quoted, afterReturn bool
}

func (c *lineEndCheck) Read(p []byte) (int, error) {
	n, err := c.in.Read(p)
	for i, b := range p[:n] {
		// A separator follows where a script has added a column to lines that end as on Windows. It begins no payment if the first cell cannot be empty.
		continues := rune(b) == c.separator && min(c.id, c.amount) == 0
		if c.afterReturn && b != '\r' && b != '\n' && b != ' ' && !continues {
			return i, fmt.Errorf("line %d: it has a carriage return outside quotes, which may end a row; save the file as CSV in UTF-8", c.line+1)
		}
		c.afterReturn = b == '\r' && !c.quoted || b == ' ' && c.afterReturn
		switch b {
		case '"':
			c.quoted = !c.quoted
		case '\n':
			c.line++
		}
	}
	return n, err
}

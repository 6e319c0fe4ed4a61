package sheet

import (
	"bytes"
	"fmt"
	"io"
)

// lineEndCheck is a reader that fails where a carriage return alone may end a row. Package csv would take the next row for more cells of that one.
type lineEndCheck struct {
	in                  io.Reader
	line                int // the last that has ended
	separator           rune
	firstIsNeeded       bool
	quoted, afterReturn bool
}

func (c *lineEndCheck) Read(p []byte) (int, error) {
	n, err := c.in.Read(p)
	if !c.afterReturn && bytes.IndexByte(p[:n], '\r') < 0 { // as in most files, where the loop below took a tenth of the reading
		c.line, c.quoted = c.line+bytes.Count(p[:n], []byte("\n")), c.quoted != (bytes.Count(p[:n], []byte(`"`))%2 == 1)
		return n, err
	}
	for i, b := range p[:n] {
		// A separator follows where a script has added a column to lines that end as on Windows. It begins no row if the first cell cannot be empty.
		continues := rune(b) == c.separator && c.firstIsNeeded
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

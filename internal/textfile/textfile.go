// Package textfile reads the small files that operators copy and edit, such as the cluster file and the keys.
//
// Such a file means the same however an editor or a transfer has saved it, or else it is refused with the cause.
// So the parsers see only UTF-8 whose lines end with "\n".
package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxBytes has room for 100,000 users. It keeps a wrong path, such as a device's, from using up the memory.
const maxBytes = 16 << 20

// plain also drops a byte order mark within the text, where joining two files leaves one.
var plain = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "")

// Read is os.ReadFile for text. It decodes UTF-16 that has a byte order mark, and takes CR and CRLF for line ends.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxBytes:
		return nil, fmt.Errorf("%s is over %d MiB, so it is not the right file", path, maxBytes>>20)
	case bytes.IndexByte(text, 0) >= 0:
		return nil, fmt.Errorf("%s has zero bytes, so it is damaged or in an unknown encoding: copy it again, or save it as UTF-8", path)
	}
	text = []byte(plain.Replace(string(text)))
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	return text, nil
}

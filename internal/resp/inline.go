package resp

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"strings"
)

const blanks = " \t\r\v\f"

const errQuotes = ProtocolError("unbalanced quotes in request")

// httpLine matches the first line of an HTTP request with any method, its Host header, or one of the two without which it has
// no body. A web page, or a service that fetches a given URL, can send one to a gateway, and its body must not run as commands.
var httpLine = regexp.MustCompile(`^(\S+ (/|\*|\w+://)\S* HTTP/\d(\.\d)?$|(?i:host|content-length|transfer-encoding):)`)

// inline splits a line as typed into telnet: words, "with escapes\n" or 'as they are'.
func (r *Reader) inline(line []byte) error {
	if httpLine.Match(line) {
		return ProtocolError("this port speaks the Redis protocol, not HTTP")
	}
	var refusal error
	for {
		if line = bytes.TrimLeft(line, blanks); len(line) == 0 {
			return refusal
		}
		word, rest, err := cutWord(line)
		if err != nil {
			return err
		}
		if refusal == nil {
			refusal = r.admit(len(word))
		}
		if refusal == nil {
			r.text = append(r.text, word...)
			r.ends = append(r.ends, len(r.text))
		}
		line = rest
	}
}

func cutWord(line []byte) (word, rest []byte, err error) {
	end := bytes.IndexAny(line, " \t\r\"'") // as in Redis, the other blanks do not end a word
	if end < 0 {
		return line, nil, nil
	}
	if isBlank(line[end]) {
		return line[:end], line[end:], nil
	}
	word, quote, rest := bytes.Clone(line[:end]), line[end], line[end+1:]
	for len(rest) > 0 && rest[0] != quote {
		c, width := unescape(rest, quote)
		word, rest = append(word, c), rest[width:]
	}
	if len(rest) == 0 || len(rest) > 1 && !isBlank(rest[1]) {
		return nil, nil, errQuotes
	}
	return word, rest[1:], nil
}

// unescape decodes the first byte of quoted text.
func unescape(text []byte, quote byte) (c byte, width int) {
	if len(text) < 2 || text[0] != '\\' || quote == '\'' && text[1] != '\'' {
		return text[0], 1
	}
	if text[1] == 'x' && len(text) >= 4 {
		var value [1]byte
		if _, err := hex.Decode(value[:], text[2:4]); err == nil {
			return value[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}

func isBlank(c byte) bool { return strings.IndexByte(blanks, c) >= 0 }

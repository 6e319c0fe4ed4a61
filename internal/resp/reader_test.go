package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"holdout/internal/engine"
)

var small = Limits{Arguments: 4, ArgumentBytes: 8, CommandBytes: 20}

// transcript lists what a Reader makes of its input, a line for each command or error.
func transcript(in io.Reader, limits Limits) []string {
	var lines []string
	for r := NewReader(in, limits); ; {
		args, err := r.Read()
		var limit LimitError
		var protocol ProtocolError
		switch {
		case err == nil:
			lines = append(lines, fmt.Sprintf("%q", args))
		case errors.As(err, &limit), err == ErrNoRoom:
			lines = append(lines, err.Error())
		case errors.As(err, &protocol):
			return append(lines, err.Error())
		default:
			return lines
		}
	}
}

var stories = []struct{ name, input, want string }{
	{"arrays", "*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$4\r\na\r\nb\r\n", `["GET" ""] | ["a\r\nb"]`},
	{"empty commands are skipped", "*0\r\n*-1\r\n\r\n \nPING\n", `["PING"]`},
	{"inline", "SET  a\tb\r\n", `["SET" "a" "b"]`},
	{"quotes", `x"a b" "\x41\n\"" 'c\'\n' ""` + "\n", `["xa b" "A\n\"" "c'\\n" ""]`},
	{"open quote", "GET \"a\nPING\n", "ERR Protocol error: unbalanced quotes in request"},
	{"text after a quote", "GET 'a'b\n", "ERR Protocol error: unbalanced quotes in request"},
	{"a browser", "POST / HTTP/1.1\r\n\r\nDEL k\r\n", "ERR Protocol error: this port speaks the Redis protocol, not HTTP"},
	{"another method", "PUT /a?b HTTP/1.0\r\n\r\nDEL k\r\n", "ERR Protocol error: this port speaks the Redis protocol, not HTTP"},
	{"a proxy's request", "PATCH http://a/ HTTP/1.1\r\n\r\nDEL k\r\n", "ERR Protocol error: this port speaks the Redis protocol, not HTTP"},
	{"a header in lower case", "host: a\r\n\r\nDEL k\r\n", "ERR Protocol error: this port speaks the Redis protocol, not HTTP"},
	{"a body without a Host", "CONTENT-LENGTH:7\r\n\r\nDEL k\r\n", "ERR Protocol error: this port speaks the Redis protocol, not HTTP"},
	{"a body in chunks", "Transfer-Encoding: chunked\r\n\r\n7\r\nDEL k\r\n", "ERR Protocol error: this port speaks the Redis protocol, not HTTP"},
	{"a value that names HTTP", "SET k HTTP/1.1\r\n", `["SET" "k" "HTTP/1.1"]`},
	{"the ledger's POST", "POST HTTP/1.1 LEGS 1\r\n", `["POST" "HTTP/1.1" "LEGS" "1"]`},
	{"cut short", "*2\r\n$3\r\nGET\r\n$5\r\nab", ""},
	{"bad count", "*x\r\n", "ERR Protocol error: invalid multibulk length"},
	{"huge count", "*99999999999\r\n", "ERR Protocol error: invalid multibulk length"},
	{"negative size", "*1\r\n$-1\r\n", "ERR Protocol error: invalid bulk length"},
	{"huge size", "*1\r\n$999999999999\r\n", "ERR Protocol error: invalid bulk length"},
	{"not a bulk", "*1\r\n:1\r\n", "ERR Protocol error: expected '$', got ':'"},
	{"wrong size", "*1\r\n$1\r\nabc\r\n", "ERR Protocol error: a bulk string is longer than it said"},
	{"endless line", strings.Repeat("a", 2*maxLineBytes), "ERR Protocol error: too big inline request"},
	{"long argument", "*2\r\n$9\r\n123456789\r\n$1\r\na\r\nPING\n", `ERR an argument of 9 bytes is over the limit of 8 | ["PING"]`},
	{"many arguments", "a b c d e\nPING\n", `ERR a command may have at most 4 arguments | ["PING"]`},
	{"long command", "12345678 12345678 12345\nPING\n", `ERR a command may have at most 20 bytes | ["PING"]`},
}

func TestReader(t *testing.T) {
	for _, story := range stories {
		if got := strings.Join(transcript(strings.NewReader(story.input), small), " | "); got != story.want {
			t.Errorf("%s: got %s, want %s", story.name, got, story.want)
		}
	}
}

func TestUnaffordableCommandIsSkipped(t *testing.T) {
	limits := small
	limits.Afford = func(bytes int) bool { return bytes < 2*argumentBytes }
	got := transcript(strings.NewReader("*2\r\n$1\r\na\r\n$1\r\nb\r\nPING\n"), limits)
	if want := []string{ErrNoRoom.Error(), `["PING"]`}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestPromisedBytesTakeNoMemory(t *testing.T) {
	r := NewReader(strings.NewReader("*1000000\r\n$500000000\r\nabc"), Limits{Arguments: 1 << 30, ArgumentBytes: 1 << 30, CommandBytes: 1 << 30})
	if _, err := r.Read(); err == nil || cap(r.text) > 1<<20 {
		t.Fatalf("error %v, with %d bytes taken", err, cap(r.text))
	}
}

// How the network cuts up the input must make no difference.
func FuzzReader(f *testing.F) {
	for _, story := range stories {
		f.Add([]byte(story.input[:min(len(story.input), 100)]))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		whole := transcript(bytes.NewReader(input), small)
		trickled := transcript(iotest.OneByteReader(bytes.NewReader(input)), small)
		if !slices.Equal(whole, trickled) {
			t.Fatalf("whole: %q\ntrickled: %q", whole, trickled)
		}
	})
}

func FuzzCommandRoundTrip(f *testing.F) {
	f.Add([]byte("SET"), []byte("\r\n$1\r\n"))
	f.Add([]byte{}, bytes.Repeat([]byte("v"), 5*bufferBytes))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		frame := Version2.AppendReply(nil, engine.Array(engine.Bulk(a), engine.Bulk(b)))
		r := NewReader(bytes.NewReader(bytes.Repeat(frame, 2)), Limits{Arguments: 2, ArgumentBytes: 1 << 30, CommandBytes: 1 << 30})
		for range 2 {
			args, err := r.Read()
			if err != nil || !slices.EqualFunc(args, [][]byte{a, b}, bytes.Equal) {
				t.Fatalf("got %q, %v", args, err)
			}
		}
	})
}

package resp

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var errWouldBlock = errors.New("would block")

// pieces gives its input as a socket does: one piece at a time, and between
// them an error instead of a wait, if nothing of the next command has been read.
type pieces struct {
	rest             []string
	between, blocked bool
}

func (p *pieces) Read(b []byte) (int, error) {
	for len(p.rest) > 0 && p.rest[0] == "" {
		p.rest, p.blocked = p.rest[1:], true
	}
	if len(p.rest) == 0 {
		return 0, io.EOF
	}
	if p.blocked && p.between {
		p.blocked = false
		return 0, errWouldBlock
	}
	n := copy(b, p.rest[0])
	p.rest[0], p.between, p.blocked = p.rest[0][n:], false, false
	return n, nil
}

// readInPieces reads as a gateway does, which trusts Buffered to say when it is between commands.
func readInPieces(input string, cuts ...int) (commands []string) {
	source, from := new(pieces), 0
	slices.Sort(cuts)
	for _, cut := range append(cuts, len(input)) {
		source.rest, from = append(source.rest, input[from:cut]), cut
	}
	for r := NewReader(source, Limits{Arguments: 8, ArgumentBytes: 1 << 20, CommandBytes: 1 << 20}); ; {
		source.between = !r.Buffered()
		switch args, err := r.Read(); err {
		case nil:
			commands = append(commands, fmt.Sprintf("%.20q of %d", args, len(slices.Concat(args...))))
		case errWouldBlock:
		default:
			return append(commands, err.Error())
		}
	}
}

const setOfACommand = "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$9\r\nDEL bob\r\n\r\n"

func inlineOf(bytes int) string { return "ECHO " + strings.Repeat("y", bytes-7) + "\r\n" }

func TestACommandBehindALongLineSurvivesEveryCut(t *testing.T) {
	first := inlineOf(600) + "PING\r\n" // which makes the reader take its larger buffer
	for _, edge := range []int{firstBufferBytes, bufferBytes, 2 * bufferBytes} {
		for length := edge - 2; length <= edge+2; length++ {
			input, end := first+inlineOf(length)+setOfACommand, len(first)+length
			want := readInPieces(input)
			for cut := end - 2; cut < len(input); cut++ {
				if got := readInPieces(input, len(first), end-300, cut); !slices.Equal(got, want) {
					t.Fatalf("cut %d bytes behind a line of %d: got %q, want %q", cut-end, length, got, want)
				}
			}
		}
	}
}

func FuzzCuts(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var input string
		var cuts []int
		for range 8 {
			length := []int{10, firstBufferBytes / 2, firstBufferBytes, bufferBytes, 2 * bufferBytes}[dice.IntN(5)] + dice.IntN(3) - 1
			bulk := fmt.Sprintf("*2\r\n$4\r\nECHO\r\n$%d\r\n%s\r\n", length, strings.Repeat("z", length))
			input += []string{inlineOf(length), bulk, setOfACommand, "\r\n", "*0\r\n"}[dice.IntN(5)]
			for range dice.IntN(3) {
				cuts = append(cuts, max(len(input)-dice.IntN(1<<dice.IntN(11)), 0))
			}
		}
		if got, want := readInPieces(input, cuts...), readInPieces(input); !slices.Equal(got, want) {
			t.Fatalf("cut at %v: got %q, want %q", cuts, got, want)
		}
	})
}

// A command that comes a byte at a time is never whole in the buffer, so it goes through the general parser.
func FuzzBothParsersAgree(f *testing.F) {
	for at := range setOfACommand {
		for _, other := range []string{"", "\r", "\n", "$", "*", "-", "0", "9", "000000"} {
			f.Add(setOfACommand[:at] + other + setOfACommand[at+1:] + setOfACommand)
		}
	}
	f.Fuzz(func(t *testing.T, input string) {
		cuts := make([]int, len(input))
		for i := range cuts {
			cuts[i] = i
		}
		if got, want := readInPieces(input), readInPieces(input, cuts...); !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}

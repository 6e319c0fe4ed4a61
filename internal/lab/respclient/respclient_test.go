package respclient

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"testing"
)

func reader(text string) *bufio.Reader { return bufio.NewReaderSize(strings.NewReader(text), 16) }

func TestReadAndSkipTakeExactlyOneReply(t *testing.T) {
	long := strings.Repeat("x", 40)
	replies := "*4\r\n$-1\r\n%1\r\n$2\r\n\r\n\r\n:7\r\n-" + long + "\r\n$40\r\n" + long + "\r\n+next\r\n"
	in := reader(replies)
	if r, err := Read(in); err != nil || r.String() != fmt.Sprintf(`*4[$-1 %%1["\r\n" :7] -%s "%[1]s"]`, long) {
		t.Errorf("Read gave %v, %v", r, err)
	}
	again := reader(replies)
	if last, err := Skip(again); err != nil || last != "$" {
		t.Errorf("Skip gave %s, %v", last, err)
	}
	for _, in := range []*bufio.Reader{in, again} {
		if r, err := Read(in); r.Line != "+next" {
			t.Errorf("the next reply is %v, %v", r, err)
		}
	}
}

func TestWhatIsNotTheProtocolIsAnError(t *testing.T) {
	for _, text := range []string{"HTTP/1.1 400\r\n", "$x\r\n", "+OK\n", "\r\n", "*999999999999\r\n"} {
		if _, err := Read(reader(text)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

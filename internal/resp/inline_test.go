package resp

import (
	"fmt"
	"strings"
	"testing"
)

func TestAVerticalTabOrFormFeedDoesNotEndAnInlineWord(t *testing.T) {
	var words []string
	for rest := []byte("SET\ta\vb c\fd"); len(rest) > 0; {
		word, after, err := cutWord(rest)
		if err != nil {
			t.Fatal(err)
		}
		words, rest = append(words, string(word)), []byte(strings.TrimLeft(string(after), blanks))
	}
	if got := fmt.Sprintf("%q", words); got != `["SET" "a\vb" "c\fd"]` {
		t.Errorf("the words are %s", got)
	}
}

package resp

import (
	"testing"

	"holdout/internal/engine"
)

func TestRepliesInBothVersions(t *testing.T) {
	field := engine.Bulk([]byte("a\r\n"))
	for _, c := range []struct {
		reply      engine.Reply
		two, three string
	}{
		{engine.Nil(), "$-1\r\n", "_\r\n"},
		{engine.Reply{Kind: engine.KindNilArray}, "*-1\r\n", "_\r\n"},
		{engine.Bulk(nil), "$0\r\n\r\n", "$0\r\n\r\n"},
		{engine.Array(engine.OK, engine.Array(engine.Nil())), "*2\r\n+OK\r\n*1\r\n$-1\r\n", "*2\r\n+OK\r\n*1\r\n_\r\n"},
		{engine.Map(field, engine.Integer(-7)), "*2\r\n$3\r\na\r\n\r\n:-7\r\n", "%1\r\n$3\r\na\r\n\r\n:-7\r\n"},
		{engine.Reply{Kind: engine.KindError, Text: []byte("ERR x\r\n+OK")}, "-ERR x  +OK\r\n", "-ERR x  +OK\r\n"},
	} {
		two, three := Version2.AppendReply(nil, c.reply), Version3.AppendReply(nil, c.reply)
		if string(two) != c.two || string(three) != c.three {
			t.Errorf("got %q and %q, want %q and %q", two, three, c.two, c.three)
		}
	}
}

package wire

import (
	"bytes"
	"testing"

	"holdout/internal/voting"
)

func TestWithoutItsTailAMessageIsOfTheFirstFormat(t *testing.T) {
	with := func(at voting.Position) []Message {
		return []Message{
			&Hello{Unheard: 3, Answered: at}, &Standing{Term: 4, Holds: at}, &Replies{Number: 9, Released: at},
			&Voting{voting.Message{Body: &voting.Heartbeat{Term: 4, Bulletin: voting.Bulletin{Released: at}}}},
			&Voting{voting.Message{Body: &voting.ProbeReply{Sent: 5, Released: at}}},
			&Voting{voting.Message{Body: &voting.ProbeReply{Sent: 5, Trace: voting.Trace{Marker: at, Tally: voting.Tally{Writes: uint64(at.Index)}}}}},
		}
	}
	for _, at := range []voting.Position{{}, HoldsNone, {Term: 300, Index: 1 << 40}} {
		for k, m := range with(at) {
			frame := Encode(m)
			if cut, want := frame[:len(frame)-Tail(m)], Encode(with(voting.Position{})[k]); !bytes.Equal(cut, want) {
				t.Errorf("%T with %v is cut to %x, and not to %x", m, at, cut, want)
			}
		}
	}
}

func TestAStandingsPastIsPartOfItsTail(t *testing.T) {
	for _, at := range []voting.Position{{}, HoldsNone, {Term: 300, Index: 1 << 40}} {
		m := &Standing{Term: 4, Holds: at, Past: 1 << 60}
		frame := Encode(m)
		if cut, want := frame[:len(frame)-Tail(m)], Encode(&Standing{Term: 4}); !bytes.Equal(cut, want) {
			t.Errorf("with %v it is cut to %x, and not to %x", at, cut, want)
		}
		if read, err := Decode(frame); err != nil || *read.(*Standing) != *m {
			t.Errorf("%+v is read as %+v: %v", m, read, err)
		}
	}
}

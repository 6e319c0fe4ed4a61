package wire

import (
	"bytes"
	"reflect"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// filler gives every field of a message a value of its own, so that a field
// which a codec forgets, or mixes up with another, fails the round trip.
type filler struct{ next uint64 }

func (f *filler) fill(v reflect.Value) {
	f.next += 101
	switch target := v.Addr().Interface().(type) {
	case *engine.Command:
		*target, _ = engine.Parse(bytes.Fields([]byte("TRANSFER id a b 5")))
		return
	case *engine.Reply:
		*target = engine.Array(engine.Integer(int64(f.next)), engine.Nil(), engine.Bulk([]byte{}))
		return
	case *engine.Owner: // it does not travel
		return
	case *engine.RecordedReplies: // these arrive decoded, as the tests of their senders check
		return
	case *protocol.ID:
		*target = protocol.ID(f.next % quorum.MaxHost)
		return
	case *protocol.Message:
		*target = protocol.Message{From: 1, To: 2, Body: &protocol.Heartbeat{Term: 3}}
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			f.fill(v.Field(i))
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString(string(rune(f.next)))
	case reflect.Int, reflect.Int64:
		v.SetInt(int64(f.next))
	default:
		v.SetUint(f.next)
	}
}

// samples has each message with every field set, and most with none.
func samples() []Message {
	var all []Message
	for _, blank := range blanks[tagVoting:] {
		full := blank()
		new(filler).fill(reflect.ValueOf(full).Elem())
		if all = append(all, full); full.tag() != tagVoting {
			all = append(all, blank())
		}
	}
	return append(all,
		&Fetched{Values: [][]byte{nil, {}, {0}, nil, {}}},
		&Apply{Entries: []Applied{{Effects: []engine.Effect{{Key: []byte("gone")}, {Key: []byte("empty"), Value: []byte{}}}}}},
	)
}

func TestEveryFieldSurvivesTheRoundTrip(t *testing.T) {
	for _, m := range samples() {
		if got, err := Decode(Encode(m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("sent %#v\n got %#v, %v", m, got, err)
		}
	}
}

func TestAFrameOfTheWrongLengthIsRefused(t *testing.T) {
	for _, m := range samples() {
		frame := Encode(m)
		if _, err := Decode(append(frame, 0)); err == nil {
			t.Errorf("%T is accepted with a byte too many", m)
		}
		for length := range frame {
			if got, err := Decode(frame[:length]); err == nil && !isEarlierForm(got, m) {
				t.Errorf("%T is accepted with %d of its %d bytes", m, length, len(frame))
			}
		}
	}
}

// isEarlierForm reports whether got is m without the last fields, which are optional.
func isEarlierForm(got, m Message) bool {
	switch m := m.(type) {
	case *Hello:
		earlier := *m
		if earlier.Callers = NoCallers; reflect.DeepEqual(got, &earlier) {
			return true
		}
		earlier.Answered = logpos.Position{}
		return reflect.DeepEqual(got, &earlier)
	case *Standing:
		earlier := *m
		if earlier.Callers = NoCallers; reflect.DeepEqual(got, &earlier) {
			return true
		}
		earlier.Holds = logpos.Position{}
		return reflect.DeepEqual(got, &earlier)
	case *Apply:
		earlier := *m
		earlier.For = 0
		return reflect.DeepEqual(got, &earlier)
	case *Replies:
		earlier := *m
		earlier.Released = logpos.Position{}
		return reflect.DeepEqual(got, &earlier)
	}
	digested, ok := m.(*Digested)
	return ok && len(digested.Copied) > 0 && reflect.DeepEqual(got, &Digested{ID: digested.ID, Failure: digested.Failure, Sums: digested.Sums})
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(Encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := Decode(frame)
		if err != nil {
			return
		}
		frame = Encode(m)
		if again, err := Decode(frame); err != nil || !bytes.Equal(Encode(again), frame) {
			t.Fatalf("%#v came back as %#v, %v", m, again, err)
		}
	})
}

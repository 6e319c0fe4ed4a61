package sim

import (
	"fmt"
	"reflect"

	"holdout/internal/voting"
)

// A lie is what a thief with a witness's key makes of that witness's answers.
type lie func(h *host, to voting.Host, answer voting.Body) voting.Body

// outbidding claims a later term than whoever asks.
func outbidding(_ *host, _ voting.Host, answer voting.Body) voting.Body {
	switch a := answer.(type) {
	case *voting.HeartbeatReply:
		return &voting.HeartbeatReply{Term: a.For + 1, For: a.For, Sent: a.Sent}
	case *voting.VoteReply:
		return &voting.VoteReply{Term: a.Term + 2, Round: a.Round, Objection: voting.StaleTerm}
	}
	return answer
}

// posingAsASite says what only a site has any business saying.
func posingAsASite(_ *host, _ voting.Host, answer voting.Body) voting.Body {
	if a, ok := answer.(*voting.HeartbeatReply); ok {
		forged := *a
		forged.Lost = true
		return &forged
	}
	return answer
}

// knowingBetter claims that an entry was released which no log has.
func knowingBetter(_ *host, _ voting.Host, answer voting.Body) voting.Body {
	if a, ok := answer.(*voting.ProbeReply); ok {
		forged := *a
		forged.Released = voting.Position{Term: 1 << 20, Index: 1 << 30}
		return &forged
	}
	return answer
}

// unmeasurable answers all but probes.
func unmeasurable(_ *host, _ voting.Host, answer voting.Body) voting.Body {
	if _, ok := answer.(*voting.ProbeReply); ok {
		return nil
	}
	return answer
}

// snubbing answers the probes of all but the leader.
func snubbing(h *host, to voting.Host, answer voting.Body) voting.Body {
	if h.w.hosts[to].term() != 0 {
		return unmeasurable(h, to, answer)
	}
	return answer
}

// agreeing follows every leader, records every marker, and votes for every candidate.
func agreeing(h *host, to voting.Host, answer voting.Body) voting.Body {
	switch a := answer.(type) {
	case *voting.HeartbeatReply:
		return &voting.HeartbeatReply{Term: a.For, For: a.For, Sent: a.Sent, Promise: a.Promise, Nonce: a.Nonce, Vouched: true, Marker: h.markers[to]}
	case *voting.VoteReply:
		return &voting.VoteReply{Round: a.Round, Ticket: 1}
	}
	return answer
}

// A fib changes one field in one kind of answer.
type fib struct {
	name string
	lie  lie
}

// fibs has one for each field of each answer, with each of a few wrong values. A new field gets its own by itself.
var fibs = func() (all []fib) {
	var walk func(kind, inner reflect.Type, path []int, name string)
	walk = func(kind, inner reflect.Type, path []int, name string) {
		if inner.Kind() == reflect.Struct {
			for i := range inner.NumField() {
				walk(kind, inner.Field(i).Type, append(path[:len(path):len(path)], i), name+"."+inner.Field(i).Name)
			}
			return
		}
		for _, wrong := range wrongValues(inner.Kind()) {
			all = append(all, fib{name + wrong.name, func(h *host, _ voting.Host, answer voting.Body) voting.Body {
				if reflect.TypeOf(answer).Elem() != kind {
					return answer
				}
				forged := reflect.New(kind)
				forged.Elem().Set(reflect.ValueOf(answer).Elem())
				switch field := forged.Elem().FieldByIndex(path); {
				case field.CanInt():
					field.SetInt(int64(wrong.of(h, uint64(field.Int()))))
				case field.CanUint():
					field.SetUint(wrong.of(h, field.Uint()))
				default:
					field.SetBool(wrong.of(h, 0)%2 == 1)
				}
				return forged.Interface().(voting.Body)
			}})
		}
	}
	for _, kind := range []reflect.Type{reflect.TypeFor[voting.HeartbeatReply](), reflect.TypeFor[voting.VoteReply](), reflect.TypeFor[voting.ProbeReply]()} {
		walk(kind, kind, nil, kind.Name())
	}
	return all
}()

type wrongValue struct {
	name string
	of   func(h *host, right uint64) uint64
}

func wrongValues(kind reflect.Kind) []wrongValue {
	fixed := func(v uint64) wrongValue {
		return wrongValue{fmt.Sprintf("=%#x", v), func(*host, uint64) uint64 { return v }}
	}
	plus := func(d int64) wrongValue {
		return wrongValue{fmt.Sprintf("%+d", d), func(_ *host, right uint64) uint64 { return right + uint64(d) }}
	}
	random := wrongValue{"=random", func(h *host, _ uint64) uint64 { return h.w.dice.Uint64() >> h.w.dice.UintN(64) }}
	switch kind {
	case reflect.Bool:
		return []wrongValue{fixed(0), fixed(1), random}
	case reflect.Int64: // a duration
		return []wrongValue{fixed(0), plus(-4e8), plus(-3e9), fixed(1<<63 - 1), fixed(1 << 63), random}
	}
	return []wrongValue{fixed(0), plus(1), fixed(1<<63 - 1), random}
}

func tells(l lie) action { return toEach(func(h *host) { h.lie = l }) }

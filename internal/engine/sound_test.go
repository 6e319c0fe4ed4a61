package engine

import (
	"math"
	"testing"
	"time"

	"holdout/internal/engine/logentry"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
)

// FuzzSoundRecord has a store come up with any one record that Sound lets through, and
// then does all that reads records. The answers may be nonsense, but nothing may panic.
func FuzzSoundRecord(f *testing.F) {
	for _, w := range []*world{newWorld(f), newLedgerWorld(f)} {
		w.x.Register()
		for _, line := range fuzzLines {
			w.do(mustParse(f, "OPEN a 100"))
			w.do(mustParse(f, "OPEN b 0"))
			w.do(mustParse(f, line))
		}
		for _, e := range w.stored {
			f.Add(e.Key, e.Value)
		}
	}
	f.Add(schema.LayoutKey(), make([]byte, schema.LayoutVersionBytes))
	for _, e := range unsoundRecords() {
		f.Add(e.Key, e.Value)
	}
	f.Fuzz(func(t *testing.T, key, record []byte) {
		if record == nil || !schema.Sound(key, record) {
			return
		}
		if schema.Lasting(key, record, Times{Time: testEpoch}) {
			new(schema.Tally).Count(key, record)
		}
		paging.Scan{}.Reply(0, [][]byte{key}, [][]byte{record}, testEpoch)
		for _, use := range usesOf(t, key) {
			w := newLedgerWorld(t)
			if !w.plant(key, record) {
				return
			}
			use(w)
			w.wait(2 * StreamLife)
			w.sweep()
		}
	})
}

// usesOf gives, for any key, a few things to do that between them have every command read it.
func usesOf(t *testing.T, key []byte) []func(*world) {
	script := func(lines ...string) func(*world) {
		return func(w *world) {
			for _, line := range lines {
				args := words(line)
				for i, word := range args {
					if string(word) == "*" {
						args[i] = key[1:]
					}
				}
				if c, err := Parse(args); err == nil {
					w.do(c)
				}
			}
		}
	}
	return []func(*world){
		script(),
		script("GET *", "MGET *", "STRLEN *", "TYPE *", "TTL *", "PTTL *", "EXISTS *", "WATCH *", "MSETNX * 1", "INCRBY * 1", "EXPIRE * 5 LT", "SET * 1 GET KEEPTTL", "DEL *"),
		script("PERSIST *", "GETDEL *"),
		script("OPEN z 50", "OPEN * 1", "BALANCE *", "TRANSFER t * z 1 z * 2", "HOLD g * z 5", "RELEASE g", "HOLD h z * 5", "CAPTURE h", "HOLD i * z 5 EX 1"),
		script("LOOKUP *", "TRANSFER * y z 1", "HOLD * y z 1", "CAPTURE * 1", "LOOKUP *"),
		script("CAPTURE *"),
		script("OPEN * 1 STRICT", "ACCOUNT *", "ALTER x * STATE CLOSED", "OPEN z 0", "POST p LEGS * z ALL"),
		script("OPEN a 50", "OPEN b 50", "POST r REFUND * LEGS b a 1", "ADJUST x * 3", "POST p HOLD * LEGS a b 1", "LOOKUP *"),
		script("RELEASE *", "LOOKUP *"),
		func(w *world) {
			w.fetched[string(schema.LayoutKey())] = w.stored[string(schema.LayoutKey())].Value
			w.x.SwapLayout(1, []byte("{}"))
		},
		func(w *world) {
			if key[0] != NamespaceStream {
				return
			}
			last := schema.DecodeStream(key, w.stored[string(key)].Value).Last
			for _, number := range []uint64{last, last + 1} {
				b := Batch{Stream: schema.StreamOf(key), Number: number, Confirmed: last, Commands: []Command{mustParse(t, "GET k")}}
				w.fetch(func() [][]byte { return MissingForBatch(b, w.x) })
				w.x.RunBatch(b)
			}
		},
	}
}

// plant stores a record, and those that it speaks of. Records that contradict each other
// stop the leader on purpose, and Sound cannot tell. It declines if they would be too many.
func (w *world) plant(key, record []byte) bool {
	switch key[0] {
	case NamespaceID:
		if d := schema.DecisionOf(key, record); d.State == schema.StateHeld {
			w.x.putBalances(d.To, 0, 0)
			w.x.putBalances(d.From, 0, max(d.Amount, 0))
		}
	case NamespaceStream:
		s := schema.DecodeStream(key, record)
		if s.Last > s.Confirmed && s.Last-s.Confirmed > 100 {
			return false
		}
		for number := s.Last; number > s.Confirmed; number-- {
			w.x.recordReplies(schema.RepliesKey(schema.StreamOf(key), number), nil)
		}
	}
	w.commit()
	w.stored[string(key)] = Effect{Key: key, Value: record}
	return true
}

func (m *machine) putBalances(key []byte, available, held int64) {
	m.store(key, schema.AccountRecord(posting.Balances{Available: available, Held: held}, posting.Terms{}, 0), 0, logentry.Note{})
}

// unsoundRecords all decode, and no command writes any of them.
func unsoundRecords() map[string]Effect {
	a, b := []byte{NamespaceAccount, 'a'}, []byte{NamespaceAccount, 'b'}
	hold := func(from, to []byte, amount int64) Effect {
		record, _ := (&schema.Decision{State: schema.StateHeld, Amount: amount, From: from, To: to}).Append(nil)
		return Effect{Key: []byte{NamespaceID, 'h'}, Value: record}
	}
	written := func(write func(*machine)) Effect {
		m := machine{now: testEpoch - Time(time.Hour)}
		write(&m)
		effects, _ := m.changes.Effects(nil)
		return effects[0]
	}
	return map[string]Effect{
		"a hold without a payer":            hold(nil, b, 5),
		"a hold without a payee":            hold(a, nil, 5),
		"a hold paid by a key":              hold([]byte{NamespaceKey, 'k'}, b, 5),
		"a hold for its own id":             hold(a, []byte{NamespaceID, 'h'}, 5),
		"a hold for its payer":              hold(a, a, 5),
		"a hold of less than nothing":       hold(a, b, -5),
		"an account that holds less than 0": written(func(m *machine) { m.putBalances(a, 9, -1) }),
		"an account whose sum overflows":    written(func(m *machine) { m.putBalances(a, math.MaxInt64, 1) }),
		"a stream without an id":            written(func(m *machine) { m.putStream([]byte{NamespaceStream}, schema.Stream{}) }),
		"a stream confirmed beyond its end": written(func(m *machine) {
			m.putStream(schema.StreamKey(1), schema.Stream{Last: 1<<57 - 1, Confirmed: math.MaxUint64})
		}),
		"a stream whose numbers wrap": written(func(m *machine) {
			m.putStream(schema.StreamKey(1), schema.Stream{Last: math.MaxUint64, Confirmed: math.MaxUint64 - 1})
		}),
	}
}

func TestRecordsThatNoCommandWritesAreNotSound(t *testing.T) {
	for name, e := range unsoundRecords() {
		if schema.Sound(e.Key, e.Value) {
			t.Errorf("%s is sound", name)
		}
	}
}

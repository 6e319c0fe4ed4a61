package posting

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

// randomPostings gives consecutive postings with every form of id, name and terms.
func randomPostings(dice *rand.Rand, n int) []Posting {
	pick := func(from ...string) []byte { return []byte(from[dice.IntN(len(from))]) }
	number := func() int64 { return dice.Int64() >> dice.IntN(70) }
	signed := func() int64 { return int64(dice.Uint64()) >> dice.IntN(70) }
	name := func() []byte {
		return pick("", "a", "merchant", fmt.Sprint("user:", dice.IntN(500)), strings.Repeat("x", 30+dice.IntN(20)))
	}
	all := make([]Posting, n)
	last := Posting{Cursor: Cursor{1_800_000_000_000, dice.Uint64N(1 << 40)}}
	for i := range all {
		p := Posting{Cursor: last.Cursor, Command: last.Command, StartsCommand: i == 0 || dice.IntN(3) > 0, Kind: Kind(1 + dice.IntN(7)), Amount: number()}
		if p.Cursor.Number++; p.StartsCommand {
			p.Cursor.Time += dice.Uint64N(2) * dice.Uint64N(1000)
			p.Command = Command{User: pick("", "app", "merchant"), Memo: pick("", "rent"), Link: Link(dice.IntN(3))}
			if p.Ref = pick("", "", "order-7", strings.Repeat("r", MaxRefBytes)); dice.IntN(2) == 0 {
				p.Parts, p.Part = 1000+dice.Uint32N(9000), 1+dice.Uint32N(2)*dice.Uint32N(500)
			}
			p.ID = pick("", "id", "0123456789abcdef0123456789abcdef", "0123456789ABCDEF0123456789abcdef",
				"01234567-89ab-cdef-0123-456789abcdef", "01234567-89ab-cdef-0123+456789abcdef", "01234567-89ab-cdef-0123-456789abcdeg")
			if p.Link != NoLink {
				p.Other = pick("", "other")
			}
		} else if p.Parts != 0 {
			p.Part = last.Part + 1
		}
		asset, _ := AssetOf(pick("", "USD", "USD", "0123456789abcdef"))
		side := func() Side {
			s := Side{name(), Balances{signed(), number()}, Terms{signed(), asset, State(dice.IntN(4)), dice.IntN(2) == 0, dice.IntN(2) == 0, dice.IntN(2) == 0}, Limits{}}
			if l := &s.Limits; dice.IntN(3) == 0 {
				l.Daily, l.Monthly, l.Ceiling, l.Zone = Limit(number()), Limit(number()), LimitOf(number())*Limit(dice.IntN(2)), LeastZone+Zone(dice.IntN(105))
				if l.KeepsSums() {
					l.SpentDay, l.SpentMonth, l.Day = number(), number(), Day(1+dice.IntN(200_000))
					l.Since = uint64(number()) * uint64(dice.IntN(2))
				}
			}
			return s
		}
		if p.Kind.ChangesFrom() {
			p.From = side()
		}
		if p.To.Name = name(); p.Kind.ChangesTo() {
			p.To = side()
		}
		all[i], last = p, p
	}
	return all
}

func encode(e *Encoder, postings []Posting) []byte {
	for i := range postings {
		e.Add(&postings[i])
	}
	return e.Finish()
}

func TestABlockGivesBackWhatWasNotRolledBack(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	var e Encoder
	var d Decoder
	for range 200 {
		want := randomPostings(dice, 1+dice.IntN(100))
		previous := dice.Uint64N(want[0].Cursor.Time)
		e.Follow(previous)
		for i := range want {
			var before Savepoint
			e.Save(&before)
			for _, undone := range randomPostings(dice, dice.IntN(2)) {
				undone.Cursor = Cursor{want[i].Cursor.Time + 5, want[i].Cursor.Number}
				e.Add(&undone)
			}
			e.RollBack(before)
			e.Add(&want[i])
		}
		h := d.Reset(e.Finish())
		if first := (Cursor{h.FirstTime, h.First}); first != want[0].Cursor || h.PreviousTime != previous || h.Last() != want[len(want)-1].Cursor {
			t.Fatalf("the header is %+v", h)
		}
		for i := range want {
			if !d.Next() || fmt.Sprint(d.Posting) != fmt.Sprint(want[i]) {
				t.Fatalf("posting %d (%v):\n got %v\nwant %v", i, d.Err(), d.Posting, want[i])
			}
		}
		if d.Next() || d.Err() != nil {
			t.Fatalf("the block does not end: %v", d.Err())
		}
	}
}

// The second block's flags stand where the first block had an empty name, and are zero until the posting is complete.
func TestAHintFromAnEarlierBlockNeverPointsAtFlags(t *testing.T) {
	for padding := range 40 {
		var e Encoder
		encode(&e, []Posting{{Cursor: Cursor{1, 1}, StartsCommand: true, Kind: Open, Command: Command{ID: make([]byte, padding)}}})
		if _, err := Check(encode(&e, []Posting{
			{Cursor: Cursor{1, 2}, StartsCommand: true, Kind: Open, Command: Command{User: []byte("u")}, To: Side{Name: []byte("a")}},
			{Cursor: Cursor{1, 3}, StartsCommand: true, Kind: Open, To: Side{Name: []byte("b")}},
		})); err != nil {
			t.Errorf("after an id of %d bytes: %v", padding, err)
		}
	}
}

func TestALongNameIsSpelledOutOnceInABlock(t *testing.T) {
	var e Encoder
	name := func(i int) []byte { return fmt.Appendf(nil, "%0512d%0512d", i%1900, 0) }
	for i := range 10_000 {
		e.Add(&Posting{Cursor: Cursor{1, uint64(1 + i)}, StartsCommand: i == 0, Kind: Transfer, From: Side{Name: name(i)}, To: Side{Name: name(7 * i)}})
	}
	if size := len(e.Finish()); size > 1900*1024+10_000*20 {
		t.Errorf("the block has %d bytes", size)
	}
}

func TestReadingABlockAllocatesNothing(t *testing.T) {
	block := encode(new(Encoder), randomPostings(rand.New(rand.NewPCG(2, 2)), 100))
	var d Decoder
	var f Fields
	if n := testing.AllocsPerRun(10, func() {
		for d.Reset(block); d.Next(); {
			f.Of(&d.Posting)
		}
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestEachKindHasItsFieldsAndItsStatements(t *testing.T) {
	usd, _ := AssetOf([]byte("USD"))
	const common = "id=i user=u memo= asset=USD "
	for kind, want := range map[Kind]string{
		Open:     "kind=open " + common + "to=b amount=5 floor=none state=frozen to_available=3 to_held=4 in b",
		Alter:    "kind=alter " + common + "to=b floor=none state=frozen to_available=3 to_held=4 in b",
		Transfer: "kind=transfer " + common + "from=a to=b amount=5 from_available=1 from_held=2 to_available=3 to_held=4 in a in b",
		Capture:  "kind=capture " + common + "hold=h from=a to=b amount=5 from_available=1 from_held=2 to_available=3 to_held=4 in a in b",
		Hold:     "kind=hold " + common + "from=a to=b amount=5 from_available=1 from_held=2 in a",
		Release:  "kind=release " + common + "from=a to=b amount=5 from_available=1 from_held=2 in a",
		Expire:   "kind=expire " + common + "from=a to=b amount=5 from_available=1 from_held=2 in a",
	} {
		p := Posting{Command: Command{ID: []byte("i"), User: []byte("u")}, Kind: kind, Amount: 5,
			From: Side{[]byte("a"), Balances{1, 2}, Terms{Asset: usd}, Limits{}}, To: Side{[]byte("b"), Balances{3, 4}, Terms{Asset: usd, Unlimited: true, State: StateFrozen}, Limits{}}}
		if kind == Capture {
			p.Link, p.Other = LinkHold, []byte("h")
		}
		var got []string
		for _, f := range new(Fields).Of(&p) {
			got = append(got, f.Name+"="+string(f.Value))
		}
		for name := range p.Accounts {
			got = append(got, "in "+string(name))
		}
		if got := strings.Join(got, " "); got != want || p.Concerns([]byte("b")) != strings.HasSuffix(want, "in b") {
			t.Errorf("\n got %s\nwant %s", got, want)
		}
	}
}

func TestCursorsAreReadAsRedisReadsIDs(t *testing.T) {
	for text, want := range map[string]string{
		"5-7": "5-7", "5": "5-9", "0-0": "0-0", "18446744073709551615-18446744073709551615": Cursor{math.MaxUint64, math.MaxUint64}.String(),
		"": "", "-": "", "5-": "", "-5": "", "5-7-1": "", "+5": "", "x": "", "18446744073709551616": "",
	} {
		if c, ok := ParseCursor([]byte(text), 9); ok != (want != "") || ok && c.String() != want {
			t.Errorf("%q gives %v, %v", text, c, ok)
		}
	}
}

// FuzzDecoder checks that no bytes make the decoder panic, and that the encoder can write again whatever it accepts.
func FuzzDecoder(f *testing.F) {
	for seed := range uint64(5) {
		f.Add(encode(new(Encoder), randomPostings(rand.New(rand.NewPCG(seed, 3)), 1+int(seed))))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		var d Decoder
		var e Encoder
		var first []string
		for d.Reset(block); d.Next(); {
			new(Fields).Of(&d.Posting)
			e.Add(&d.Posting)
			first = append(first, fmt.Sprint(d.Posting))
		}
		if d.Err() != nil {
			return
		}
		d.Reset(e.Finish())
		for _, want := range first {
			if !d.Next() || fmt.Sprint(d.Posting) != want {
				t.Fatalf("got %v, want %s", d.Posting, want)
			}
		}
	})
}

// The executor ends a block by its weight, and a LOOKUP must not have to fetch a much larger one.
func TestWeightsBoundTheEncoding(t *testing.T) {
	const most = math.MaxInt64
	dice := rand.New(rand.NewPCG(1, 2))
	text := func(least, most int) []byte {
		return bytes.Repeat([]byte{byte(dice.Uint32())}, []int{least, 1, 2, most}[dice.IntN(4)])
	}
	side := func() Side {
		s := Side{Name: text(0, 1024), Balances: Balances{Available: math.MinInt64, Held: most * dice.Int64N(2)}}
		s.Terms.Floor = math.MinInt64 * dice.Int64N(2)
		if s.Terms.Asset, _ = AssetOf(text(0, MaxAssetBytes)); dice.IntN(2) == 0 {
			s.Limits = Limits{Daily: most, Monthly: most, Ceiling: most, SpentDay: most, SpentMonth: most, Since: most, Day: 1}
		}
		return s
	}
	for range 20_000 {
		var e Encoder
		e.Add(&Posting{Cursor: Cursor{1, most - 1}, StartsCommand: true, Kind: Transfer, Command: Command{User: []byte("other")}, From: side()})
		p := Posting{Cursor: Cursor{1 << 48, most}, StartsCommand: true, Kind: Transfer + Kind(dice.IntN(5)), Amount: most, From: side(), To: side()}
		p.Command = Command{ID: text(1, 1024), User: text(0, 64), Memo: text(0, MaxMemoBytes), Ref: text(0, MaxRefBytes), Parts: 2, Origin: 1}
		before := e.Size()
		if e.Add(&p); e.Size()-before > MostBytesPerWeight*(p.Weight()+p.Command.Weight()) {
			t.Fatalf("%+v takes %d bytes, and weighs %d", p, e.Size()-before, p.Weight()+p.Command.Weight())
		}
	}
}

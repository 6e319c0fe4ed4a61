// Entrylayout weighs ways to lay out postings in a log entry, on generated traffic.
// It only encodes. See journal/entry-layout.md.
package main

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"

	"holdout/internal/codec"
)

const (
	accounts, commands = 40_000_000, 1_000_000
	openHolds          = 20_000
	fingerprintBytes   = 12
	replyBytes         = 5 // every layout keeps a batch's replies as an effect
)

type side struct {
	name            string
	available, held int64
}

type posting struct {
	amount   int64
	from, to side
	paysTo   bool // the payee's balances are part of it
}

type command struct {
	id       [16]byte
	ofHold   bool
	open     bool // it leaves a hold open
	postings []posting
}

// generate gives 75% transfers, 5% transfers of three legs, 10% holds, 8% partial captures
// and 2% releases. A third of the payments go to one account, and the rest are spread evenly.
func generate() (all []command) {
	dice, known := rand.New(rand.NewPCG(1, 2)), map[int]*side{}
	account := func(n int) *side {
		if known[n] == nil {
			known[n] = &side{name: fmt.Sprint("bench:", n), available: 1e4 + dice.Int64N(1e7)}
		}
		return known[n]
	}
	type hold struct {
		id       [16]byte
		from, to *side
		amount   int64
	}
	draw := func() hold {
		h := hold{from: account(1 + dice.IntN(accounts)), to: account(min(1, dice.IntN(3)) * dice.IntN(accounts)), amount: 2 + dice.Int64N(9999)}
		binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(h.id[:0], dice.Uint64()), dice.Uint64())
		return h
	}
	var holds []hold
	for range commands {
		h, kind := draw(), dice.IntN(100)
		c := command{id: h.id, ofHold: kind < 20}
		post := func(amount, available, held, paid int64) {
			h.from.available, h.from.held, h.to.available = h.from.available+available, h.from.held+held, h.to.available+paid
			c.postings = append(c.postings, posting{amount, *h.from, *h.to, paid > 0})
		}
		switch {
		case kind < 10 || c.ofHold && len(holds) < openHolds:
			holds, c.open = append(holds, h), true
			post(h.amount, -h.amount, h.amount, 0)
		case c.ofHold:
			h, holds = holds[0], holds[1:]
			if c.id = h.id; kind < 18 {
				post(h.amount/2, 0, -h.amount/2, h.amount/2)
				h.amount -= h.amount / 2
			}
			post(h.amount, h.amount, -h.amount, 0)
		default:
			for leg := 0; leg == 0 || kind < 25 && leg < 3; leg, h = leg+1, draw() {
				post(h.amount, -h.amount, 0, h.amount)
			}
		}
		all = append(all, c)
	}
	return all
}

// idRecordBytes is the length of an id's record in format 6.
func (c command) idRecordBytes() int {
	first := c.postings[0]
	n := 1 + fingerprintBytes + len(codec.AppendInt(nil, first.from.available)) + 4
	if c.ofHold {
		n += 2 * len(codec.AppendInt(nil, first.amount))
	}
	if c.open {
		n += 6 + 2 + len(first.from.name) + 2 + len(first.to.name)
	}
	return n
}

// afterImages is what an entry takes in format 6.
func afterImages(entry []command) (n int) {
	const framing = 4
	last := map[string]side{}
	for _, c := range entry {
		n += replyBytes + framing + 2*len(c.id) + c.idRecordBytes()
		for _, p := range c.postings {
			if last[p.from.name] = p.from; p.paysTo {
				last[p.to.name] = p.to
			}
		}
	}
	for _, s := range last {
		n += framing + len(s.name) + 1 + len(codec.AppendInt(codec.AppendInt(nil, s.available), s.held))
	}
	return n
}

type layout struct {
	name       string
	grouped    bool // a command's id, time and user stand once, and not in each posting
	packedIDs  bool // hexadecimal digits take half a byte
	blockBytes int  // a name is written once in a block of about this size; 0 for every time
	slimIDs    bool // a new id's record is rebuilt from its fingerprint and its postings
}

// encode gives an entry's blocks, which history keeps, and the bytes that only the log carries.
func (l layout) encode(entry []command) (blocks [][]byte, logOnly int) {
	const blockHeader, cursorBytes = 16, 11
	var b []byte
	var names map[string]int
	appendName := func(name string) {
		if n, seen := names[name]; seen && l.blockBytes > 0 {
			b = codec.AppendUint(b, n<<1|1)
		} else {
			b, names[name] = append(codec.AppendUint(b, len(name)<<1), name...), len(names)
		}
	}
	appendBalances := func(s side) { b = append(codec.AppendUint(codec.AppendInt(b, s.available), uint64(s.held)), 0) }
	for i, c := range entry {
		if b == nil {
			b, names = make([]byte, blockHeader), map[string]int{}
		}
		for k, p := range c.postings {
			if k == 0 || !l.grouped {
				if b = append(b, 0, 0, 1); l.packedIDs { // flags, time and user
					b = append(b, c.id[:]...)
				} else {
					b = codec.AppendBytes(b, hex.EncodeToString(c.id[:]))
				}
			}
			b = codec.AppendUint(append(b, 0), uint64(p.amount))
			appendName(p.from.name)
			appendBalances(p.from)
			if appendName(p.to.name); p.paysTo {
				appendBalances(p.to)
			}
		}
		if logOnly += replyBytes + 1; l.slimIDs && !c.ofHold {
			logOnly += fingerprintBytes
		} else if l.slimIDs && c.open {
			logOnly += fingerprintBytes + 6 // and its deadline
		} else {
			logOnly += c.idRecordBytes() + cursorBytes
		}
		if l.blockBytes > 0 && len(b) >= l.blockBytes || i == len(entry)-1 {
			blocks, b = append(blocks, b), nil
		}
	}
	return blocks, logOnly
}

func main() {
	all := generate()
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestSpeed) // fails only for a wrong level
	for _, perEntry := range []int{12, 500} {
		old := 0
		for entry := range slices.Chunk(all, perEntry) {
			old += afterImages(entry)
		}
		fmt.Printf("%d commands an entry; bytes a command in the log, in history, and there if each block is deflated\n", perEntry)
		fmt.Printf("  %-28s %5.1f\n", "after-images", float64(old)/commands)
		for _, l := range []layout{
			{"a record for each posting", false, false, 0, false},
			{"grouped by command", true, false, 0, false},
			{"and packed ids", true, true, 0, false},
			{"and names once in 4 KiB", true, true, 4 << 10, false},
			{"and slim id records", true, true, 4 << 10, true},
			{"with blocks of 1 KiB", true, true, 1 << 10, true},
			{"with one block an entry", true, true, 1 << 30, true},
		} {
			var history, logOnly, deflated float64
			for entry := range slices.Chunk(all, perEntry) {
				blocks, rest := l.encode(entry)
				logOnly += float64(rest)
				for _, block := range blocks {
					packed.Reset()
					packer.Reset(&packed)
					packer.Write(block)
					packer.Close()
					history, deflated = history+float64(len(block)), deflated+float64(packed.Len())
				}
			}
			fmt.Printf("  %-28s %5.1f %5.1f %5.1f\n", l.name, (history+logOnly)/commands, history/commands, deflated/commands)
		}
	}
}

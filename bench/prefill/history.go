package main

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"
)

// history is a made-up past, any part of which can be computed in constant time from these few numbers.
// So each store can be built by itself, and a client can check any record without a copy of the data.
//
// The accounts sit in a circle, and the payments come in rounds in which each seat pays once, in turn.
// In every third round all pay one merchant. In the others all pay one amount to the seat at one distance,
// so a whole round of that kind changes no balance.
type history struct {
	Seed       uint64
	Accounts   int64
	Payments   int64
	MemoBytes  int
	Keys       int64
	ValueBytes int
	Span       time.Duration // from the first payment to the last
	End        time.Time
}

const (
	// merchant stands in the place of a seat.
	merchant = -1
	// accountPrefix is that of `holdout bench`, which uses the accounts as it finds them.
	accountPrefix = "bench:"
	leastOpening  = 1_000_000
	maxAmount     = 100
	// entryPayments share a time, as those of one log entry do.
	entryPayments = 4096
)

func (h *history) validate() error {
	switch {
	case h.Accounts < 2 || h.Accounts >= 1<<31 || h.Keys < 0 || h.Keys >= 1<<31:
		return errors.New("there must be from 2 to 2 billion accounts, and at most 2 billion keys")
	case h.Payments < 1 || h.Payments/h.Accounts > leastOpening:
		return errors.New("there must be a payment, and at most a million for each account")
	case h.MemoBytes < 0 || h.MemoBytes > 256 || h.ValueBytes < 0 || h.ValueBytes > 64<<10:
		return errors.New("a memo may have up to 256 bytes, and a value up to 64 KiB")
	case h.Span < time.Duration(h.entries())*time.Millisecond:
		return errors.New("the span is too short for so many payments")
	}
	return nil
}

// The kinds of random numbers, each of which has a sequence of its own.
const (
	forOpening = iota
	forRound
	forID
	forMemo
	forValue
)

func (h *history) random(kind uint64, n int64) *rand.PCG {
	const oddMixer = 0x9e3779b97f4a7c15
	return rand.NewPCG((h.Seed<<8|kind)*oddMixer, uint64(n)*oddMixer)
}

// appendNoise appends bytes that do not compress.
func (h *history) appendNoise(b []byte, kind uint64, n int64, bytes int) []byte {
	end, random := len(b)+bytes, h.random(kind, n)
	for len(b) < end {
		b = binary.LittleEndian.AppendUint64(b, random.Uint64())
	}
	return b[:end]
}

func (h *history) noise(kind uint64, n int64, bytes int) []byte {
	return h.appendNoise(make([]byte, 0, bytes+8), kind, n, bytes)
}

// numberAt scatters the seats over the accounts' numbers, so that neighbouring postings have unlike names.
func (h *history) numberAt(seat int64) int64 {
	const primeAboveAnyCount = 2_654_435_761
	return seat * primeAboveAnyCount % h.Accounts
}

func (h *history) appendAccount(b []byte, seat int64) []byte {
	if seat == merchant {
		return append(b, "merchant"...)
	}
	return strconv.AppendInt(append(b, accountPrefix...), h.numberAt(seat), 10)
}

func (h *history) accountAt(seat int64) []byte { return h.appendAccount(make([]byte, 0, 16), seat) }

// round gives the amount of a round's payments, and the distance to the payee, which is zero for the merchant.
func (h *history) round(number int64) (amount, distance int64) {
	if number%3 == 2 {
		return 1, 0
	}
	random := h.random(forRound, number)
	return 1 + int64(random.Uint64()%maxAmount), 1 + int64(random.Uint64()%uint64(h.Accounts-1))
}

// payment counts from 0, so its posting has the next number.
type payment struct{ number, from, to, amount int64 }

func (h *history) payment(number int64) payment {
	amount, distance := h.round(number / h.Accounts)
	p := payment{number, number % h.Accounts, merchant, amount}
	if distance != 0 {
		p.to = (p.from + distance) % h.Accounts
	}
	return p
}

func (h *history) appendID(b []byte, p payment) []byte {
	var raw [16]byte
	return hex.AppendEncode(b, h.appendNoise(raw[:0], forID, p.number, len(raw)))
}

func (h *history) idOf(p payment) []byte { return h.appendID(nil, p) }

func (h *history) command(p payment) [][]byte {
	return appendCommand(nil, h.idOf(p), h.noise(forMemo, p.number, h.MemoBytes), h.accountAt(p.from), h.accountAt(p.to), p.amount)
}

var transferWord, postWord, memoWord, legsWord = []byte("TRANSFER"), []byte("POST"), []byte("MEMO"), []byte("LEGS")

// appendCommand appends the words of a TRANSFER, or of a POST if there is a memo.
func appendCommand(words [][]byte, id, memo, from, to []byte, amount int64) [][]byte {
	if len(memo) == 0 {
		words = append(words, transferWord, id)
	} else {
		words = append(words, postWord, id, memoWord, memo, legsWord)
	}
	return append(words, from, to, strconv.AppendInt(nil, amount, 10))
}

// balance is what a seat has after so many payments.
func (h *history) balance(seat, payments int64) int64 {
	rounds, paid := payments/h.Accounts, payments%h.Accounts // the seats before paid have had their turn in the unfinished round
	amount, distance := h.round(rounds)
	switch {
	case seat == merchant && distance == 0:
		return rounds/3*h.Accounts + paid
	case seat == merchant:
		return rounds / 3 * h.Accounts
	}
	balance := leastOpening + int64(h.random(forOpening, seat).Uint64()%leastOpening) - rounds/3
	if seat < paid {
		balance -= amount
	}
	if distance != 0 && h.payerOf(seat, distance) < paid {
		balance += amount
	}
	return balance
}

func (h *history) payerOf(seat, distance int64) int64 {
	return (seat - distance + h.Accounts) % h.Accounts
}

// statement lists up to count of a seat's payments among the first so many, newest first.
func (h *history) statement(seat, payments int64, count int) (page []payment) {
	for round := payments / h.Accounts; round >= 0 && len(page) < count; round-- {
		first := round * h.Accounts
		add := func(payer int64) {
			if first+payer < payments && len(page) < count {
				page = append(page, h.payment(first+payer))
			}
		}
		switch _, distance := h.round(round); {
		case seat == merchant:
			for payer := min(payments-first, h.Accounts) - 1; distance == 0 && payer >= 0 && len(page) < count; payer-- {
				add(payer)
			}
		case distance == 0:
			add(seat)
		default:
			add(max(seat, h.payerOf(seat, distance)))
			add(min(seat, h.payerOf(seat, distance)))
		}
	}
	return page
}

func (h *history) entries() int64 { return (h.Payments + entryPayments - 1) / entryPayments }

// uptimeOf is how long after the first entry another was made, in whole milliseconds.
func (h *history) uptimeOf(entry int64) time.Duration {
	return (h.Span / time.Duration(h.entries()) * time.Duration(entry)).Truncate(time.Millisecond)
}

func (h *history) timeOf(entry int64) time.Time {
	return h.End.Add(-h.Span).Truncate(time.Millisecond).Add(h.uptimeOf(entry))
}

func (h *history) cursorOf(p payment) string {
	return strconv.FormatInt(h.timeOf(p.number/entryPayments).UnixMilli(), 10) + "-" + strconv.FormatInt(p.number+1, 10)
}

func appendKeyName(b []byte, number int64) []byte {
	return strconv.AppendInt(append(b, "receipt:"...), number, 10)
}

func (h *history) value(number int64) []byte { return h.noise(forValue, number, h.ValueBytes) }

package main

import (
	cryptorand "crypto/rand"
	"encoding/hex"
	"math/rand/v2"
	"time"

	"holdout/internal/lab/load"
)

// As in package load.
const (
	openingBalance = 1_000_000
	maxAmount      = 100
)

// traffic is who pays whom.
type traffic struct {
	name          string
	merchantShare float64
}

var usual = load.DefaultOptions()

var traffics = []traffic{{"even", 0}, {"hot", usual.MerchantShare}}

type transfer struct {
	id       string
	from, to account
	amount   int64
	began    time.Time
}

// next makes up a transfer as package load does: the merchants are replaced one at a time.
func (t traffic) next(accounts int) *transfer {
	var id [16]byte
	cryptorand.Read(id[:]) // never fails
	tr := &transfer{id: hex.EncodeToString(id[:]), amount: 1 + rand.Int64N(maxAmount), began: time.Now()}
	tr.to = account(rand.IntN(accounts))
	if rand.Float64() < t.merchantShare {
		retired := tr.began.UnixNano() / int64(usual.MerchantLife/time.Duration(usual.Merchants))
		scramble := rand.NewPCG(0, uint64(retired)+rand.Uint64N(uint64(usual.Merchants)))
		tr.to = account(scramble.Uint64() % uint64(accounts))
	}
	tr.from = (tr.to + 1 + account(rand.IntN(accounts-1))) % account(accounts)
	return tr
}

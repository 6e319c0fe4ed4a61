package engine

import (
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// ACCOUNT with AT is answered from postings, outside the machine. Its answer travels as the account's record, with the balances of the moment.

// ErrPastAccount is [command.ErrPastAccount].
var ErrPastAccount = command.ErrPastAccount

// AccountOf decodes the sound record of an account. It also gives the number of the account's last posting, or zero if it has had none.
func AccountOf(key, record []byte) (a money.Account, lastPosting uint64) {
	lastPosting = decodeAccount(key, record, &a)
	return a, lastPosting
}

// AccountRecord reverses AccountOf, for an account without limits.
func AccountRecord(b posting.Balances, t posting.Terms, lastPosting uint64) []byte {
	return appendAccount(nil, &money.Account{Balances: b, Terms: t}, lastPosting)
}

// PastAccountReply is the reply to ACCOUNT with AT. It has no floor and no state, which may have been altered since.
func PastAccountReply(key, record []byte) Reply {
	a, _ := AccountOf(key, record)
	return Map(moneyOf(&a)...)
}

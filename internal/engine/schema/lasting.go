package schema

import (
	"math/big"
	"time"

	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/money"
	"holdout/internal/posting/stored"
	"holdout/internal/trail"
)

// Lapsed reports whether a record is a settled id or a record of postings that counts as absent at a position.
// Copies drop those whenever they like, so it is the one way in which they differ.
func Lapsed(key, record []byte, at *logclock.Times) bool {
	if len(key) == 0 || key[0] != command.NamespaceID {
		return stored.Lapsed(key, record, time.Duration(at.PostingHorizon()))
	}
	return IsForgotten(record, at.Horizon())
}

// IsForgotten reports whether the record of an id counts as absent at a Times.Horizon.
func IsForgotten(record []byte, horizon logclock.Uptime) bool {
	forgetAt := ForgetAt(record)
	return forgetAt != 0 && forgetAt <= horizon
}

// Lasting reports whether a sound record is clients' data at a position, and so would mean
// something in another cluster. Tombstones serve only WATCHes, and streams only
// gateways, none of which outlive their cluster. NamespaceWaiting counts because backups of release 1.3.0 have it.
func Lasting(key, record []byte, at logclock.Times) bool {
	switch key[0] {
	case command.NamespaceAccount, command.NamespaceOpening, command.NamespaceRefunds, command.NamespaceRepaid, command.NamespaceEnded, command.NamespaceWaiting:
		return true
	case command.NamespaceID, stored.BlockNamespace, stored.EntryNamespace:
		return !Lapsed(key, record, &at)
	case trail.Namespace:
		return DecodeTrail(key, record).Lapses() > at.PostingHorizon()
	case command.NamespaceKey:
		return DecodeItem(key, record).At(at.Time).Live
	}
	return false
}

// Tally adds up lasting records. The zero value is empty.
type Tally struct {
	Keys       int64 `json:"keys"`
	Accounts   int64 `json:"accounts"`
	OpenHolds  int64 `json:"open_holds"`
	SettledIDs int64 `json:"settled_ids"`
	Postings   int64 `json:"postings,omitempty"` // since format.Third

	// The sums of many accounts need not fit in 64 bits.
	Available big.Int `json:"available"`
	Held      big.Int `json:"held"`     // by the accounts
	InHolds   big.Int `json:"in_holds"` // by the open holds; at any one position, equal to Held
}

// Count adds a record, which must be sound and lasting.
func (t *Tally) Count(key, record []byte) {
	increase := func(sum *big.Int, by int64) { sum.Add(sum, big.NewInt(by)) }
	switch {
	case key[0] == command.NamespaceKey:
		t.Keys++
	case key[0] == stored.BlockNamespace:
		block, _ := stored.ParseBlock(key, record)
		t.Postings += int64(block.End - block.First)
	case key[0] == stored.EntryNamespace:
	case key[0] == command.NamespaceAccount:
		var a money.Account
		DecodeAccount(key, record, &a)
		t.Accounts++
		increase(&t.Available, a.Available)
		increase(&t.Held, a.Held)
	case key[0] != command.NamespaceID:
	case ForgetAt(record) != 0:
		t.SettledIDs++
	default:
		t.OpenHolds++
		increase(&t.InHolds, DecisionOf(key, record).Amount)
	}
}

// Add adds another tally.
func (t *Tally) Add(other *Tally) {
	t.Keys += other.Keys
	t.Accounts += other.Accounts
	t.OpenHolds += other.OpenHolds
	t.SettledIDs += other.SettledIDs
	t.Postings += other.Postings
	t.Available.Add(&t.Available, &other.Available)
	t.Held.Add(&t.Held, &other.Held)
	t.InHolds.Add(&t.InHolds, &other.InHolds)
}

// HoldBalance is a record's part in the amount by which an account has more held than its open
// holds add up to. At any one position of the log, that is zero for every account.
func HoldBalance(key, record []byte) (account []byte, excess int64) {
	switch {
	case key[0] == command.NamespaceAccount:
		var a money.Account
		DecodeAccount(key, record, &a)
		return key, a.Held
	case key[0] == command.NamespaceID && ForgetAt(record) == 0:
		d := DecisionOf(key, record)
		return d.From, -d.Amount
	}
	return nil, 0
}

// Rebalanced is the record of an account, which may have none, with an excess made available again. It moves no money
// between accounts. It is for data that was put together from two positions, where ending a hold would otherwise panic.
func Rebalanced(key, record []byte, excess int64) []byte {
	var a money.Account
	var version uint64
	if record != nil {
		version = DecodeAccount(key, record, &a)
	}
	a.Available, a.Held = a.Available+excess, a.Held-excess
	record = AppendAccount(nil, &a, version)
	return record
}

// DueOf is the Due of the Effect that stored value under key.
func DueOf(key, value []byte) logclock.Time {
	if len(key) == 0 || value == nil {
		return 0
	}
	switch key[0] {
	case command.NamespaceKey:
		return DecodeItem(key, value).Due()
	case command.NamespaceID:
		if len(value) > 0 && State(value[0]) == StateHeld {
			d := DecisionOf(key, value)
			return d.Due()
		}
	case command.NamespaceRefunds, command.NamespaceRepaid:
		return DecodeRefunds(key, value).CheckAt
	case command.NamespaceEnded:
		return DecodeSinceEnd(key, value).CheckAt
	case command.NamespaceStream:
		return DecodeStream(key, value).ForgetAt
	case trail.Namespace:
		return DecodeTrail(key, value).CheckAt
	}
	return 0
}

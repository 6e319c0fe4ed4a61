package schema

import (
	"github.com/cespare/xxhash/v2"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/posting"
)

// The record of an account is whether it is unlimited, its available and its held. Since format.Third a field follows:
//
//	field = version, [flags, [floor], [limits], asset]
//
// The version is the number of the last posting that changed the account. It makes every record
// differ from all earlier ones, which WATCH relies on. A posting thus has all that the record needs.
const ledgerTag = 1

// The bits of the flags, above the posting.State. All are zero for most accounts, and are then left out.
const (
	termsStateMask = 3
	termsPredates  = 1 << 2
	termsAltered   = 1 << 3 // it is unlimited and was not opened so, or the reverse
	termsFloor     = 1 << 4
	termsLimits    = 1 << 5 // since format.Fifth
)

// DecodeAccount fills in a from a record, which must not be nil. The version is zero for a record from before format.Third.
func DecodeAccount(key, record []byte, a *money.Account) (version uint64) {
	// Every payment decodes two of these, so it is done without a codec.Reader, which takes three times as long.
	available, at := codec.IntAt(record, 1)
	held, at := codec.IntAt(record, at)
	if at > len(record) {
		panicMalformed(key, record)
	}
	t := &a.Terms
	a.Name, a.Available, a.Held, *t, a.Limits = key[1:], available, held, posting.Terms{}, posting.Limits{}
	t.Unlimited, t.OpenedUnlimited, t.Predates = record[0] != 0, record[0] != 0, at == len(record)
	if at == len(record) {
		return 0
	}
	field := codec.FinalShortField(record[at:], ledgerTag)
	if version, at = codec.UintAt(field, 0); at > len(field) {
		panicMalformed(key, record)
	}
	if at < len(field) && !readTerms(field[at:], a) {
		panicMalformed(key, record)
	}
	return version
}

func readTerms(b []byte, a *money.Account) (ok bool) {
	flags, t, at := b[0], &a.Terms, 1
	t.State, t.Predates, t.OpenedUnlimited = posting.State(flags&termsStateMask), flags&termsPredates != 0, t.Unlimited != (flags&termsAltered != 0)
	if flags&termsFloor != 0 {
		t.Floor, at = codec.IntAt(b, at)
	}
	if flags&termsLimits != 0 {
		at = a.Limits.ReadAt(b, at)
	}
	if at > len(b) || flags >= 2*termsLimits {
		return false
	}
	t.Asset, ok = posting.AssetOf(b[at:])
	return ok
}

func AppendAccount(b []byte, a *money.Account, version uint64) []byte {
	t := &a.Terms
	b = codec.AppendInt(codec.AppendInt(codec.AppendBool(b, t.Unlimited), a.Available), a.Held)
	if version == 0 {
		return b
	}
	field, flags := codec.AppendUint(codec.BeginSoleField(b, ledgerTag), version), byte(t.State)
	if t.Predates {
		flags |= termsPredates
	}
	if t.Unlimited != t.OpenedUnlimited {
		flags |= termsAltered
	}
	if t.Floor != 0 {
		flags |= termsFloor
	}
	if a.Limits.Any() {
		flags |= termsLimits
	}
	if asset := t.Asset.Bytes(); flags != 0 || len(asset) > 0 {
		if field = append(field, flags); flags&termsFloor != 0 {
			field = codec.AppendInt(field, t.Floor)
		}
		if flags&termsLimits != 0 {
			field = a.Limits.Append(field)
		}
		field = append(field, asset...)
	}
	return codec.EndSoleField(field, len(b))
}

// ChargedAccountBytes is the length of the record that format.Second would have had.
func ChargedAccountBytes(a *posting.Balances) int {
	return 1 + command.IntBytes(a.Available) + command.IntBytes(a.Held)
}

// Opening is the record of how an account was opened. One that is all zero is not stored.
//
//	record = balance, floor, [to hold, [limits]]
type Opening struct {
	command.Opening
	ToHold int64          // how much of an imported account's balance was to be set aside by its holds
	Limits posting.Limits // since format.Sixth
}

func DecodeOpening(key, record []byte) (o Opening) {
	if record == nil {
		return o
	}
	r := codec.NewReader(record)
	if o.Balance, o.Floor = r.Int(), r.Int(); r.Len() > 0 {
		o.ToHold = r.Int()
	}
	if limits := r.Rest(); len(limits) > 0 && o.Limits.ReadAt(limits, 0) != len(limits) {
		r.Fail()
	}
	MustBeWhole(r, key, record)
	return o
}

func (o *Opening) Encode() []byte {
	record := codec.AppendInt(codec.AppendInt(nil, o.Balance), o.Floor)
	if o.ToHold != 0 || o.Limits.Any() {
		record = codec.AppendInt(record, o.ToHold)
	}
	if o.Limits.Any() {
		record = o.Limits.Append(record)
	}
	return record
}

// AccountOf decodes the sound record of an account. It also gives the number of the account's last posting, or zero if it has had none.
func AccountOf(key, record []byte) (a money.Account, lastPosting uint64) {
	lastPosting = DecodeAccount(key, record, &a)
	return a, lastPosting
}

// AccountRecord reverses AccountOf, for an account without limits.
func AccountRecord(b posting.Balances, t posting.Terms, lastPosting uint64) []byte {
	return AppendAccount(nil, &money.Account{Balances: b, Terms: t}, lastPosting)
}

// AccountDigest stands for the record of an account, or for its absence, and is never zero.
// The record has a version, so the digest changes even if the balance comes back to what it was.
func AccountDigest(record []byte) int64 { return int64(xxhash.Sum64(record) | 1) }

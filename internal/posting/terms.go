package posting

import "strconv"

// Terms is all that an account's record holds besides its balances and its Limits. It is comparable, and has no pointers.
// The zero value is an open account that has no asset and may not go below zero.
type Terms struct {
	Floor     int64 // the least that a debit may leave available; zero if Unlimited
	Asset     Asset
	State     State
	Unlimited bool // the account has no floor
	Predates  bool // the account was opened before postings began, so it has no Open posting
	// OpenedUnlimited tells that the account had no floor when it was opened, whatever it has now.
	OpenedUnlimited bool
}

// AppendFloor appends the floor as clients see it.
func (t *Terms) AppendFloor(b []byte) []byte {
	if t.Unlimited {
		return append(b, "none"...)
	}
	return strconv.AppendInt(b, t.Floor, 10)
}

// State says which movements an account takes. The numbers are stored.
type State uint8

// The states of an account.
const (
	StateOpen State = iota
	StateNoDebit
	StateFrozen
	StateClosed
)

var stateNames = [...]string{"open", "nodebit", "frozen", "closed"}

// String is the state as clients see it.
func (s State) String() string { return stateNames[s] }

// Asset is the code of a currency or another unit. The zero value is no asset.
type Asset struct {
	code   [MaxAssetBytes]byte
	length uint8
}

// AssetOf converts a code, and reports whether it is short enough.
func AssetOf(code []byte) (a Asset, ok bool) {
	a.length = uint8(copy(a.code[:], code))
	return a, len(code) <= MaxAssetBytes
}

// Bytes is the code. It refers to the memory of a.
func (a *Asset) Bytes() []byte { return a.code[:a.length] }

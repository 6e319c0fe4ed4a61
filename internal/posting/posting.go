// Package posting defines the ledger's unit of history, and the blocks in which
// the log, the stores and backups keep it. It does no I/O.
//
// A posting records one change of an account or a hold, together with the balances
// just after it. The cluster numbers its postings from 1, without gaps. A block holds
// the postings of consecutive commands, never part of a command, and decodes by itself.
// journal/entry-layout.md gives the reasons for the layout.
package posting

// Limits on the texts in a posting.
const (
	MaxMemoBytes  = 256
	MaxAssetBytes = 16
	MaxRefBytes   = 64
)

// Kind says what a posting did. The numbers are stored, so add new ones only at the end.
type Kind uint8

// The kinds of posting.
const (
	Open     Kind = iota + 1 // sets the balance of To
	Alter                    // changes the terms of To
	Transfer                 // moves available money from From to To
	Hold                     // moves money of From from available to held
	Capture                  // moves held money of From to the available money of To
	Release                  // moves money of From from held back to available
	Expire                   // does the same, because the hold's deadline has passed
)

var kindNames = [...]string{Open: "open", Alter: "alter", Transfer: "transfer", Hold: "hold", Capture: "capture", Release: "release", Expire: "expire"}

// String is the kind as clients see it.
func (k Kind) String() string { return kindNames[k] }

// ChangesFrom reports whether such a posting has the payer's balances, and so stands in the payer's statement.
func (k Kind) ChangesFrom() bool { return k >= Transfer }

// ChangesTo reports whether such a posting has the payee's balances, and so stands in the payee's statement.
func (k Kind) ChangesTo() bool { return k <= Transfer || k == Capture }

// Link says which other id a command names.
type Link uint8

// The kinds of link.
const (
	NoLink     Link = iota
	LinkHold        // the hold that a POST draws on, or that an ADJUST changes
	LinkRefund      // the original that a POST refunds
)

// Command is what all the postings of one command have in common.
type Command struct {
	ID, User, Memo []byte // empty where there is none
	Link           Link
	Other          []byte // the id that Link refers to

	// The rest is since format.Fifth.
	Ref   []byte // empty if there is none
	Parts uint32 // how many postings the command made, or zero if that was only one
	// Origin is the number of an earlier posting, which the command's ids no longer lead to once they are forgotten. For a payment
	// by a hold of format.Fifth, that posting granted the hold. For a refund of a forgotten id, the original began with it. Otherwise it is zero.
	Origin uint64
}

// Side is one of a posting's two accounts. If the posting's kind does not change that account, only Name is set.
type Side struct {
	Name []byte
	Balances
	Terms  Terms
	Limits Limits
}

// Balances is the money in an account.
type Balances struct{ Available, Held int64 }

// Posting is one change of an account or a hold. An Open or an Alter has no From.
type Posting struct {
	Cursor Cursor
	Command
	StartsCommand bool   // it is the first posting of its command in its block
	Part          uint32 // which of the Parts it is, from 1; zero if Parts is
	Kind          Kind
	Amount        int64 // for Open, the balance, which may be negative
	From, To      Side  // as they are just after this posting
}

// Asset is that of the posting's accounts. Both always have the same.
func (p *Posting) Asset() *Asset {
	if p.Kind.ChangesFrom() {
		return &p.From.Terms.Asset
	}
	return &p.To.Terms.Asset
}

// The index of statements lists a posting under the keys of the accounts that it changes, and under that of its
// reference. Such a key is one of these bytes, and then the name or the reference. No record has the key of a reference.
const (
	AccountNamespace = 'a'
	RefNamespace     = 'n'
)

// IsListKey reports whether a key is that of an account or of a reference.
func IsListKey(key []byte) bool {
	return len(key) > 0 && key[0] == AccountNamespace || IsRefKey(key)
}

// IsRefKey reports whether a key is that of a reference.
func IsRefKey(key []byte) bool { return len(key) > 1 && key[0] == RefNamespace }

// ListedUnder reports whether the posting stands in the list of such a key.
func (p *Posting) ListedUnder(key []byte) bool {
	if IsRefKey(key) {
		return string(p.Ref) == string(key[1:])
	}
	return p.Concerns(key[1:])
}

// Accounts yields the names of the one or two accounts in whose statements the posting stands.
func (p *Posting) Accounts(yield func(name []byte) bool) {
	if p.Kind.ChangesFrom() && !yield(p.From.Name) {
		return
	}
	if p.Kind.ChangesTo() {
		yield(p.To.Name)
	}
}

// Concerns reports whether the posting stands in the statement of an account.
func (p *Posting) Concerns(account []byte) bool {
	return p.Kind.ChangesFrom() && string(p.From.Name) == string(account) || p.Kind.ChangesTo() && string(p.To.Name) == string(account)
}

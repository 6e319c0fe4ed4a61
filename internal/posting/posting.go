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
	StartsCommand bool // it is the first posting of its command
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

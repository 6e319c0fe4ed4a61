package load

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"time"
)

// Account numbers one of the run's accounts.
type Account uint32

// Name is the account's name in the cluster.
func (a Account) Name(prefix string) string { return prefix + strconv.Itoa(int(a)) }

// ID names a transfer or a hold. It is sent in hexadecimal.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Balance is what BALANCE says of one account.
type Balance struct{ Available, Held int64 }

// Kind is a request's command.
type Kind uint8

// The kinds.
const (
	Transfer Kind = iota
	Hold
	Capture
	Release
	Repeat // of a transfer that was answered long ago
	Set
	Read
	Get
	Lookup // of a hold that should have expired
)

func (k Kind) String() string {
	return [...]string{"TRANSFER", "HOLD", "CAPTURE", "RELEASE", "TRANSFER", "SET", "BALANCE", "GET", "LOOKUP"}[k]
}

// Pays is true of the writes that move money.
func (k Kind) Pays() bool { return k <= Release }

// Writes is true of those, of repeats, and of the writes of plain keys.
func (k Kind) Writes() bool { return k < Read }

// Outcome is what came of one attempt.
type Outcome uint8

// The outcomes. After those from Unavailable on, the request is sent again.
const (
	Answered    Outcome = iota // see Value or Text
	NoFunds                    // the id is spent, and nothing moved
	Unexpected                 // an error or a reply that this load can never earn; see Text
	Unavailable                // this attempt had no effect
	Unknown                    // it may have
	Lost                       // the connection broke; it may have
	TimedOut                   // the client stopped waiting; it may have
)

// maxWide is the most accounts in one read.
const maxWide = 4

const (
	// holdLife is the EX of the holds that are left to expire.
	holdLife = time.Second
	// longHoldLife is the EX of a long hold, which no run reaches. The other holds have none.
	longHoldLife = 7 * 24 * time.Hour
)

// Request is one command, and its latest attempt.
type Request struct {
	Kind  Kind
	Entry string // whose client made it

	// Of the kinds that have an id. Every step of a hold carries that hold's.
	ID       ID
	From, To Account
	Amount   int64
	Expires  bool
	Captured int64 // of a Capture: at most Amount
	Original ID    // of a Transfer that is a refund

	// Since Hooks.Began. A write took effect, if at all, between FirstSent and
	// the Done of its last attempt.
	Due, FirstSent, Sent, Done time.Duration

	Attempt int // from 1
	Outcome Outcome
	Value   int64  // the answer to a write
	Text    string // an error, the state that a Lookup found, or the answer to a Get or Set

	source  *source
	long    bool        // of a Hold that is to stay open
	inDoubt bool        // some attempt may have taken effect
	first   firstAnswer // of a Repeat
	plain   keyVersion  // what a Set writes, or the least that a Get must find
	value   string      // of a Set

	serial   uint64 // of ID, in its source's roll
	wide     int    // how many of each array are in use
	accounts [maxWide]Account
	balances [maxWide]Balance
	before   [maxWide]certainty // of the accounts, or of the payer, before FirstSent
}

// Accounts is what a Read asks for.
func (r *Request) Accounts() []Account { return r.accounts[:r.wide] }

// step is the next request of a hold.
func (r *Request) step(kind Kind) Request {
	return Request{Kind: kind, Entry: r.Entry, ID: r.ID, From: r.From, To: r.To, Amount: r.Amount, Expires: r.Expires, serial: r.serial, source: r.source}
}

// refund gives back all of a transfer. It has no id yet.
func (r *Request) refund() Request {
	return Request{Kind: Transfer, Entry: r.Entry, Original: r.ID, From: r.To, To: r.From, Amount: r.Amount, source: r.source}
}

func (r *Request) isRefund() bool { return r.Original != ID{} }

// hasRef reports whether the payment has a reference, which is its id again. A refund inherits one.
func (r *Request) hasRef() bool { return r.source != nil && r.source.run.Refs }

// isPost reports whether the request is sent as a POST.
func (r *Request) isPost() bool {
	return r.isRefund() || (r.Kind == Transfer || r.Kind == Repeat) && r.hasRef()
}

// life is the EX of a hold, or zero.
func (r *Request) life() time.Duration {
	switch {
	case r.Expires:
		return holdLife
	case r.long:
		return longHoldLife
	}
	return 0
}

// dispensable is true if nothing is left undone, or unknown, by dropping the request.
func (r *Request) dispensable() bool {
	switch r.Kind {
	case Transfer, Hold, Set:
		return !r.inDoubt
	case Repeat, Read, Get:
		return true
	}
	return false
}

func (r *Request) describe(prefix string) string {
	what := fmt.Sprintf("%s %s (%d from %s to %s)", r.Kind, r.ID, r.Amount, r.From.Name(prefix), r.To.Name(prefix))
	if r.Kind == Get || r.Kind == Set {
		what = fmt.Sprintf("%s %skey:%d", r.Kind, prefix, r.plain.key)
	} else if r.Kind == Read {
		what = r.Kind.String()
		for _, a := range r.Accounts() {
			what += " " + a.Name(prefix)
		}
	}
	return fmt.Sprintf("%s at %s, attempt %d, from %.3f s to %.3f s", what, r.Entry, r.Attempt, r.FirstSent.Seconds(), r.Done.Seconds())
}

// Command is the request in the Redis protocol.
func (r *Request) Command(prefix string) []byte { return r.encode(nil, prefix) }

// encode appends the command in the Redis protocol.
func (r *Request) encode(b []byte, prefix string) []byte {
	switch r.Kind {
	case Read:
		b = appendCommand(b, "BALANCE", r.wide)
		for _, a := range r.Accounts() {
			b = appendNumber(b, prefix, int64(a))
		}
		return b
	case Get:
		return appendKey(appendCommand(b, "GET", 1), prefix, r.plain.key)
	case Set:
		return appendText(appendKey(appendCommand(b, "SET", 2), prefix, r.plain.key), r.value)
	case Transfer, Hold, Repeat:
		life, refWords := r.life(), 0
		if r.hasRef() {
			refWords = 2
		}
		switch {
		case r.isRefund():
			b = appendID(appendCommand(b, "POST", 7), r.ID)
			b = appendText(appendID(appendText(b, "REFUND"), r.Original), "LEGS")
		case r.isPost():
			b = appendID(appendCommand(b, "POST", 7), r.ID)
			b = appendText(appendID(appendText(b, "REF"), r.ID), "LEGS")
		case life > 0:
			b = appendID(appendCommand(b, r.Kind.String(), 6+refWords), r.ID)
		default:
			b = appendID(appendCommand(b, r.Kind.String(), 4+refWords), r.ID)
		}
		b = appendNumber(appendNumber(b, prefix, int64(r.From)), prefix, int64(r.To))
		if b = appendNumber(b, "", r.Amount); life > 0 {
			b = appendNumber(appendText(b, "EX"), "", int64(life/time.Second))
		}
		if r.Kind == Hold && r.hasRef() {
			b = appendID(appendText(b, "REF"), r.ID)
		}
		return b
	case Capture:
		if r.Captured < r.Amount {
			return appendNumber(appendID(appendCommand(b, "CAPTURE", 2), r.ID), "", r.Captured)
		}
	}
	return appendID(appendCommand(b, r.Kind.String(), 1), r.ID)
}

// decode reads the reply. After an error the connection is of no more use.
func (r *Request) decode(c *conn) (err error) {
	r.Outcome, r.Text = Answered, ""
	switch r.Kind {
	case Read:
		err = c.readBalances(r.wide, func(n int, b Balance, exists bool) {
			if r.balances[n] = b; !exists {
				r.Outcome, r.Text = Unexpected, "nil, for an account that was opened"
			}
		})
	case Lookup:
		r.Text, err = c.readField("state")
	case Get, Set:
		r.Text, err = c.readScalar()
	default:
		r.Value, err = r.readValue(c)
	}
	if err != nil {
		r.Outcome, r.Text = outcomeOf(err), err.Error()
	}
	if _, inStep := err.(errorReply); inStep {
		return nil
	}
	return err
}

// readValue reads the answer to a payment. That of a POST is a receipt, with the payer's balance.
func (r *Request) readValue(c *conn) (int64, error) {
	if !r.isPost() {
		return c.readNumber(':')
	}
	text, err := c.readField("balance")
	if err != nil {
		return 0, err
	}
	balance, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, malformed([]byte(text))
	}
	return balance, nil
}

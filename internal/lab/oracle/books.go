package oracle

import "slices"

// This file restates the ledger's rules, as docs/commands.md gives them: assets, floors, states, POST,
// ADJUST, ALTER, and the postings that each makes. Like the other models, it shares no code with the servers.

// books is all that a round's orders can touch. Its zero value is a new round's.
type books struct {
	opened   bool
	accounts [bookAccounts]bookAccount
	ids      [roundIDs]bookID
}

const (
	bookAccounts = roundAccounts + 1
	// foreignAccount is the only one with another asset.
	foreignAccount = bookAccounts - 1
)

type bookAccount struct {
	available, held, floor int
	state                  string
	newest                 bookPosting
}

type bookPosting struct {
	kind, id string
	amount   int
}

// bookID is what has become of an id. Porcupine keeps many states, so its numbers are small.
type bookID struct {
	refusal         string
	state           idState // of anything but a hold, posted once it is decided
	balance, amount int16   // of its receipt
	held            int16   // what is left of a hold, or was when it ended
	refundable      int16   // what its first leg has paid, less the refunds
	original        bool
	endedByOrder    bool // a POST or ADJUST ended the hold
}

func assetOf(account int) string {
	if account == foreignAccount {
		return "EUR"
	}
	return "USD"
}

func (a *bookAccount) takesCredit(force bool) bool {
	return a.state != "closed" && (force || a.state != "frozen")
}

func (a *bookAccount) takesDebit(force bool) bool {
	return a.takesCredit(force) && (force || a.state != "nodebit")
}

// refusalsByRank is the order in which one of several reasons is chosen.
var refusalsByRank = []string{"NOACCOUNT", "WRONGASSET", "NOHOLD", "SETTLED", "NOORIGINAL", "BLOCKED", "EXCEEDS", "NOFUNDS", "NOTEMPTY"}

// attempt carries out an order on a copy of the books, and collects every reason to refuse it.
type attempt struct {
	books
	order
	reasons []string
}

func (a *attempt) require(condition bool, refusal string) {
	if !condition {
		a.reasons = append(a.reasons, refusal)
	}
}

// decide gives an order's answer, which is the same every time but for the receipt's last field.
func (o order) decide(b *books) any {
	d, replayed := &b.ids[o.id], 1
	if d.state == unused {
		replayed = 0
		a := attempt{books: *b, order: o}
		a.run()
		if n := slices.IndexFunc(refusalsByRank, func(r string) bool { return slices.Contains(a.reasons, r) }); n >= 0 {
			*d = bookID{state: posted, refusal: refusalsByRank[n]}
		} else {
			*b = a.books
		}
	}
	switch {
	case d.state == forestalled:
		return "SETTLED"
	case d.refusal != "":
		return d.refusal
	case o.verb == "HOLD":
		return d.balance
	case o.verb == "ALTER":
		return []any{d.balance, replayed}
	}
	return []any{d.balance, d.amount, replayed}
}

func (a *attempt) run() {
	first, d := a.legs[0], &a.ids[a.id]
	a.require(a.opened || a.verb == "ADJUST", "NOACCOUNT")
	d.state, d.amount = posted, int16(first.amount)
	switch a.verb {
	case "HOLD":
		a.require(assetOf(first.from) == assetOf(first.to), "WRONGASSET")
		a.reserve(first.amount)
		d.state, d.held = held, d.amount
	case "ADJUST":
		a.adjust()
	case "ALTER":
		account := &a.accounts[first.from]
		a.require(a.state != "closed" || account.available == 0 && account.held == 0, "NOTEMPTY")
		account.floor, account.state, account.newest = a.floor, a.state, bookPosting{kind: "alter", id: a.name}
	case "POST":
		a.post()
	}
	d.balance = int16(a.accounts[first.from].available)
}

// debit takes available money, for a transfer or a hold.
func (a *attempt) debit(account, amount int) {
	payer := &a.accounts[account]
	a.require(payer.takesDebit(a.force), "BLOCKED")
	payer.available -= amount
	a.require(amount == 0 || a.force || payer.available >= payer.floor, "NOFUNDS")
}

func (a *attempt) reserve(amount int) {
	first := a.legs[0]
	if amount > 0 {
		a.require(a.accounts[first.to].takesCredit(false), "BLOCKED")
		a.debit(first.from, amount)
	}
	payer := &a.accounts[first.from]
	payer.held, payer.newest = payer.held+amount, bookPosting{"hold", a.name, amount}
}

// openHold is the hold that the order names.
func (a *attempt) openHold() *bookID {
	hold := &a.ids[a.other]
	a.require(hold.state != unused && hold.refusal == "", "NOHOLD")
	a.require(hold.state == held, "SETTLED")
	return hold
}

func (a *attempt) adjust() {
	first, hold := a.legs[0], a.openHold()
	if more := first.amount - int(hold.held); more >= 0 {
		a.reserve(more)
	} else {
		a.release(a.name, first.from, -more)
	}
	if hold.held = int16(first.amount); hold.held == 0 {
		hold.state, hold.endedByOrder = released, true
	}
}

func (a *attempt) post() {
	hold, d := new(bookID), &a.ids[a.id]
	switch a.option {
	case "HOLD":
		hold = a.openHold()
	case "REFUND":
		original := &a.ids[a.other]
		a.require(original.original, "NOORIGINAL")
		original.refundable -= int16(a.legs[0].amount)
		a.require(original.refundable >= 0, "EXCEEDS")
	}
	for n, l := range a.legs {
		payer := &a.accounts[l.from]
		if l.amount == all {
			l.amount = max(payer.available-max(payer.floor, 0), 0)
		}
		if n == 0 {
			d.amount, d.refundable, d.original = int16(l.amount), int16(l.amount), a.option != "REFUND"
		}
		a.require(assetOf(l.from) == assetOf(l.to), "WRONGASSET")
		a.require(payer.takesCredit(a.force) && a.accounts[l.to].takesCredit(a.force), "BLOCKED")
		drawn := min(l.amount, int(hold.held)) // all legs of an order have one payer
		if drawn > 0 {
			payer.held, hold.held = payer.held-drawn, hold.held-int16(drawn)
			a.credit(l, bookPosting{"capture", a.name, drawn})
		}
		if rest := l.amount - drawn; rest > 0 || drawn == 0 {
			a.debit(l.from, rest)
			a.credit(l, bookPosting{"transfer", a.name, rest})
		}
	}
	if a.option == "HOLD" && (!a.keep || hold.held == 0) {
		a.release(a.name, a.legs[0].from, int(hold.held))
		hold.state, hold.endedByOrder = captured, true
	}
}

func (b *books) credit(l leg, p bookPosting) {
	b.accounts[l.to].available += p.amount
	b.accounts[l.from].newest, b.accounts[l.to].newest = p, p
}

func (b *books) release(id string, account, amount int) {
	if payer := &b.accounts[account]; amount > 0 {
		payer.available, payer.held, payer.newest = payer.available+amount, payer.held-amount, bookPosting{"release", id, amount}
	}
}

// settle is a CAPTURE or a RELEASE of the hold that o made.
func (o order) settle(b *books, outcome idState) any {
	d, first := &b.ids[o.id], o.legs[0]
	switch {
	case outcome == released && (d.state == unused || d.state == forestalled):
		d.state = forestalled
		return 0
	case d.state == unused || d.refusal != "":
		return "NOHOLD"
	case d.state == held && outcome == released:
		d.state = released
		b.release(o.name, first.from, int(d.held))
	case d.state == held && !(b.accounts[first.from].takesCredit(false) && b.accounts[first.to].takesCredit(false)):
		return "BLOCKED"
	case d.state == held:
		d.state, d.original, d.refundable = captured, true, d.held
		b.accounts[first.from].held -= int(d.held)
		b.credit(first, bookPosting{"capture", o.name, int(d.held)})
	case d.state != outcome || d.endedByOrder:
		return "SETTLED"
	}
	return d.held
}

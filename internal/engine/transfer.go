package engine

// transfer posts all the legs or none, and records the outcome under the id. An
// overflow is no outcome: it leaves the id unspent.
func (m *machine) transfer(o operation, arguments fingerprint) Reply {
	id := o.keys.bytes()
	if first := m.decision(id); first.state != stateUnknown {
		return first.repeat(arguments)
	}
	before := m.changes.save()
	d := decision{arguments: arguments}
	d.state, d.balance = m.post(o.keys, o.numbers)
	if d.state != statePosted {
		m.changes.rollBack(before)
		// Searched for only now, so that a good transfer reads each account once.
		if !m.allExist(o.keys) {
			d.state = stateNoAccount
		}
	}
	if d.state == stateUnknown {
		return replyMoneyOverflow
	}
	m.decide(id, d)
	return d.outcome()
}

// post applies legs in order until one fails; an overflow gives stateUnknown.
// The balance is what the first payer has available after the last leg.
func (m *machine) post(accounts, amounts list) (outcome state, balance int64) {
	var firstPayer []byte
	for accounts.left > 0 {
		from, to, amount := accounts.bytes(), accounts.bytes(), amounts.number()
		payer, payee := m.account(from), m.account(to)
		switch {
		case !payer.exists || !payee.exists:
			return stateNoAccount, 0
		case !payer.affords(amount):
			return stateNoFunds, 0
		case !payer.debit(amount) || !payee.credit(amount):
			return stateUnknown, 0
		}
		m.putAccount(from, payer)
		m.putAccount(to, payee)
		if firstPayer == nil || string(from) == string(firstPayer) {
			firstPayer, balance = from, payer.available
		} else if string(to) == string(firstPayer) {
			balance = payee.available
		}
	}
	return statePosted, balance
}

func (m *machine) allExist(accounts list) bool {
	for accounts.left > 0 {
		if m.read(accounts.bytes()) == nil {
			return false
		}
	}
	return true
}

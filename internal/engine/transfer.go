package engine

// transfer posts all the legs or none, and records the outcome under the id. An
// overflow is no outcome: it leaves the id unspent.
func (m *machine) transfer(o operation, arguments fingerprint) Reply {
	id := o.keys.bytes()
	if first := m.decision(id); first.state != stateUnknown {
		return first.repeat(arguments, o.keys)
	}
	before := m.changes.save()
	d := decision{arguments: arguments}
	d.state, d.result = m.post(o.keys, o.numbers)
	if d.state != statePosted {
		m.changes.rollBack(before)
		// Searched for only now, so that a good transfer reads each account once.
		if place, found := m.firstUnknown(o.keys); found {
			d.state, d.result = stateNoAccount, place
		}
	}
	if d.state == stateUnknown {
		return replyMoneyOverflow
	}
	m.decide(id, d)
	return d.outcome(o.keys)
}

// post applies legs in order until one fails; an overflow gives stateUnknown.
// The result is what the first payer has available after the last leg, or the place of the payer that lacks funds.
func (m *machine) post(accounts, amounts list) (outcome state, result int64) {
	var firstPayer []byte
	var balance int64
	for place := int64(0); accounts.left > 0; place += 2 {
		from, to, amount := accounts.bytes(), accounts.bytes(), amounts.number()
		payer, payee := m.account(from), m.account(to)
		switch {
		case !payer.exists || !payee.exists:
			return stateNoAccount, 0
		case !m.canPay(payer, amount):
			return stateNoFunds, place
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

func (m *machine) firstUnknown(accounts list) (place int64, found bool) {
	for ; accounts.left > 0; place++ {
		if m.read(accounts.bytes()) == nil {
			return place, true
		}
	}
	return 0, false
}

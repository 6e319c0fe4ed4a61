package engine

// MayPay reports whether a write may move money between accounts. Opening an account does not count.
func (c Command) MayPay() (pays bool) {
	c.eachPart(func(o operation) { pays = pays || o.code == opEval || o.code.ofMoney() && o.code != opOpen })
	return pays
}

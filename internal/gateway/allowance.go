package gateway

import "holdout/internal/engine"

// Bulk loads keep to the pace of the slowest voter's stores, and payments do not: a site that cannot keep up
// with those loses its vote instead. A connection keeps its order, so slowing any write delays the payments behind it.
// Therefore a connection is a bulk load only once it has written more than an allowance since its last payment.

// fullAllowance lets the largest write pass, and is all that a load gains by a stray payment, or by borrowing a connection that used to pay.
const fullAllowance = engine.MaxLogBytes

// allowance is the cost, in bytes, of the other writes that a connection may still send without being slowed.
type allowance int

// pays reports whether a request is a payment. Only its size tells a script that pays from one that loads data.
func (r *request) pays() bool {
	return r.Write && r.Command.MayPay() && (r.Cost.Fixed <= ordinaryScriptBytes || !r.Command.HasScript())
}

// noteArrival lets the writes ahead of a connection's first payment go, although that has yet to leave.
func (a *allowance) noteArrival(r *request) {
	if r.payment {
		*a = fullAllowance
	}
}

// passStores reports whether the next request may go on to its other gate. A bulk load takes some room in the stores' window at once,
// or any number of connections could be admitted to the same room. It takes the rest as it leaves, which may be seconds later.
func (p *pipeline) passStores(r *request) bool {
	if !r.Write || r.payment || r.Price.Free || r.stored > 0 || r.Price.Bytes <= int(p.allowance) {
		return true
	}
	g := &p.shard.gates.stores
	if !g.pass(p, r) {
		return false
	}
	r.stored = int32(min(r.Price.Bytes, ordinaryBytes))
	g.window.Add(int(r.stored))
	return true
}

func (a *allowance) noteDeparture(r *request) {
	if r.payment {
		*a = fullAllowance
	} else if r.Write {
		*a = max(*a-allowance(r.Price.Bytes), 0)
	}
}

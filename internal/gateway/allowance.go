package gateway

import "holdout/internal/engine"

// While a voter's store is behind, bulk loads are slowed to its pace, and payments are not: a site that cannot keep up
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

// covers reports whether a write may leave although the stores are behind.
func (a allowance) covers(r *request) bool { return r.payment || r.Price.Bytes <= int(a) }

// noteDeparture keeps count even while no store is behind, since one can be seconds behind at its next report.
func (a *allowance) noteDeparture(r *request) {
	if r.payment {
		*a = fullAllowance
	} else if r.Write {
		*a = max(*a-allowance(r.Price.Bytes), 0)
	}
}

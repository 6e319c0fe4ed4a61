package load

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// The first accounts are set aside, and take part only when they are hot.
const (
	// HotPayer is opened empty. Once it has run dry, it is topped up a little more slowly than it pays.
	HotPayer Account = iota
	// HotPayee only receives.
	HotPayee
	firstOrdinary
)

const (
	openingBalance = 1_000_000
	maxAmount      = 100
	// One in topUpEvery of the hot payer's payments is to it instead, and topUpFactor
	// times what a payment costs it. So about one in nine of the others is refused.
	topUpEvery  = 10
	topUpFactor = 8
	// Of ten holds, one expires, two are released, two are captured in part and five whole.
	expiringHolds, releasedHolds, partialHolds, allHolds = 1, 2, 2, 10
)

func openingBalanceOf(a Account) int64 {
	if a == HotPayer {
		return 0
	}
	return openingBalance
}

// openingOptions gives an account limits, if the run has any. An ordinary one would have to spend its balance a hundred times to reach them.
func (o *Options) openingOptions(a Account) []string {
	const vast = "100000000000000"
	switch {
	case !o.Limits:
		return nil
	case a < firstOrdinary:
		return []string{"DAILY", vast, "MONTHLY", vast, "CEILING", vast}
	}
	return []string{"DAILY", "99999999", "MONTHLY", "99999999", "CEILING", vast, "ZONE", "+05:30"} // any of them may become a hot merchant
}

// hotAccounts is what all the traffic of one run shares.
type hotAccounts struct {
	merchantSeed uint64
	// payerRanDry is set when the hot payer is first refused. It gets no top-up until then,
	// so every run brings it to zero, whatever earlier runs have left in it.
	payerRanDry atomic.Bool
}

// traffic makes up requests. It is not safe for concurrent use.
type traffic struct {
	*Options
	random *rand.Rand
	roll   *roll
	hot    *hotAccounts
}

func newTraffic(o *Options, hot *hotAccounts) *traffic {
	var seed [32]byte
	cryptorand.Read(seed[:]) // never fails
	return &traffic{o, rand.New(rand.NewChaCha8(seed)), newRoll(), hot}
}

func (t *traffic) chance(share float64) bool { return share > 0 && t.random.Float64() < share }

func (t *traffic) ordinary(dice uint64) Account {
	return firstOrdinary + Account(dice%uint64(t.Accounts-int(firstOrdinary)))
}

func (t *traffic) anyone() Account { return t.ordinary(t.random.Uint64()) }

// partner picks another ordinary account, on the same side of the circle.
func (t *traffic) partner(a Account) Account {
	first, end := int(firstOrdinary), t.Accounts
	if int(a) < t.Circle {
		end = min(end, t.Circle)
	} else {
		first = max(first, t.Circle)
	}
	for {
		if other := Account(first + t.random.IntN(end-first)); other != a {
			return other
		}
	}
}

// merchant picks from the hot set, whose members are replaced one at a time.
func (t *traffic) merchant(at time.Duration) Account {
	retired := uint64(at.Seconds() / t.MerchantLife.Seconds() * float64(t.Merchants))
	var scramble rand.PCG
	scramble.Seed(t.hot.merchantSeed, retired+t.random.Uint64N(uint64(t.Merchants)))
	return t.ordinary(scramble.Uint64())
}

// payment fills in a transfer or a hold.
func (t *traffic) payment(r *Request) {
	t.roll.draw(r)
	r.Kind, r.Amount = Transfer, 1+t.random.Int64N(maxAmount)
	switch dice := t.random.Float64(); {
	case dice < t.MerchantShare:
		r.To = t.merchant(r.Due)
	case dice < t.MerchantShare+t.HotPayee:
		r.To = HotPayee
	default:
		r.To = t.anyone()
	}
	r.From = t.partner(r.To)
	if t.chance(t.HotPayer) {
		if t.hot.payerRanDry.Load() && t.random.IntN(topUpEvery) == 0 {
			r.From, r.To, r.Amount = t.partner(HotPayer), HotPayer, t.topUp(r.Amount)
			return
		}
		if r.From = HotPayer; t.Circle > 0 && int(r.To) >= t.Circle {
			r.To = t.partner(HotPayer)
		}
	}
	if t.chance(t.Holds) {
		r.Kind, r.Expires = Hold, t.random.IntN(allHolds) < expiringHolds
		r.long = !r.Expires && t.chance(t.LongHolds)
	}
}

// topUp is what the hot payer receives in place of a payment of amount. It allows for what
// holds give back. Otherwise the payer would grow rich once 28% of the payments were holds.
func (t *traffic) topUp(amount int64) int64 {
	const givenBack = (expiringHolds + releasedHolds + partialHolds/2.0) / allHolds
	return int64(float64(amount*topUpFactor) * (1 - t.Holds*givenBack))
}

// settlement turns a Capture of nothing yet into a hold's last step.
func (t *traffic) settlement(r *Request) {
	switch dice := t.random.IntN(allHolds - expiringHolds); {
	case dice < releasedHolds:
		r.Kind = Release
	case dice < releasedHolds+partialHolds:
		r.Captured = 1 + t.random.Int64N(r.Amount)
	default:
		r.Captured = r.Amount
	}
}

// hotReads is the share of reads that go to the hot set. They are what
// catches a stale read: among millions of accounts, few others have just changed.
const hotReads = 0.02

// read fills in a BALANCE.
func (t *traffic) read(r *Request) {
	r.Kind, r.wide = Read, 1
	if t.chance(t.WideReads) {
		r.wide = 2 + t.random.IntN(maxWide-1)
	}
	for n := range r.wide {
		r.accounts[n] = t.anyone()
	}
	if t.MerchantShare > 0 && t.chance(hotReads) {
		r.accounts[0] = t.merchant(r.Due)
	}
}

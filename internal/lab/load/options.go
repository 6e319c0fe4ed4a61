// Package load moves money through a cluster at a set rate, times every request,
// and checks every answer. It is `holdout bench`, and the load under the drills.
//
// The load is open-loop. Each request has a time at which it is due, whatever
// became of those before it, and its latency runs from then, through all its
// retries, until its final answer. So a stall counts against every request that it held up, sent or not.
//
// The run must be the only user of its accounts. It then knows, at each instant,
// the least and the most that each can hold (see ledger). An answer outside those
// bounds is wrong, and at the end the bounds meet, and every balance is audited.
package load

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// Gateway is where clients connect. An entry point may have several.
type Gateway struct {
	Entry   string
	Address string
	Access  *Access `json:"-"` // nil if it has no keys

	server  int    // that dials it, from 1; or 0 for the machine itself
	network dialer // stands in for TCP in a test; otherwise nil
}

// Options describe a run. Start from DefaultOptions.
type Options struct {
	Gateways []Gateway `json:"-"`
	// From, unless empty, names the entry points at which the load is offered.
	// The other gateways only help to open and audit, and to learn the last outcomes.
	From []string `json:"from,omitempty"`

	// Accounts are named Prefix and a number. Those that exist are used as they are.
	Prefix   string `json:"prefix"`
	Accounts int    `json:"accounts"`
	// Limits gives each account that is opened a daily and a monthly limit, a ceiling and a zone. No run reaches them.
	Limits bool `json:"limits,omitempty"`
	// Refs gives each payment a reference of its own. A transfer is then sent as a POST.
	Refs bool `json:"refs,omitempty"`

	// Rates are per second, in all, and on average shared evenly between the entry points.
	WriteRate float64       `json:"write_rate"`
	ReadRate  float64       `json:"read_rate"`
	Warmup    time.Duration `json:"warmup_ns"` // checked, but left out of the figures
	Duration  time.Duration `json:"duration_ns"`
	Demand
	Clients

	Holds         float64       `json:"holds"`          // share of payments that begin as a hold
	WideReads     float64       `json:"wide_reads"`     // share of reads that span several accounts
	Merchants     int           `json:"merchants"`      // size of the hot set
	MerchantShare float64       `json:"merchant_share"` // of payments that go to the hot set
	MerchantLife  time.Duration `json:"merchant_life_ns"`
	HotPayer      float64       `json:"hot_payer"` // share of payments on one account, which stays near zero
	HotPayee      float64       `json:"hot_payee"` // share of payments to one account
	Keys          float64       `json:"keys"`      // share of writes, and of reads, that are of plain keys
	Repeats       float64       `json:"repeats"`   // share of payments that are an old one again

	// Of the holds that do not expire, the share LongHolds stays open, and of the transfers, the share Refunds is
	// refunded, each after a time that is drawn evenly up to LongestWait. What still waits at the end is sent then.
	// Both are 0 by default, so that results compare with earlier ones. bench/store sets them, since a store
	// writes such records to its files and has to find them there. See journal/store-benchmark.md.
	LongHolds   float64       `json:"long_holds,omitempty"`
	Refunds     float64       `json:"refunds,omitempty"`
	LongestWait time.Duration `json:"longest_wait_ns,omitempty"`

	// StockedKeys, unless 0, is the number of plain keys, and has them all set before the load.
	StockedKeys int `json:"stocked_keys,omitempty"`

	// Circle, unless 0, makes the first so many accounts pay only each other, so
	// that one BALANCE can show their money to be conserved.
	Circle int `json:"circle,omitempty"`

	// RollCall has the audit look up every id as well. That takes a byte of memory for each.
	// It is off because a long load would need millions of lookups. A trial turns it on. See journal/load-generator.md.
	RollCall bool `json:"roll_call,omitempty"`

	// Course has the report find the disturbances. That takes about 3 kB a second for each client.
	Course bool `json:"-"`

	// Grace is how long after the end overdue requests are still sent. From then
	// on, clients turn to other entry points for the outcomes that they lack.
	Grace time.Duration `json:"-"`
	// Patience bounds each wait for a cluster that does not serve: before the run,
	// for the last outcomes, and in the audit.
	Patience time.Duration `json:"-"`
	// KeepGoing lets the load run on after a wrong answer. It is off because a benchmark is void by then.
	// A trial turns it on, to record the whole history. See journal/load-generator.md.
	KeepGoing bool `json:"-"`

	Hooks Hooks `json:"-"`

	repeatAfter time.Duration
	virtualTime bool // of a test, which stands still while anything waits in the kernel
}

// Hooks let a caller watch a run. Each may be nil, and must be quick.
type Hooks struct {
	// Baseline gets each account's balance before the load.
	Baseline func(Account, Balance)
	// Start is asked when the load is to begin, once the accounts are open. It may take its time.
	Start func() (time.Time, error)
	// Began gets the instant from which all the times of a Request count.
	Began func(time.Time)
	// Attempt gets each sending of a request with what came of it, from many
	// goroutines, before it is checked. The request is valid only during the call.
	Attempt func(*Request)
	// Wrong gets the reason for each wrong answer. Those of the audit begin with AuditPrefix.
	Wrong func(why string)
	// Progress is called about once a second.
	Progress func(Progress)
}

// DefaultOptions is the usual mix, at a rate that a laptop's demo can carry.
func DefaultOptions() Options {
	return Options{
		Prefix: "bench:", Accounts: 100_000,
		WriteRate: 1000, ReadRate: 4000, Warmup: 2 * time.Second, Duration: 20 * time.Second,
		Holds: 0.2, WideReads: 0.05, Keys: 0.05, Repeats: 0.01,
		Demand:    Demand{Day: time.Minute},
		Clients:   Clients{Timeout: time.Second, Backoff: 20 * time.Millisecond, Retry: SameEntry},
		Merchants: 10, MerchantShare: 0.2, MerchantLife: 20 * time.Second,
		Grace: 5 * time.Second, Patience: time.Minute, repeatAfter: repeatAfter,
	}
}

// Entries names the entry points at which the load is offered.
func (o *Options) Entries() (entries []string) {
	for _, g := range o.Gateways {
		if (len(o.From) == 0 || slices.Contains(o.From, g.Entry)) && !slices.Contains(entries, g.Entry) {
			entries = append(entries, g.Entry)
		}
	}
	return entries
}

const (
	minAccounts = 10
	maxRate     = 1e8
	maxBurst    = 100
)

func (o *Options) validate() error {
	switch {
	case len(o.Gateways) == 0:
		return errors.New("there is no gateway to send to")
	case len(o.From) > 0 && len(o.Entries()) != len(o.From):
		return fmt.Errorf("the load is to come from %v, but these do not each name one of the gateways %v", o.From, o.Gateways)
	case o.Accounts < minAccounts || o.Accounts > math.MaxInt32:
		return fmt.Errorf("the number of accounts must be from %d to %d", minAccounts, math.MaxInt32)
	case !within(0, maxRate, o.WriteRate, o.ReadRate) || o.WriteRate+o.ReadRate == 0:
		return fmt.Errorf("the rates must be from 0 to %.0f, and not both 0", maxRate)
	case min(o.Duration, o.Patience) <= 0 || min(o.Warmup, o.Grace, o.Burst.At, o.Burst.For, o.Shift.At, o.Day) < 0:
		return errors.New("the duration and the patience must be positive, and no time may be negative")
	case o.Burst.For > 0 && !within(1, maxBurst, o.Burst.Factor):
		return fmt.Errorf("a burst's factor must be from 1 to %d", maxBurst)
	case !within(0, 1, o.Holds, o.WideReads, o.Keys, o.Repeats, o.LongHolds, o.Refunds, o.MerchantShare, o.HotPayer, o.HotPayee, o.MerchantShare+o.HotPayee):
		return errors.New("each share must be from 0 to 1, and so must the merchants' and the hot payee's together")
	case o.MerchantShare > 0 && (o.Merchants <= 0 || o.MerchantLife <= 0):
		return errors.New("hot merchants need a positive number and lifetime")
	case o.LongHolds+o.Refunds > 0 && o.LongestWait <= 0:
		return errors.New("long holds and refunds need a positive longest wait")
	case o.StockedKeys < 0 || o.StockedKeys > math.MaxInt32:
		return fmt.Errorf("the number of stocked keys must be from 0 to %d", math.MaxInt32)
	case o.Circle != 0 && (o.Circle < minAccounts || o.Circle == o.Accounts-1):
		return fmt.Errorf("a circle needs %d accounts, and must not leave out just one", minAccounts)
	case o.Shift.To != "" && !slices.Contains(o.Entries(), o.Shift.To):
		return fmt.Errorf("the load cannot shift to %q; it is offered at %v", o.Shift.To, o.Entries())
	}
	return o.Clients.validate()
}

// within is false for NaN too.
func within(least, most float64, values ...float64) bool {
	for _, v := range values {
		if !(least <= v && v <= most) {
			return false
		}
	}
	return true
}

package replay

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"holdout/internal/operator/ledgerclient"
	"holdout/internal/posting"
)

// Unchecked counts the postings that a replay can call neither right nor wrong. An audit prints them, so that its silence proves no more than it should.
type Unchecked struct {
	Refunds      uint64 `json:"refunds"`       // legs whose original or hold began before the replay
	HoldPostings uint64 `json:"hold_postings"` // of holds that were granted before the replay

	// Overrides are debits that passed a floor or a state. FORCE and RESEND may, and a posting does not say whether it had those.
	Overrides     uint64 `json:"overrides"`
	FirstOverride string `json:"first_override,omitempty"`

	// Reuses are payments and holds whose id had made one before. That is right once the id is forgotten, and a posting does not give the retention.
	Reuses        uint64 `json:"reuses"`
	SoonestReuse  string `json:"soonest_reuse,omitempty"`
	SoonestMillis uint64 `json:"soonest_reuse_ms,omitempty"`
}

func (u *Unchecked) noteReuse(earlier, later posting.Cursor) {
	if u.Reuses++; u.Reuses == 1 || later.Time-earlier.Time < u.SoonestMillis {
		u.SoonestReuse, u.SoonestMillis = later.String(), later.Time-earlier.Time
	}
}

// noteDebit judges a posting that leaves less available to its payer, by the terms that postings have given for that account.
func (u *Unchecked) noteDebit(p *ledgerclient.Posting, t terms, available int64) {
	floor, err := strconv.ParseInt(t.floor, 10, 64) // fails for no floor, and for terms that are unknown
	if err == nil && available < floor || t.state != "" && t.state != "open" {
		if u.Overrides++; u.Overrides == 1 {
			u.FirstOverride = p.Cursor.String()
		}
	}
}

func (u Unchecked) print(out io.Writer) {
	fmt.Fprintln(out, "Not checked: spending limits, ceilings, and the records of open holds.")
	if u.Refunds > 0 {
		fmt.Fprintf(out, "Not checked: the bound on %d legs of refunds, whose originals are older than the replay.\n", u.Refunds)
	}
	if u.HoldPostings > 0 {
		fmt.Fprintf(out, "Not checked: what was left of the hold in %d postings, whose holds are older than the replay.\n", u.HoldPostings)
	}
	if u.Overrides > 0 {
		fmt.Fprintf(out, "Not checked: %d debits passed a floor or a state, which is right only with FORCE or RESEND. The first is %s.\n", u.Overrides, u.FirstOverride)
	}
	if u.Reuses > 0 {
		fmt.Fprintf(out, "Not checked: %d payments or holds have an id that was used before, which is right only after id_retention. The soonest is %s, after %v.\n",
			u.Reuses, u.SoonestReuse, time.Duration(u.SoonestMillis)*time.Millisecond)
	}
}

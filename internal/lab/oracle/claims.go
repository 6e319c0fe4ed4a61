package oracle

import (
	"sync"
	"time"
)

// claims holds what sites say of themselves. Clients see two leaders only if both
// get a write through; the sites' own word also shows a fence that came too late.
type claims struct {
	mu    sync.Mutex
	count int
	terms []leaderTerm // one for each site and term
}

type leaderTerm struct {
	site string
	term uint64
	// It is sure to have been taking writes by since, and also after until.
	since, until time.Duration
}

// Claim records that a site, at some instant of a span, led a term and would have
// taken a write.
func (t *Trial) Claim(site string, term uint64, during Span) {
	c := &t.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	c.count++
	for n := len(c.terms) - 1; n >= 0; n-- {
		if r := &c.terms[n]; r.site == site && r.term == term {
			r.since, r.until = min(r.since, during.To), max(r.until, during.From)
			return
		}
	}
	c.terms = append(c.terms, leaderTerm{site, term, during.To, during.From})
}

func (c *claims) judge(d *docket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, older := range c.terms {
		for _, newer := range c.terms {
			switch {
			case older.term == newer.term && older.site < newer.site:
				d.breach(OneLeader, "claims", "%s and %s both led term %d", older.site, newer.site, older.term)
			case older.term < newer.term && older.until > newer.since:
				d.breach(OneLeader, "claims", "%s still took writes in term %d at %.3f s, though %s did in term %d by %.3f s",
					older.site, older.term, older.until.Seconds(), newer.site, newer.term, newer.since.Seconds())
			}
		}
	}
	if c.count > 0 {
		d.checked(OneLeader, "%d times a site said that it took writes, in %d terms", c.count, len(c.terms))
	}
}

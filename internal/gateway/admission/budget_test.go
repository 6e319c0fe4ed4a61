package admission

import (
	"fmt"
	"testing"
	"time"
)

func TestABudgetFollowsTheDelayOfLightWork(t *testing.T) {
	large, ordinary := DefaultRates[LargeWrites], DefaultRates.Share(1)[OrdinaryWrites]
	for _, c := range []struct {
		rates              Rates
		congested, limited bool
		crowd, want        float64
	}{
		{large, false, true, 0, large.Most},
		{large, true, true, 0, large.Least},
		{large, false, false, 0, large.Usual},
		{ordinary, true, true, 0, ordinary.Least},
		{ordinary, true, true, 2 << 20, 4 << 20},
		{ordinary, true, true, 1 << 30, ordinary.Least},
	} {
		b := Budget[Claimant]{Rates: &c.rates, rate: c.rates.Most / 2, unpipelined: c.crowd}
		for range 3 * time.Second / AdjustEvery {
			b.limited, b.unpaid = c.limited, c.crowd*AdjustEvery.Seconds()
			b.Adjust(map[bool]time.Duration{true: time.Second}[c.congested], map[bool]Neighbours{true: ManyUnpipelined}[c.crowd > 0])
		}
		if got, want := fmt.Sprintf("%.0f", b.rate), fmt.Sprintf("%.0f", c.want); got != want {
			t.Errorf("%+v: the rate comes to %s", c, got)
		}
	}
}

func TestBesideManyUnpipelinedClientsABudgetNearsItsLimitSlowly(t *testing.T) {
	for _, limit := range []float64{6 << 20, 20 << 20} { // beyond which light work is delayed
		b, delayed := Budget[Claimant]{Rates: &new(DefaultRates.Share(1))[LargeWrites]}, 0
		const adjustments = int(10 * time.Minute / AdjustEvery)
		for range adjustments {
			var delay time.Duration
			if b.limited = true; b.rate > limit {
				delay, delayed = time.Second, delayed+1
			}
			b.Adjust(delay, ManyUnpipelined)
		}
		if delayed > adjustments/50 || b.rate < limit/2 {
			t.Errorf("it delayed the crowd in %d periods of %d, and has %.0f of %.0f", delayed, adjustments, b.rate, limit)
		}
	}
}

func TestBesideManyUnpipelinedClientsPipelinesGetTheirRateBackSoonAfterStalls(t *testing.T) {
	b := Budget[Claimant]{Rates: &new(DefaultRates.Share(1))[OrdinaryWrites]}
	for n := range 5 * time.Second / AdjustEvery {
		b.limited = true
		b.Adjust(map[bool]time.Duration{true: time.Second}[n < 20 && n%2 == 0], ManyUnpipelined)
	}
	if b.rate < b.ample {
		t.Errorf("three seconds after the last stall, the rate is %.0f", b.rate)
	}
}

func TestOneShardMayCarryAllTheLoadOfAFewPipelines(t *testing.T) {
	b := Budget[Claimant]{Rates: &new(DefaultRates.Share(4))[OrdinaryWrites]}
	if b.Adjust(time.Second, NoNeighbours); b.rate < DefaultRates[OrdinaryWrites].Least {
		t.Errorf("after a failover a shard may send only %.0f bytes a second", b.rate)
	}
}

// The feed once shared the budgets of large reads and of the gateway's own work. With four shards, those held a reader to 300,000 postings a second.
func TestWithAnyNumberOfShardsTheFeedCanBeFollowedAtThePeakAndCaughtUpWith(t *testing.T) {
	const peak, fetched, rendered = 150_000, 64, 330 // postings a second, and the bytes of each
	for shards := 1; shards <= 4; shards++ {
		rates := DefaultRates.Share(shards)
		// A gateway spreads its fetches over all shards, but a reader stays with one.
		for kind, perPosting := range map[int]float64{FeedFetches: fetched / float64(shards), FeedReplies: rendered} {
			b := NewBudget[Claimant](&rates[kind])
			atFirst := b.rate / perPosting
			for range 100 {
				b.Adjust(time.Second, ManyUnpipelined)
			}
			if delayed := b.rate / perPosting; atFirst < 5*peak || delayed < 1.5*peak || delayed >= atFirst {
				t.Errorf("with %d shards, budget %d carries %.0f postings a second, and %.0f while light work is delayed", shards, kind, atFirst, delayed)
			}
		}
	}
}

func TestCompactionDebtLowersTheRateStepByStepAndNeverToZero(t *testing.T) {
	b := NewBudget[Claimant](&new(DefaultRates.Share(1))[WritesInDebt])
	for _, c := range []struct {
		debt uint8
		want float64
	}{{3, 32 << 20}, {12, 4 << 20}, {255, 128 << 10}, {6, 16 << 20}} {
		b.SetDebt(c.debt)
		for range 3 * time.Second / AdjustEvery {
			b.limited = true
			b.Adjust(0, NoNeighbours)
		}
		if b.rate != c.want {
			t.Errorf("with a debt of %d the rate is %.0f, want %.0f", c.debt, b.rate, c.want)
		}
	}
}

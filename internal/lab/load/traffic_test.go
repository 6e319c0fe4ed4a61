package load

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/lab/topology"
)

func TestTrafficHasTheSharesAskedFor(t *testing.T) {
	const samples = 100_000
	o := DefaultOptions()
	o.Accounts, o.HotPayer = 40_000_000, 1.0/3
	traffic := newTraffic(&o, &hotAccounts{merchantSeed: 1})
	traffic.hot.payerRanDry.Store(true)
	ids, credits := map[ID]bool{}, map[Account]int{}
	var onHotPayer, wide, toMerchants, merchants int
	for range samples {
		var payment, read Request
		traffic.payment(&payment)
		traffic.read(&read)
		ids[payment.ID] = true
		if credits[payment.To]++; payment.From == HotPayer || payment.To == HotPayer {
			onHotPayer++
		}
		if read.wide > 1 {
			wide++
		}
	}
	for account, n := range credits {
		if n > 100 && account != HotPayer {
			merchants, toMerchants = merchants+1, toMerchants+n
		}
	}
	near := func(n int, share float64) bool { return math.Abs(float64(n)/samples-share) < 0.02 }
	if len(ids) != samples || merchants != 10 || !near(toMerchants, 0.2) || !near(onHotPayer, 1.0/3) || !near(wide, 0.05) {
		t.Errorf("%d ids, %d payments to %d merchants, %d on the hot payer, %d wide reads", len(ids), toMerchants, merchants, onHotPayer, wide)
	}
	for range 100 {
		if credits[traffic.merchant(o.MerchantLife+time.Second)] > 100 {
			t.Fatal("a merchant outlived its time")
		}
	}
}

func TestTheHotPayerKeepsRunningDryAtAnyShareOfHolds(t *testing.T) {
	const payments = 100_000
	for _, holds := range []float64{0, 0.2, 0.5, 1} {
		o := DefaultOptions()
		o.HotPayer, o.Holds = 1, holds
		traffic := newTraffic(&o, new(hotAccounts))
		traffic.random = rand.New(rand.NewPCG(1, 1))
		balance, refusals := int64(10_000), 0 // an earlier run has left it some money
		for range payments {
			var r Request
			switch traffic.payment(&r); {
			case r.To == HotPayer && refusals == 0:
				t.Fatal("the hot payer was topped up before it had run dry")
			case r.To == HotPayer:
				balance += r.Amount
			case r.Amount > balance:
				refusals++
				traffic.hot.payerRanDry.Store(true)
			case r.Kind == Transfer:
				balance -= r.Amount
			case !r.Expires:
				traffic.settlement(&r)
				balance -= r.Captured
			}
		}
		if refusals < payments/20 || refusals > payments/7 {
			t.Errorf("with %v of the payments as holds, %d of %d were refused", holds, refusals, payments)
		}
	}
}

func TestFloor(t *testing.T) {
	entries := topology.Entries()
	for _, c := range []struct {
		voters, panel []string
		leader        string
		writes, reads [3]float64
	}{
		{topology.Sites(), entries, "chi", [3]float64{40, 42, 68}, [3]float64{36, 26, 46}},
		{[]string{"ash", "chi", "sjc", "sea"}, entries, "chi", [3]float64{62, 64, 90}, [3]float64{42, 28, 46}},
		{[]string{"ash", "sea"}, entries, "ash", [3]float64{72, 104, 126}, [3]float64{42, 38, 60}},
		{[]string{"sea"}, entries, "sea", [3]float64{90, 56, 54}, [3]float64{62, 28, 28}},
		{[]string{"sea"}, []string{"sea"}, "sea", [3]float64{62, 28, 26}, [3]float64{62, 28, 26}},
	} {
		f := FloorOf(c.voters, c.panel, entries, topology.RoundTrip)
		for n, entry := range entries {
			if f.Leader != c.leader || f.Writes[entry] != c.writes[n] || f.Reads[entry] != c.reads[n] {
				t.Fatalf("with %v voting: %+v", c.voters, f)
			}
		}
	}
}

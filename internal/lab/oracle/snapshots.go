package oracle

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

// snapshotAccounts is the most accounts that one command can read, and so the
// size of the circle of the load's accounts whose money stays among them.
const snapshotAccounts = 10_000

// snapshotEvery is the pause at each gateway. A snapshot costs as much as ten
// thousand plain reads.
const snapshotEvery = 3 * time.Second

// snapshots reads a closed circle of accounts at one instant. Whatever is under
// way, they must hold what they began with.
type snapshots struct {
	trial    *Trial
	accounts command
	total    int64
	taken    atomic.Int64
}

func (s *snapshots) baseline(a load.Account, b load.Balance) {
	if a < snapshotAccounts {
		s.accounts = append(s.accounts, a.Name(s.trial.options.Prefix))
		s.total += b.Available + b.Held
	}
}

func (s *snapshots) run(ctx context.Context) {
	balance, gateways := append(command{"BALANCE"}, s.accounts...), s.trial.options.Gateways
	var clients sync.WaitGroup
	for n, gateway := range gateways {
		clients.Go(func() {
			c := client{gateway: gateway}
			defer c.hangUp()
			for rest := snapshotEvery * time.Duration(n) / time.Duration(len(gateways)); clock.Sleep(ctx, rest); rest = snapshotEvery {
				sent := s.trial.Now()
				if replies, err := c.call(balance); err == nil {
					s.add(gateway.Entry, Span{sent, s.trial.Now()}, replies[0])
				}
			}
		})
	}
	clients.Wait()
}

func (s *snapshots) add(entry string, when Span, reply any) {
	s.taken.Add(1)
	balances, _ := reply.([]any)
	if len(balances) != len(s.accounts) {
		s.trial.docket.breach(Linearizable, "snapshot", "at %s, %v, BALANCE of %d accounts answered %.60s", entry, when, len(s.accounts), shown(reply))
		return
	}
	var total int64
	for n, balance := range balances {
		available, held, ok := pairOf(balance)
		if !ok || min(available, held) < 0 {
			s.trial.docket.breach(Linearizable, "snapshot", "at %s, %v, %s has %v", entry, when, s.accounts[n], balance)
		}
		total += available + held
	}
	if total != s.total {
		s.trial.docket.breach(Linearizable, "snapshot", "at %s, %v, the accounts hold %d, not %d", entry, when, total, s.total)
	}
}

func pairOf(reply any) (first, second int64, ok bool) {
	pair, _ := reply.([]any)
	if len(pair) != 2 {
		return 0, 0, false
	}
	first, firstOK := pair[0].(int64)
	second, secondOK := pair[1].(int64)
	return first, second, firstOK && secondOK
}

func (s *snapshots) judge() {
	s.trial.docket.checkedIf(s.taken.Load() > 0, Linearizable, "%d snapshots of %d accounts were added up", s.taken.Load(), len(s.accounts))
}

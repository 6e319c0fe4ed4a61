package store

import (
	"bytes"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

// nothing is a view of the empty state.
type nothing struct{}

func (nothing) Lookup([]byte) ([]byte, bool) { return nil, true }

// lastIDEffect runs commands on an empty state, and gives what they leave under their id.
func lastIDEffect(now engine.Uptime, retention time.Duration, commands ...string) (id engine.Effect) {
	now -= engine.Uptime(engine.Retention(retention) - retention) // so that ids can lapse sooner than any setting allows
	x := engine.NewExecutor(nothing{}, engine.Entry{Times: engine.Times{Uptime: now}}, retention, cluster.KnownSecret)
	for _, line := range commands {
		c, err := engine.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			panic(err)
		}
		x.Run(c)
	}
	for _, e := range x.Finish().Effects {
		if e.Key[0] == engine.NamespaceID {
			id = e
		}
	}
	return id
}

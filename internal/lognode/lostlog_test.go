package lognode

import (
	"path/filepath"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

func TestALogTellsItsStoresThatItSetNothingAsideOnlyIfThatIsSo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		format       format.Version
		lost, expect bool
	}{
		"it has no lost log":      {format.Sixth, false, true},
		"it has one":              {format.Sixth, true, false},
		"the format has no field": {format.Fifth, false, false},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := newRig(t, 64<<20, "ash", "chi", "dal")
			r.cluster, _ = planEra(r, "dal/log")
			r.cluster.Format = c.format
			cfg := r.config("chi/log")
			check(cfg.Disk().RemoveAll(cfg.Dir)) // it has the newest format
			if c.lost {
				check(cfg.Disk().MkdirAll(cfg.Dir, 0o755))
				must(cfg.OpenFolder(cluster.RoleLog)).Close()
				check(cfg.Disk().MkdirAll(filepath.Join(cfg.Dir, lostPrefix+"earlier"), 0o755))
			}
			r.start("chi/log")

			store, applies := must(transport.Listen(r.config("chi/store-0"))), make(chan *wire.Apply, 1)
			defer store.Close()
			store.Serve(func(_ cluster.Process, frame []byte) {
				if apply, ok := must(wire.Decode(frame)).(*wire.Apply); ok && len(applies) == 0 {
					applies <- apply
				}
			})
			r.await("the store is fed", func() bool {
				send(store, "chi/log", transport.Control, &wire.Report{Start: 1, Serving: true})
				return len(applies) > 0
			})
			if got := (<-applies).NoLostLog; got != c.expect {
				t.Errorf("NoLostLog is %v", got)
			}
		}))
	}
}

package lognode

import (
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

func TestAStoreThatIsAheadStopsItsLog(t *testing.T) {
	t.Parallel()
	for from, tell := range map[cluster.Process]func(voting.Position) wire.Message{
		"chi/store-0": func(at voting.Position) wire.Message { return &wire.Report{Applied: at} },
		"nyc/gateway": func(at voting.Position) wire.Message { return &wire.Hello{Answered: at} },
	} {
		t.Run(string(from.Role()), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1<<20, "chi")
			r.start(r.cluster.Processes()...)
			r.write(r.register(1), 1, "INCRBY n 7")
			r.stop(append(r.cluster.Stores("chi"), "chi/log")...)
			r.start("chi/log")
			log := r.logs["chi/log"]
			r.await("it leads again", func() bool { return log.Status().Voting.Leading })
			ahead := log.Status().Voting.Last
			ahead.Index += 1_000_000
			log.handle(from, wire.Encode(tell(ahead)))
			if log.Status().Voting.Leading {
				t.Fatal("it still leads")
			}
			r.await("it says why", func() bool {
				return strings.Contains(log.Status().Refusal, "chi is behind what "+string(from)+" has seen")
			})
		})
	}
}

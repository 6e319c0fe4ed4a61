package lognode

import (
	"testing"

	"holdout/internal/lab/simtest"
)

func TestEveryLogHearsOfTheScrubsProgress(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1<<20, "ash", "chi")
		r.start(r.cluster.Processes()...)
		r.write(r.register(1), 1, "INCRBY n 7")
		for _, log := range r.logs {
			if log.leadership.Load() != nil {
				log.scrubber.Order()
			}
		}
		for name, log := range r.logs {
			r.await(string(name)+" knows of the pass", func() bool { return log.scrubber.Status().Last.Number == 1 })
		}
	})
}

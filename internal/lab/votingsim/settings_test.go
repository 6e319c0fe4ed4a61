package votingsim

import (
	"testing"
	"time"

	"holdout/internal/voting"
)

// With the longest election_timeout that the settings allow, the leader dies, and nothing else is wrong
// but that one message in twenty is lost. One lost round of votes must not cost a second whole timeout.
func TestLongestElectionTimeoutKeepsPromise5(t *testing.T) {
	runSeeds(t, func(seed uint64, options Options) (Outcome, error) {
		s := &schedule{world: newWorld(seed, options)}
		for s.timing.Grant = 5 * time.Second; s.timing.Validate() != nil; {
			s.timing.Grant -= 100 * time.Millisecond
		}
		return s.outcome, s.play(func() {
			s.startCluster()
			s.run(2*time.Second + upTo(s.dice, time.Second))
			s.net.weather = weather{loss: .05}
			s.clients.resetGap()
			s.each(s.leader(), (*host).kill)
			if s.run(12 * time.Second); s.clients.gap() >= maxGap {
				s.fail(resumes, "writes paused for %v after the leader's death", s.clients.gap())
			}
		})
	}, 1500)
}

// Failures come one by one, at each corner of the timing that a cluster file may ask for.
func TestExtremeSettingsKeepThePromises(t *testing.T) {
	runSeeds(t, func(seed uint64, options Options) (Outcome, error) {
		return runSchedule(seed, options, func(s *schedule) {
			s.timing.LagBound = oneOf(s.world, voting.LeastLagBound, voting.LongestLagBound)
			s.timing.Grant = max(s.timing.Grant, oneOf(s.world, 0, time.Second, 5*time.Second))
			s.startCluster()
			s.shrinkTo(1+s.dice.IntN(5), oneOf(s.world, 3, 3, 3, 2, 1, 0))
			s.keepBackups()
			s.failOneByOne()
		})
	}, 150)
}

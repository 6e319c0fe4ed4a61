package lognode

import (
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// A witness's key may answer, but only as that witness. Every answer takes the way of this one.
func TestAWitnessCannotAnswerForAnotherHost(t *testing.T) {
	simtest.Run(t, testAWitnessCannotAnswerForAnotherHost)
}

func testAWitnessCannotAnswerForAnotherHost(t *testing.T) {
	r := newRig(t, 64<<20, "ash", "chi", "dal")
	r.start("ash/log")
	s, chi := r.logs["ash/log"], r.cluster.HostOf("chi")
	taken := func(from cluster.Process) bool {
		answer := protocol.Message{From: protocol.ID(chi), To: r.cluster.HostOf("ash"), Body: &protocol.ProbeReply{}}
		s.handle(from, wire.Encode(&wire.Voting{Message: answer}))
		_, inTouch := s.voter.surroundings()
		_, heard := inTouch[chi]
		return heard
	}
	if taken("nyc/witness") {
		t.Error("a witness has answered for a site")
	}
	r.await("the site's own answer counts", func() bool { return taken("chi/log") })
}

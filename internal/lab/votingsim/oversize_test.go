package votingsim

import (
	"testing"

	"holdout/internal/lab/known"
	"holdout/internal/lab/votingsim/prose"
)

// The largest write needs 16 s to reach one voter of five, whose links have failed.
func TestWritesResumeWhileAHugeOneCrossesAThinLink(t *testing.T) {
	tell := func(bytes string) error {
		return must(ParseStory(`The cluster is down to 5 sites and three witnesses. Call one of the followers X.
			The links from X to the sites carry 2 Mbit/s. 1 s passes.
			The leader takes 1 writes of `+bytes+` bytes, 1 a second.
			Call the voters but X F. Call one of F Y. Y dies. 1 s passes. Within 9 s, writes resume.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("1,000,000"); err != nil {
		t.Fatalf("with a smaller write: %v", err)
	}
	if err := tell("4,000,000"); err != nil {
		t.Fatal(err)
	}
}

// A leader that has given way takes back what it has sent. Of three sites, its links are needed after the next loss.
func TestWritesResumeWhileAnAbandonedHugeOneFillsTheLinks(t *testing.T) {
	story := must(ParseStory(`The cluster is down to 3 sites and three witnesses. Call the leader X.
		The links from X to the sites carry 1.1 Mbit/s. 1 s passes.
		The leader takes 1 writes of 4,000,000 bytes, 1 a second.
		14 s pass. The leader dies. 1 s passes. Within 9 s, writes resume.`))
	if err := story.Tell(&prose.Path{}, Options{}); err != nil {
		t.Fatal(err)
	}
}

// Once Y is lost nothing is committed without F, and the write needs 29 s to cross.
func TestWritesResumeWhenALinkThinsUnderAHugeOneAndASiteIsLost(t *testing.T) {
	story := must(ParseStory(`The cluster is down to 3 sites and three witnesses.
		Call the leader X. Call one of the followers Y. Call the followers but Y F.
		The links from X to F carry 1.1 Mbit/s.
		The leader takes 1 writes of 4,000,000 bytes, 1 a second.
		1 s passes. Y dies. 1 s passes. Within 9 s, writes resume.`))
	if err := story.Tell(&prose.Path{}, Options{}); err != nil {
		t.Fatal(err)
	}
}

// Only Y can be elected. It cannot know whether X had committed the write, which needs 29 s to reach F.
func TestWritesResumeWhenTheLeaderDiesAndAHugeWriteMustCrossAThinLink(t *testing.T) {
	story := must(ParseStory(`The cluster is down to 3 sites and three witnesses.
		Call the leader X. Call one of the followers Y. Call the followers but Y F.
		The links from F to the sites carry 1.1 Mbit/s.
		The leader takes 1 writes of 4,000,000 bytes, 1 a second.
		1 s passes. X dies. 1 s passes. Within 9 s, writes resume.`))
	if err := story.Tell(&prose.Path{}, Options{}); err != nil {
		t.Fatal(err)
	}
}

// Small writes do the same. They go on without F until its link shows a limit, and 3 MB need 22 s to reach F, without which Y can commit nothing.
func TestWritesResumeWhenTheLeaderDiesJustAfterALinkThins(t *testing.T) {
	tell := func(rate string) error {
		return must(ParseStory(`The cluster is down to 3 sites and three witnesses.
			Call the leader X. Call one of the followers Y. Call the followers but Y F.
			The leader takes 10,000 writes of 3,000 bytes, 1,000 a second.
			The links from F to the sites carry `+rate+` Mbit/s.
			The leader takes 1,000 writes of 3,000 bytes, 1,000 a second.
			X dies. 1 s passes. Within 9 s, writes resume.`)).Tell(&prose.Path{}, Options{})
	}
	if err := tell("100"); err != nil {
		t.Fatal(err)
	}
	if err := tell("1.1"); err != nil {
		t.Fatal(err)
	}
}

// The story huge_write_on_a_failed_link_costs_only_time lets the dice choose whose disk stalls, and they do not choose this follower.
func TestWritesResumeWhenOneFollowerStallsAndAHugeWriteMustReachTheOther(t *testing.T) {
	story := must(ParseStory(`The cluster is down to 3 sites and three witnesses.
		Call one of the followers F. Call the followers but F Y.
		The links from F to the sites carry 1.1 Mbit/s.
		The leader takes 1 writes of 4,000,000 bytes, 1 a second.
		0.1 s pass. The disk of Y stalls. 1 s passes. Within 9 s, writes resume.`))
	if err := story.Tell(&prose.Path{}, Options{}); err != nil {
		t.Fatal(err)
	}
}

// The simulated leader refuses no write for its size, so a fix of the first case needs a test of the real servers too.
func TestAVeryThinLinkCostsNoCopyUnderTheDefaultLinkRate(t *testing.T) {
	for rate, load := range map[string]string{"2": "1 writes of 4,000,000 bytes, 1", "0.7": "2,000 writes of 1000 bytes, 500"} {
		story := `The cluster is down to 3 sites and three witnesses. Call one of the followers X.
			The links from X to the sites carry %s Mbit/s. We start counting.
			The leader takes ` + load + ` a second. 12 s pass. The voting set has changed at most 0 times.`
		if err := tellWith(story, "5"); err != nil {
			t.Fatal(err)
		}
		known.Bug(t, "very-thin-link-costs-a-copy", `"The voting set has changed at most 0 times"`, tellWith(story, rate))
	}
}

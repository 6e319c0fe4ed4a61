package votingsim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/votingsim/prose"
)

// tellWith tells a story with a value in place of its verb. Each test first tells it with a harmless one.
func tellWith(story string, value any) error {
	return must(ParseStory(fmt.Sprintf(story, value))).Tell(&prose.Path{}, Options{})
}

// A simulated sync takes from half of the stated time to all of it.
func TestTheLastButOneSiteKeepsItsVoteWithASlowDisk(t *testing.T) {
	const story = `The cluster is down to 2 sites and three witnesses. Call the leader X. Call one of the followers F.
		The disk of F takes %d ms to sync. 25 s pass. X dies. 1 s passes. Within 9 s, writes resume.`
	if err := tellWith(story, 100); err != nil {
		t.Fatal(err)
	}
	if err := tellWith(story, 500); err != nil {
		t.Fatal(err)
	}
}

func TestAFloodCostsNoCopyUnderTheDefaultLinkRate(t *testing.T) {
	const story = `%s The cluster is down to 3 sites and three witnesses. Call one of the followers X.
		The links from X to the sites carry 5 Mbit/s. We start counting.
		The leader takes 3,000 writes of 10,000 bytes, 200 a second.
		The voting set has changed at most 0 times.`
	if err := tellWith(story, "The minimum link rate is 5 Mbit/s."); err != nil {
		t.Fatal(err)
	}
	if err := tellWith(story, ""); err != nil {
		t.Fatal(err)
	}
}

// The same bytes are written calmly or at once. A site that was dropped waits up to 20 s for its vote in either case.
func TestABurstThatHasEndedKeepsNoSiteOut(t *testing.T) {
	const story = `The cluster is down to 3 sites and three witnesses. Call one of the followers X.
		The links from X to the sites carry 4 Mbit/s. X dies. Within 10 s, X is voted out.
		The leader takes 200 writes of 10,000 bytes, %d a second.
		X returns. Within 10 s, X has every acknowledged write. Within 25 s, X votes again.`
	if err := tellWith(story, 20); err != nil {
		t.Fatal(err)
	}
	if err := tellWith(story, 1000); err != nil {
		t.Fatal(err)
	}
}

// The witness runs for 80 ms at a time. No link and no log has any fault.
func TestAStarvedWitnessMovesTheLeadAtMostOnce(t *testing.T) {
	tell := func(pause time.Duration) error {
		pauses := strings.Repeat(fmt.Sprintf("Nyc is paused. %d ms pass. Nyc resumes. 80 ms pass.\n", pause.Milliseconds()), int(90*time.Second/(pause+80*time.Millisecond)))
		return tellWith(`The cluster is down to 5 sites and three witnesses. 20 s pass. We start counting.
			%s The leader has changed at most 1 times.`, pauses)
	}
	if err := tell(100 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
	if err := tell(390 * time.Millisecond); err != nil {
		t.Fatal(err)
	}
}

func TestAStarvedHostIsBlamedAndNotItsLinks(t *testing.T) {
	for _, who := range []string{"nyc", "one of the followers"} {
		for _, sites := range []int{3, 5} {
			pauses := strings.Repeat("X is paused. 390 ms pass. X resumes. 80 ms pass.\n", 100)
			if err := tellWith(`%s The leader has changed at most 0 times. The leader has not said "lost or late".`,
				fmt.Sprintf("The cluster is down to %d sites and three witnesses. 20 s pass. Call %s X. We start counting. %s", sites, who, pauses)); err != nil {
				t.Errorf("%s, of %d sites: %v", who, sites, err)
			}
		}
	}
}

// Other tenants of a host add some milliseconds to its round trips for a minute at a time.
func TestTheLeadDoesNotFollowSmallChangesOfLatency(t *testing.T) {
	tell := func(busy int) error {
		spells := strings.Repeat(fmt.Sprintf(`Round trips from chi to the entry points take %d ms. 1 min passes.
			Round trips from chi to the entry points take 30 ms. 1 min passes.
			`, busy), 2)
		return tellWith(`The cluster is down to ash, chi, dal and the witnesses. Each entry point sends a request every 200 ms.
			Round trips from the sites to the sites take 20 ms. Round trips from the sites to the entry points take 42 ms.
			Round trips from chi to the entry points take 30 ms. 30 s pass. Chi leads. We start counting.
			%s The leader has changed at most 1 times.`, spells)
	}
	if err := tell(42); err != nil {
		t.Fatal(err)
	}
	if err := tell(54); err != nil {
		t.Fatal(err)
	}
}

package policy

import (
	"fmt"
	"holdout/internal/voting/quorum"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/voting"
)

// layout is written as one word for each region: s is a site, e an entry point, and w a witness without a gateway.
type layout struct {
	sites, witnesses, witnessOnly hosts
	all                           []hosts        // every region
	shared                        quorum.Regions // those of two places or more
}

// layOut numbers the sites first, so that they rank in the order of the words.
func layOut(text string) (l layout) {
	words, next := strings.Fields(text), host(1)
	l.all = make([]hosts, len(words))
	for _, kind := range "sew" {
		for i, word := range words {
			for range strings.Count(word, string(kind)) {
				l.all[i] |= one(next)
				*map[rune]*hosts{'s': &l.sites, 'e': &l.witnesses, 'w': &l.witnessOnly}[kind] |= one(next)
				next++
			}
		}
	}
	l.witnesses |= l.witnessOnly
	l.shared = slices.DeleteFunc(slices.Clone(l.all), func(region hosts) bool { return region.Len() < 2 })
	return l
}

func (l layout) planned() voting.Survey {
	return Planned(l.sites, l.witnesses, l.witnessOnly, l.shared)
}

func anySite(sites hosts) bool { return sites != 0 }

func TestHowManyRegionsCanBeLost(t *testing.T) {
	for text, want := range map[string]struct{ regions, sites int }{
		"se se":                          {0, 1},
		"se se w":                        {1, 1},
		"se se se":                       {1, 2},
		"se se se w":                     {2, 2},
		"sse sse sse w":                  {2, 2},
		"sse w":                          {0, 1},
		"se s s w":                       {0, 2}, // the only gateway is in one region
		"s s s s s e e e":                {2, 4}, // likewise, in three
		"seee se w":                      {1, 1}, // only if the surplus witnesses are left off
		strings.Repeat("sse ", 12) + "w": {11, 11},
	} {
		l := layOut(text)
		regions, sites := RegionDownfall(l.planned(), l.all, anySite), Downfall(l.planned(), anySite)
		if len(regions)-1 != want.regions || len(sites)-1 != want.sites {
			t.Errorf("%s: the downfalls are %v and %v, but it can lose %+v", text, regions, sites, want)
		}
	}
}

func TestNoRegionKeepsMostOfThePanel(t *testing.T) {
	l := layOut("see se w") // the first region has the site 1 and the witnesses 3 and 4
	s := withoutGateways(Sound(l.sites, l.witnesses), l.witnessOnly)
	s.Leader, s.Regions = 1, l.shared
	if len(RegionDownfall(s, l.all, anySite)) != 1 || len(Advise(&s).Without) != 1 {
		t.Errorf("with every witness seated, the advice is %v", Advise(&s).Without)
	}
	if surplus := SurplusWitnesses(l.planned()); surplus != quorum.Hosts(4) {
		t.Errorf("the surplus witnesses are %v", surplus)
	}
	dead := l.planned()
	cut(dead, 1, 4)
	if surplus := SurplusWitnesses(dead); surplus != 0 {
		t.Errorf("with 4 out of touch, the surplus witnesses are %v", surplus)
	}
}

// With one witness, the twins would fall back on the ordinary rule for two sites, which two old disks defeat.
func TestTheLastRegionKeepsTwoWitnessesWhereverTheyAre(t *testing.T) {
	l := layOut("ss ee")
	if voters := l.planned().Voters; voters.Panel&l.witnesses != l.witnesses || voters.Sites != l.sites {
		t.Errorf("the voters are %+v", voters)
	}
}

func TestTwinsWelcomeAFarSite(t *testing.T) {
	l := layOut("sse se w")
	s := withoutGateways(Sound(l.sites, l.witnesses), l.witnessOnly)
	s.Leader, s.Regions, s.Contenders = 2, l.shared, quorum.Hosts(1, 2)
	s.Voters = l.shared.Seat(s.Contenders, l.witnesses)
	if advice := Advise(&s); len(advice.Without)+len(advice.Rivals) > 0 {
		t.Errorf("the advice is %+v", advice)
	}
}

func TestTheDistanceToALoneWitnessDoesNotMoveTheLead(t *testing.T) {
	l := layOut("s s s e w")
	s := withoutGateways(Sound(l.sites, l.witnesses), l.witnessOnly)
	s.Leader = 1
	s.Reach[1].Links[3].RoundTrip = 100 * time.Millisecond
	if rivals := For(l.witnessOnly)(&s).Rivals; rivals != nil {
		t.Errorf("the rivals are %v", rivals)
	}
	if Advise(&s).Rivals == nil {
		t.Error("the distance should have counted if clients were there")
	}
}

// settled is what a cluster with sound links comes to once some places are lost. Unlike
// the search, it takes the standbys in, and gives every living witness a chance of a seat.
func (l layout) settled(lost, voters hosts) voting.Survey {
	s := withoutGateways(Sound(l.shared.Voting(l.sites&^lost, voters), l.witnesses&^lost), l.witnessOnly)
	s.Regions, s.Leader = l.shared, slices.Collect(s.Sites.All())[0]
	seated := s.Eligible
	for h := range Advise(&s).Without {
		seated &^= one(h)
	}
	s.Voters = l.shared.Seat(s.Sites, seated&^s.Sites)
	return s
}

// survivesAny tries every series of so many losses, each of a region or of one site, and describes one that stops writes.
func (l layout) survivesAny(losses int, lost hosts, voters quorum.Half) error {
	victims := slices.Clone(l.all)
	for h := range l.sites.All() {
		victims = append(victims, one(h))
	}
	for _, victim := range victims {
		if victim&^lost == 0 || losses == 0 {
			continue
		}
		lost := lost | victim
		if voters.Sites&^lost == 0 || !voters.Elects(^lost, 0) || l.witnesses&^(l.witnessOnly|lost) == 0 {
			return fmt.Errorf("%v, from %+v", victim, voters)
		}
		if err := l.survivesAny(losses-1, lost, l.settled(lost, voters.Sites).Voters); err != nil {
			return fmt.Errorf("%v, then %w", victim, err)
		}
	}
	return nil
}

func TestCanLoseIsNeverTooHighOnAnyLayout(t *testing.T) {
	dice, claims := rand.New(rand.NewPCG(1, 2)), 0
	kinds := []string{"s", "ss", "se", "se", "sse", "sse", "see", "sw", "ssew", "e", "ee", "w", "w", "ww"}
	for range 400 {
		words := []string{"se"}
		for range 1 + dice.IntN(4) {
			words = slices.Insert(words, dice.IntN(len(words)+1), kinds[dice.IntN(len(kinds))])
		}
		l := layOut(strings.Join(words, " "))
		s := l.planned()
		canLose := len(RegionDownfall(s, l.all, anySite)) - 1
		if err := l.survivesAny(canLose, 0, s.Voters); err != nil {
			t.Errorf("%v is said to survive %d losses, but not %v", words, canLose, err)
		}
		claims += canLose
	}
	if claims < 400 {
		t.Errorf("only %d losses were claimed", claims)
	}
}

func BenchmarkRegionDownfall(b *testing.B) {
	for _, regions := range []int{3, 5, 12} {
		l := layOut(strings.Repeat("sse ", regions) + "w")
		s := l.planned()
		b.Run(fmt.Sprint(regions), func(b *testing.B) {
			for b.Loop() {
				RegionDownfall(s, l.all, anySite)
			}
		})
	}
}

package quorum

import "testing"

func TestAQuorumOfTwinsIsEitherOfThemWithMostOfThePanel(t *testing.T) {
	for half := range everyHalf {
		for yes := range subsets(half.Electors()) {
			if want := half.Sites&yes != 0 && (half.Panel&yes).Len() >= 2; half.Twins && half.IsQuorum(yes) != want {
				t.Fatalf("%+v: IsQuorum(%b) is not %v", half, yes, want)
			}
		}
	}
}

// everyLabelling visits each way to deal five sites into three regions.
func everyLabelling(yield func(Regions) bool) {
	for first := range subsets(testSites) {
		for second := range subsets(testSites &^ first) {
			if !yield(Regions{first, second, testSites &^ first &^ second}) {
				return
			}
		}
	}
}

func TestEachRegionHasOneVoteUnlessItIsTheLast(t *testing.T) {
	for regions := range everyLabelling {
		for sites := range subsets(testSites) {
			for leader := range sites.All() {
				voters := regions.Voting(sites, Hosts(leader))
				if !voters.Has(leader) || voters&^sites != 0 {
					t.Fatalf("in %b, %b of %b vote under leader %d", regions, voters, sites, leader)
				}
				for _, region := range regions {
					want := min((region & sites).Len(), 1)
					if sites&^region == 0 {
						want = min(sites.Len(), 2)
					}
					if (region & voters).Len() != want {
						t.Fatalf("in %b, %b of %b vote, but region %b should have %d votes", regions, voters, sites, region, want)
					}
				}
				if got := regions.Standbys(sites, voters); got != sites&^voters {
					t.Fatalf("in %b, %b of %b vote and %b stand by", regions, voters, sites, got)
				}
			}
		}
	}
}

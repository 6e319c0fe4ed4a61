package clustersim

import "testing"

// These run two schedules each. Give -schedules for a wider search.

func TestRegions(t *testing.T) { sweepFrom(t, RegionSeeds+*first, Mixed, 0, nil) }

func TestRegionsWithLastingFaults(t *testing.T) {
	sweepFrom(t, RegionSeeds+*first, Lasting, 0, map[string]int{"regions lost on the word of can_lose": 8})
}

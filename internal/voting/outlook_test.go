package voting

import "testing"

// The simulator tries outlooks out on five sites. This is about the search's size, and its corners.
func TestDownfall(t *testing.T) {
	outlook := func(sites, witnesses int) Outlook {
		o := Outlook{Sites: 1<<(sites+1) - 2, Witnesses: (1<<witnesses - 1) << (sites + 1), Hears: map[Host]HostSet{}}
		for h := range o.Sites.All() {
			o.Hears[h] = o.Sites | o.Witnesses
		}
		o.Voters = seat(o.Sites, o.Witnesses)
		return o
	}
	anyCopy := func(sites HostSet) bool { return sites != 0 }
	halves := func(sites HostSet) bool { return sites.Has(1) || sites.Has(2) && sites.Has(3) }
	dying, holed := outlook(3, 3), outlook(3, 3)
	dying.Sites, holed.Holed = Hosts(1, 2), Hosts(2, 3)
	// Site 3 reaches two witnesses, so it would lead alone. But their gateways are dead.
	stranded := outlook(5, 3)
	stranded.Stranded, stranded.Hears[3] = Hosts(3), stranded.Hears[3].without(7)
	// If 2 is voted out before 3, and then 1 is lost, 3 and 4 are left, which cannot hear each other.
	uneven := outlook(4, 2)
	uneven.Holed, uneven.Hears[3], uneven.Hears[4] = Hosts(2, 3), uneven.Hears[3].without(4), uneven.Hears[4].without(3)
	riddled := outlook(20, 3)
	riddled.Holed = riddled.Sites &^ Hosts(1, 2)
	for name, test := range map[string]struct {
		Outlook
		covers func(HostSet) bool
		losses int
	}{
		"forty sites":                        {outlook(40, 3), anyCopy, 40},
		"forty, with no witness":             {outlook(40, 0), anyCopy, 39},
		"one witness is enough":              {outlook(2, 1), anyCopy, 2},
		"two of three, before the shrink":    {dying, anyCopy, 1},
		"two of three, after a planned stop": {outlook(3, 3).Without(3), anyCopy, 2},
		"two holes in different partitions":  {holed, halves, 2},
		"one that no gateway reaches":        {stranded, anyCopy, 4},
		"holes that are voted out in turn":   {uneven, anyCopy, 1},
		"too many holes to search":           {riddled, anyCopy, 1},
		"no leader":                          {Outlook{}, anyCopy, 0},
	} {
		if downfall := test.Downfall(test.covers); len(downfall) != test.losses {
			t.Errorf("%s: the downfall is %v, not of %d", name, downfall, test.losses)
		}
	}
}

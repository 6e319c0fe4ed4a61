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
		"no leader":                          {Outlook{}, anyCopy, 0},
	} {
		if downfall := test.Downfall(test.covers); len(downfall) != test.losses {
			t.Errorf("%s: the downfall is %v, not of %d", name, downfall, test.losses)
		}
	}
}

package db

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/logpos"
)

func (r *rebuild) compare(in Range, at logpos.Index, keys ...[]byte) {
	var accounts ComparedAccounts
	for _, key := range keys {
		accounts.Add(key, Record{Value: []byte("peer")})
	}
	r.CacheCompared(in, 0, at, &accounts)
}

// cached is the value, "absent" or "unknown".
func (r *rebuild) cached(key []byte) string {
	v, err := r.View(Latest)
	must(r.t, err)
	defer v.Close()
	switch value, ok := r.Whitebox().CachedIn(v, key); {
	case !ok:
		return "unknown"
	case value == nil:
		return "absent"
	default:
		return string(value)
	}
}

// The second account is only in Pebble, so the cache can have it only from a second reading.
func TestAccountsAreReadAgainOnlyIfTheComparisonLeftAGap(t *testing.T) {
	keys, a, b := accountsIn(0, 2), []byte("a"), []byte("b")
	for want, cases := range map[string][][]Range{
		"absent":    {{{}}, {{High: a}, {Low: a}}},
		"inherited": {{{High: a}}, {{Low: a}}, {{High: a}, {Low: b}}},
	} {
		for _, ranges := range cases {
			r := newRebuild(t, true)
			must(t, r.Whitebox().Plant(engine.Effect{Key: keys[1], Value: []byte("inherited")}))
			for _, in := range ranges {
				r.compare(in, r.Applied().Index, keys[0])
			}
			must(t, r.Ingest(0, 0, Chunk{}, ArrivalProgress{Final: []byte("finished")}, false))
			if r.warm(Only(0), 1, 1, 0); r.cached(keys[0]) != "peer" || r.cached(keys[1]) != want {
				t.Errorf("after %q the cache has %s and %s", ranges, r.cached(keys[0]), r.cached(keys[1]))
			}
		}
	}
}

func TestTheCacheTakesNoComparedAccountThatTheLogHasOvertaken(t *testing.T) {
	key := accountsIn(0, 1)[0]
	for _, value := range [][]byte{nil, []byte("log")} {
		for _, restarts := range []bool{false, true} {
			r := newRebuild(t, true)
			before := r.Applied().Index
			r.write(engine.Effect{Key: key, Value: value})
			if must(t, r.writeBack()); restarts {
				r.crash()
			}
			if r.compare(Range{}, before, key); r.cached(key) == "peer" {
				t.Errorf("restart %v: the peer's account has replaced %q", restarts, value)
			}
		}
	}
}

package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"holdout/internal/logpos"
	"holdout/internal/voting/recovery"
)

// reshaped is a cluster with a history: a store and a place have left, and a move is under way.
func reshaped() *Cluster {
	c := Loopback([]string{"ash", "chi"}, []string{"nyc"}, 3, 7000)
	c.Version, c.MoveRate, c.Retired = 9, 8<<20, []Retired{{"sea", 4}}
	chi := &c.Sites[1]
	chi.Stores[2].Partitions = chi.Stores[2].Partitions.Union(chi.Stores[1].Partitions)
	chi.Stores = append(chi.Stores[:1], chi.Stores[2])
	chi.Stores[0].Coming.Add(200)
	chi.Stores[1].Going.Add(200)
	return c
}

func TestStoresKeepTheirNamesAndNoNameComesBack(t *testing.T) {
	c := reshaped()
	if got := c.Stores("chi"); !reflect.DeepEqual(got, []Process{"chi/store-0", "chi/store-2"}) || c.NextHost() != 5 {
		t.Errorf("chi has %v, and the next host is %d", got, c.NextHost())
	}
	for p, gone := range map[Process]bool{"chi/store-1": true, "sea/log": true, "chi/store-2": false, "chi/store-3": false, "atl/log": false} {
		if c.Gone(p) != gone {
			t.Errorf("%s is gone: %v", p, !gone)
		}
	}
}

func TestAFileCarriesALayoutButCannotForgeOne(t *testing.T) {
	text, err := reshaped().Marshal()
	if err != nil {
		t.Fatal(err)
	}
	again, err := Parse(text)
	if err != nil || !reflect.DeepEqual(again.Layout, reshaped().Layout) || strings.Contains(string(text), "''") {
		t.Fatalf("parsed %+v, %v from:\n%s", again, err, text)
	}
	for old, edit := range map[string]string{"version = 9": "version = 10", "'0-85'": "'0-86'"} {
		if _, err := Parse(bytes.Replace(text, []byte(old), []byte(edit), 1)); err == nil || !strings.Contains(err.Error(), "by hand") {
			t.Errorf("with %s: %v", edit, err)
		}
	}
	if _, err := Parse(bytes.ReplaceAll(text, []byte("127.0.0.1"), []byte("10.0.0.1"))); err != nil {
		t.Errorf("with other addresses: %v", err)
	}
}

func TestAFileOfTheFirstReleaseIsReadAfterAForcedRecovery(t *testing.T) {
	c, err := Load("testdata/recovered.toml")
	if err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*recovery.Era){
		"the end's mark":   func(e *recovery.Era) { e.End.Mark = 7 },
		"a stretch's mark": func(e *recovery.Era) { e.Kept[1].Mark = 7 },
		"a lineage":        func(e *recovery.Era) { e.Lineage = logpos.Lineage{{Term: 10, First: 1, Last: 9}} },
	} {
		other := c.Layout
		other.Era.Kept = slices.Clone(c.Era.Kept)
		if edit(&other.Era); c.Agrees(&other) {
			t.Errorf("the fingerprint leaves out %s", name)
		}
	}
}

func TestAnEncodedLayoutIsWholeOrRefused(t *testing.T) {
	c := reshaped()
	seed, encoded := Loopback([]string{"ash"}, nil, 1, 7000), c.EncodeLayout()
	if _, err := seed.WithLayout(encoded); !errors.Is(err, ErrForeignLayout) {
		t.Errorf("another cluster's: %v", err)
	}
	seed.ID = c.ID
	if got, err := seed.WithLayout(encoded); err != nil || !reflect.DeepEqual(got.Layout, c.Layout) {
		t.Errorf("got %+v, %v", got, err)
	}
	for i := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[i] ^= 1
		if _, err := seed.WithLayout(damaged); err == nil {
			t.Fatalf("damage at byte %d went unnoticed", i)
		}
	}
}

func TestLiveShowsOnlyNewerLayoutsThatItHasKept(t *testing.T) {
	live, newer := NewLive(reshaped()), reshaped()
	newer.Version++
	_, outdated := live.Watch()
	live.KeepWith(func(*Cluster) error { return errors.New("the disk is full") })
	if live.Adopt(newer) == nil || live.Current() == newer {
		t.Fatal("it shows what it could not keep")
	}
	live.KeepWith(func(*Cluster) error { return nil })
	if err := errors.Join(live.Adopt(newer), live.Adopt(reshaped())); err != nil || live.Current() != newer {
		t.Fatalf("it is at version %d: %v", live.Current().Version, err)
	}
	<-outdated
}

func FuzzLayout(f *testing.F) {
	c := reshaped()
	f.Add(mustMarshal(c.Layout))
	f.Fuzz(func(t *testing.T, layout []byte) {
		c.WithLayout(layout)
		if !json.Valid(layout) {
			return
		}
		if next, err := c.WithLayout(seal(c.ID, mustMarshal(json.RawMessage(layout)))); err == nil {
			for _, p := range next.Processes() {
				next.Endpoint(p)
			}
			next.Voting()
		}
	})
}

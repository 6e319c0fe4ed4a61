package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/voting"
)

// The names share long beginnings, and many differ only by zeros at the end.
func TestALayerGivesTheLastVersionOfEachPathInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	l := newLayer(0, &layer{})
	l.marks = []mark{{Position: voting.Position{Index: 2}}}
	want := map[string][]byte{}
	const hash = 7
	for i := range 3000 {
		name := make([]byte, 1+random.IntN(30))
		name[random.IntN(len(name))] = byte(random.IntN(3))
		l.add(engine.Effect{Key: name, Value: key('v', i)}, hash)
		want[string(appendPath(nil, name, hash))] = key('v', i)
	}
	outcome := l.outcome()
	if len(outcome) != len(want) {
		t.Fatalf("%d versions for %d paths", len(outcome), len(want))
	}
	for i, path := range slices.Sorted(maps.Keys(want)) {
		found, _ := l.find([]byte(path), hash, 2)
		if v := outcome[i]; string(l.path(v)) != path || !bytes.Equal(l.record(v).value, want[path]) || !bytes.Equal(found.value, want[path]) {
			t.Fatalf("number %d is %q = %s, want %q = %s; find gives %s", i, l.path(v), l.record(v).value, path, want[path], found.value)
		}
	}
}

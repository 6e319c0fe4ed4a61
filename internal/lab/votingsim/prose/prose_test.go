package prose

import (
	"reflect"
	"slices"
	"testing"
)

func TestSplit(t *testing.T) {
	got, err := Split("# Not. This.\nFor every site: 1.5 s\n  pass. It says \"no. never: no\".\n")
	want := []Sentence{{2, "For every site"}, {2, "1.5 s pass"}, {3, `It says "no. never: no"`}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
	if _, err := Split("No end"); err == nil {
		t.Error("an unfinished sentence was accepted")
	}
}

func TestMatch(t *testing.T) {
	g := NewGrammar(map[string]string{"pets": ListOf("cats|dogs")},
		Rule[int]{"{pets} (chase|bite) {pets}", 1}, Rule[int]{"{pets} sleep", 2})
	means, arguments, ok := g.Match("Cats, cats and dogs bite dogs")
	if !ok || means != 1 || !slices.Equal(arguments, []string{"Cats, cats and dogs", "dogs"}) {
		t.Errorf("got %v, %q, %v", means, arguments, ok)
	}
	if _, _, ok := g.Match("cats sleep late"); ok {
		t.Error("part of a sentence matched")
	}
}

func TestBranchesReachEveryTellingOnce(t *testing.T) {
	var told [][2]int
	for paths := []*Path{{}}; len(paths) > 0; paths = paths[1:] {
		p, err := ParsePath(paths[0].String())
		if len(told) == 0 {
			p = paths[0]
		}
		if err != nil {
			t.Fatal(err)
		}
		first := p.Choose(3)
		told = append(told, [2]int{first, p.Choose(first + 1)})
		paths = append(paths, p.Branches()...)
	}
	want := [][2]int{{0, 0}, {1, 0}, {2, 0}, {1, 1}, {2, 1}, {2, 2}}
	if !slices.Equal(told, want) {
		t.Errorf("told %v, want %v", told, want)
	}
}

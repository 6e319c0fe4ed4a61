package votingsim

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"holdout/internal/lab/votingsim/prose"
)

// cores is shared by all stories, so that one with many tellings can use them all.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// shortTellings is how many branches of each telling -short follows.
const shortTellings = 3

func TestStories(t *testing.T) {
	files, err := filepath.Glob("testdata/*.story")
	if err != nil || len(files) == 0 {
		t.Fatalf("no stories: %v", err)
	}
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".story"), func(t *testing.T) {
			t.Parallel()
			story := readStory(t, file)
			if *onePath == "" {
				tellEveryWay(t, story)
			} else if err := story.Tell(must(prose.ParsePath(*onePath)), replaying()); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func readStory(t *testing.T, file string) *Story {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	if testing.Short() && strings.Contains(file, "million") {
		t.Skip("millions of entries take a while")
	}
	story, err := ParseStory(string(text))
	if err != nil {
		t.Fatal(err)
	}
	return story
}

func tellEveryWay(t *testing.T, story *Story) {
	var tellings sync.WaitGroup
	var told, failed atomic.Int64
	var tell func(*prose.Path)
	tell = func(path *prose.Path) {
		cores <- struct{}{}
		err := story.Tell(path, Options{Porcupine: told.Add(1) == 1})
		<-cores
		if err != nil && failed.Add(1) <= maxReports {
			t.Errorf("%v\nreplay: %s '%s$' -path %v", err, replayCommand, t.Name(), path)
		}
		for _, branch := range sample(path.Branches()) {
			tellings.Go(func() { tell(branch) })
		}
	}
	tell(&prose.Path{})
	tellings.Wait()
	t.Logf("told in %d ways, of which %d failed", told.Load(), failed.Load())
}

// sample spreads -short's few branches evenly over all there are.
func sample(branches []*prose.Path) []*prose.Path {
	if !testing.Short() || len(branches) <= shortTellings {
		return branches
	}
	var few []*prose.Path
	for i := range shortTellings {
		few = append(few, branches[(2*i+1)*len(branches)/(2*shortTellings)])
	}
	return few
}

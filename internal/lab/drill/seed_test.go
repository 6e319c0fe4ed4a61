package drill

import (
	"flag"
	"hash/fnv"
	"io/fs"
	"os"
	"path"
	"sync"
	"testing"
	"testing/fstest"
)

var seedFlag = flag.Uint64("seed", 0, "the seed of each drill's choices; by default it is derived from the commit's Go source")

// failedSeeds are run for good, beside the commit's own seed. Add each seed with which a drill fails, and remove none.
var failedSeeds = map[string][]uint64{
	"machine/leader":                   {510713},
	"maintenance/rolling-restart-of-3": {1},
}

var seedOfCommit = sync.OnceValues(func() (uint64, error) { return seedOf(os.DirFS("../..")) })

func chosenSeed(t *testing.T) uint64 {
	if *seedFlag != 0 {
		return *seedFlag
	}
	seed, err := seedOfCommit()
	if err != nil {
		t.Fatal(err)
	}
	return seed
}

// seedOf hashes the Go files of a tree. Unlike a commit's id, that is the same in an archive without .git.
func seedOf(tree fs.FS) (uint64, error) {
	sum := fnv.New64a()
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == "testdata" { // Other tests may write there.
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		sum.Write(text)
		return err
	})
	return 1 + sum.Sum64()%1e6, err
}

func TestTheSeedFollowsTheSourceAlone(t *testing.T) {
	seed := func(source, other string) uint64 {
		seed, err := seedOf(fstest.MapFS{
			"a/a.go": {Data: []byte(source)}, "a/README.md": {Data: []byte(other)}, "a/testdata/b.go": {Data: []byte(other)},
		})
		if err != nil {
			t.Fatal(err)
		}
		return seed
	}
	if seed("package a", "x") != seed("package a", "y") {
		t.Error("the same source gave two seeds")
	}
	if seed("package a", "x") == seed("package b", "x") {
		t.Error("a change of the source left the seed as it was")
	}
}

func TestEachFailedSeedNamesADrillThatIsRun(t *testing.T) {
	for name := range failedSeeds {
		if found, _ := Select(name); len(found) != 1 || !found[0].Tested {
			t.Errorf("%s is not among the tested drills", name)
		}
	}
}

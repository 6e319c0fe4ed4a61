package structure

import (
	"path"
	"testing"
)

// mostSourceFiles is about as many as a package's doc.go can list in an order of reading. Tests do not count.
const mostSourceFiles = 35

// oversized packages are still to be split. None may be added.
var oversized = map[string]bool{
	"store/db": true,
}

func TestNoPackageHasTooManyFiles(t *testing.T) {
	files := map[string]int{}
	for _, s := range readSources(t) {
		files[path.Dir(s.path)]++
	}
	for pkg, n := range files {
		if n > mostSourceFiles && !oversized[pkg] {
			t.Errorf("%s has %d source files; move a part with a job of its own into a new package, so that %d are left", pkg, n, mostSourceFiles)
		}
	}
	for pkg := range oversized {
		if files[pkg] <= mostSourceFiles {
			t.Errorf("%s has only %d source files now; take it off the list of oversized packages", pkg, files[pkg])
		}
	}
}

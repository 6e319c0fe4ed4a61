package ids

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// VerifyAll checks every file against its checksums. After each step it calls rest
// with the bytes read, and stops if that returns false. It pins nothing, so it
// may take hours, and the archive may be closed meanwhile.
func (a *Archive) VerifyAll(rest func(bytes int) bool) error {
	return a.VerifySome(func(string) bool { return true }, rest)
}

// VerifySome is VerifyAll for the files that are wanted.
func (a *Archive) VerifySome(wanted func(name string) bool, rest func(bytes int) bool) error {
	s := a.head()
	if s == nil {
		return nil
	}
	for _, f := range s.files() {
		if !wanted(f.Name) {
			continue
		}
		if goOn, err := f.Verify(a.Files, a.Dir, 0, f.units, func() bool { return a.uses(f.Name) }, rest); !goOn {
			return f.blame(err)
		}
	}
	return nil
}

func (a *Archive) uses(name string) bool {
	s := a.head()
	return s != nil && slices.ContainsFunc(s.files(), func(f usedFile) bool { return f.Name == name })
}

// CheckFiles gives damage if Open would refuse a directory because a file of records
// is missing, cut short or another one. It reads one block of each, and changes nothing.
func CheckFiles(files vfs.FS, dir string, manifest []byte) error {
	a, generations, _, err := newArchive(Options{Files: files, Dir: dir}, manifest)
	if err != nil {
		return err
	}
	close(a.tended)
	defer a.Close()
	for _, g := range generations {
		if err := a.openGeneration(g); err != nil {
			return err
		}
	}
	return nil
}

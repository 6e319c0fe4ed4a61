package ids

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const patrolStepBytes = 1 << 20

// Patrol checks every file against its checksums. After each step it calls rest
// with the bytes read, and stops if that returns false. It pins nothing, so it
// may take hours, and the archive may be closed meanwhile.
func (a *Archive) Patrol(rest func(bytes int) bool) error {
	return a.PatrolSome(func(string) bool { return true }, rest)
}

// PatrolSome is Patrol for the files that are wanted.
func (a *Archive) PatrolSome(wanted func(name string) bool, rest func(bytes int) bool) error {
	s := a.head()
	if s == nil {
		return nil
	}
	buffer := make([]byte, patrolStepBytes)
	for _, f := range s.files() {
		if !wanted(f.name) {
			continue
		}
		for unit := int64(0); unit < f.units; unit += patrolStepBytes / f.unitBytes {
			step := buffer[:min(patrolStepBytes, (f.units-unit)*f.unitBytes)]
			err := a.verify(f.file, unit, step)
			if !a.uses(f.name) { // asked after the read: a file leaves the archive before it leaves the disk
				break
			}
			if err != nil || !rest(len(step)) {
				return err
			}
		}
	}
	return nil
}

// verify goes by the name, as the next start would.
func (a *Archive) verify(f *file, unit int64, buffer []byte) error {
	handle, err := a.Files.Open(a.path(f.name))
	if err != nil {
		return f.blame(err)
	}
	defer handle.Close()
	return newFile(handle, f.name, f.unitBytes, f.salt).read(unit, buffer)
}

func (a *Archive) uses(name string) bool {
	s := a.head()
	return s != nil && slices.ContainsFunc(s.files(), func(f usedFile) bool { return f.name == name })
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

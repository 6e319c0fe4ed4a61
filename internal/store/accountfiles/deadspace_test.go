package accountfiles

import (
	"fmt"
	"slices"
	"testing"

	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

func TestOnlyABadPageThatSomeRunTakesIsDamage(t *testing.T) {
	r := newRig(t, 1, 0)
	b := r.NewBatch(Epoch{})
	for p := range firstPartitions(5).All() {
		for i := range 500 {
			b.Put(p, fmt.Appendf(nil, "%06d", i), []byte("a balance of 20 bytes"))
		}
	}
	r.must(b.Commit())
	r.drop(1) // in the middle of the file
	r.drop(4) // at its end
	r.seal()
	r.flush(len(r.commits) - 1)
	runs, dead := slices.Concat(r.folder.Current().stacks[:]...), 0
	for _, file := range r.usedFiles() {
		for page := range file.Pages {
			live := slices.ContainsFunc(runs, func(in *run) bool {
				return in.file == file.Member && in.offset/pagefile.PageRoom <= page && page < pagefile.PagesFor(in.offset+in.bytes())
			})
			flipped := r.contents(file.Name)
			flipped[page*pagefile.PageBytes] ^= 1
			f, err := tiny.Open(dataset.Options{Files: r.copyWith(file.Name, flipped)}, r.commits[0].manifest)
			if err == nil {
				err = f.Verify(everyFile, goOn)
				f.Close()
			}
			if live && !damage.Is(err) || !live && err != nil {
				t.Fatalf("page %d of %s is in use: %v; with a bit flipped it gave %v", page, file.Name, live, err)
			} else if !live {
				dead++
			}
		}
	}
	if dead < 4 {
		t.Fatalf("only %d pages are dead", dead)
	}
}

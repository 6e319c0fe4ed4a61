package accountfiles

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

// newFilledRig has images and changes, all durable.
func newFilledRig(t testing.TB, seed uint64) *rig {
	r := newRig(t, seed, 0)
	for range 9 {
		r.write(80, partitions...)
		r.settle()
	}
	return r
}

func (r *rig) contents(name string) []byte {
	content, err := datadir.ReadFileOn(r.disk, name)
	r.must(err)
	return content
}

// copyWith is a copy of the disk in which a file has other contents, or is gone.
func (r *rig) copyWith(name string, content []byte) *vfs.MemFS {
	disk := r.disk.CrashClone(vfs.CrashCloneCfg{})
	if r.must(disk.Remove(name)); content != nil {
		r.must(datadir.WriteFileOn(disk, name, bytes.Clone(content)))
	}
	return disk
}

// expectDamage checks that a spoiled part of a file is noticed if a run lies there, gives no wrong answer, and costs only the partitions with a run there.
func (r *rig) expectDamage(disk vfs.FS, name string, firstPage, endPage int64) {
	r.Helper()
	f, err := tiny.Open(dataset.Options{Files: disk, MemoryBytes: 1 << 20, Damaged: true}, r.commits[0].manifest)
	r.must(err)
	defer f.Close()
	s := f.Snapshot()
	defer s.Close()
	liesThere := func(in *run) bool {
		return in.file.Name == name && in.offset/pagefile.PageRoom < endPage && pagefile.PagesFor(in.offset+in.bytes()) > firstPage
	}
	inUse := slices.ContainsFunc(slices.Concat(s.version.State.stacks[:]...), liesThere)
	if err := f.Verify(everyFile, goOn); inUse && !damage.Is(err) || !inUse && err != nil {
		r.Fatalf("verifying pages %d to %d of %s gave %v; a run lies there: %v", firstPage, endPage, name, err, inUse)
	}
	r.must(f.Verify(func(other string) bool { return other != name }, goOn))
	for _, p := range partitions {
		touched := slices.ContainsFunc(s.version.State.stacks[p], liesThere)
		errs := []error{r.differs(&s, p, "")}
		for _, key := range r.keys(30) {
			errs = append(errs, r.differs(&s, p, "\xff", key))
		}
		for _, err := range errs {
			if err != nil && (!touched || !damage.Is(err)) {
				r.Fatalf("with pages %d to %d of %s spoiled, partition %d gave: %v", firstPage, endPage, name, p, err)
			}
		}
	}
}

func (r *rig) usedFiles() []fileUse { return r.folder.Current().files }

func TestABadPageCostsOnlyThePartitionsInIt(t *testing.T) {
	r := newFilledRig(t, 1)
	for _, file := range r.usedFiles() {
		for page := range file.Pages {
			flipped := r.contents(file.Name)
			flipped[page*pagefile.PageBytes+r.random.Int64N(pagefile.PageBytes)] ^= 1 << r.random.IntN(8)
			r.expectDamage(r.copyWith(file.Name, flipped), file.Name, page, page+1)
			if misplaced := r.contents(file.Name); page > 0 {
				copy(misplaced[page*pagefile.PageBytes:], misplaced[:pagefile.PageBytes])
				r.expectDamage(r.copyWith(file.Name, misplaced), file.Name, page, page+1)
			}
		}
	}
}

func TestAFileThatIsMissingShortOrAnothersIsRefused(t *testing.T) {
	r, twin := newFilledRig(t, 2), newFilledRig(t, 2) // with the same records at the same offsets
	for i, file := range r.usedFiles() {
		for _, content := range [][]byte{nil, r.contents(file.Name)[:file.Pages*pagefile.PageBytes-1], twin.contents(twin.usedFiles()[i].Name)} {
			disk := r.copyWith(file.Name, content)
			_, err := tiny.Open(dataset.Options{Files: disk}, r.commits[0].manifest)
			if checked := tiny.CheckFiles(disk, "", r.commits[0].manifest); !damage.Is(err) || !damage.Is(checked) {
				t.Fatalf("%s with %d other bytes gave %v and %v", file.Name, len(content), err, checked)
			}
			r.expectDamage(disk, file.Name, 0, file.Pages)
		}
	}
}

func TestAWalkGetsAsFarAsABadPageAndCanGoOnBehindIt(t *testing.T) {
	r := newRig(t, 6, 0)
	r.rewrite(20_000, 1, firstPartitions(1))
	file := r.usedFiles()[0]
	content, page := r.contents(file.Name), file.Pages/2
	content[page*pagefile.PageBytes] ^= 1
	f, err := tiny.Open(dataset.Options{Files: r.copyWith(file.Name, content)}, r.commits[0].manifest)
	r.must(err)
	defer f.Close()
	s, read := f.Snapshot(), 0
	defer s.Close()
	for c := s.Seek(0, nil); c.Valid(); c.Next() {
		read++
	}
	const lost = 300 // a page has 150 of them
	for c := s.Seek(0, fmt.Appendf(nil, "%06d", read+lost)); c.Valid(); c.Next() {
		read++
	}
	if read != 20_000-lost {
		t.Errorf("the two walks gave %d accounts", read)
	}
}

func TestAMergeMakesNothingOfABadPage(t *testing.T) {
	r := newRig(t, 3, 0)
	for range tiny.maxRuns + 1 {
		r.write(300, 1)
	}
	r.seal()
	r.flush(1)
	bad := r.folder.Current().stacks[1][0]
	content := r.contents(bad.file.Name)
	content[(bad.offset+bad.dataBytes-1)/pagefile.PageRoom*pagefile.PageBytes] ^= 1
	f, err := tiny.Open(dataset.Options{Files: r.copyWith(bad.file.Name, content), Damaged: true}, r.commits[0].manifest)
	r.must(err)
	defer f.Close()
	_, err = f.Merge(freely)
	if manifest, _ := f.Seal(); !damage.Is(err) || !bytes.Equal(manifest, r.commits[0].manifest) {
		t.Errorf("the merge gave %v, or changed the manifest", err)
	}
}

func TestOnlyRunsWithNothingButLaterWritesAreLeftOut(t *testing.T) {
	r := newRig(t, 5, 0)
	write := func(key string, after Epoch) {
		b := r.NewBatch(after)
		b.Put(1, []byte(key), []byte{1})
		r.must(b.Commit())
	}
	expect := func(want string) {
		t.Helper()
		r.settle()
		r.restart()
		s, got := r.Snapshot(), ""
		defer s.Close()
		for c := s.SeekWithout(Epoch{2, 100}, 1, nil); c.Valid(); c.Next() {
			got += string(c.Key())
		}
		if got != want {
			t.Errorf("got the keys %q, want %q", got, want)
		}
	}
	write("a", Epoch{1, 120}) // a forced recovery has used its indexes again
	write("b", Epoch{2, 99})
	write("c", Epoch{2, 100})
	write("d", Epoch{}) // a chunk of a copy
	expect("abd")
	r.Drop(cluster.AllPartitions())
	for i, key := range "abcde" {
		write(string(key), Epoch{2, 99 + logpos.Index(i)})
	}
	expect("abcde") // merged with an earlier run
	r.Drop(cluster.AllPartitions())
	for i, key := range "abcde" {
		write(string(key), Epoch{2 * uint64(1-i/4), 100 * logpos.Index(1-i/4)})
	}
	expect("abcde") // merged with a chunk
}

// FuzzFiles gives the decoders what no checksum would let through: any manifest, over any pages. Nothing may panic or hang.
func FuzzFiles(f *testing.F) {
	r := newRig(f, 4, 0)
	for range tiny.maxRuns + 1 {
		r.write(4, 0, 77)
	}
	r.seal()
	file := r.usedFiles()[0]
	stream, err := file.ReadStream(0, file.Pages*pagefile.PageRoom, new([]byte))
	r.must(err)
	manifest := r.commits[1].manifest
	f.Add(manifest, stream, []byte("customer-1"))
	for range 200 {
		spoiled := [][]byte{bytes.Clone(manifest), bytes.Clone(stream)}
		which, in := r.random.IntN(2), r.folder.Current().stacks[0][r.random.IntN(tiny.maxRuns)]
		spoiled[which][[]int64{r.random.Int64N(int64(len(manifest))), in.offset + r.random.Int64N(in.bytes())}[which]] = byte(r.random.Uint32())
		f.Add(spoiled[0], spoiled[1], []byte(r.key()))
	}
	f.Fuzz(func(t *testing.T, manifest, stream, key []byte) {
		var content []byte
		for number := int64(0); len(stream) > 0; number++ {
			page := make([]byte, pagefile.PageBytes)
			stream = stream[copy(page[:pagefile.PageRoom], stream):]
			pagefile.Sign(file.Name, file.Salt, number, page)
			content = append(content, page...)
		}
		disk := vfs.NewMem()
		if err := datadir.WriteFileOn(disk, file.Name, content); err != nil {
			t.Fatal(err)
		}
		files, err := tiny.Open(dataset.Options{Files: disk, MemoryBytes: 1 << 20}, manifest)
		if err != nil {
			return
		}
		defer files.Close()
		s := files.Snapshot()
		defer s.Close()
		for p := range cluster.AllPartitions().All() {
			c := s.Seek(p, key)
			for c.Valid() {
				c.Next()
			}
			if _, _, err := s.Get(p, key); err != nil && !damage.Is(err) || c.Err() != nil && !damage.Is(c.Err()) {
				t.Errorf("partition %d gave %v and %v", p, err, c.Err())
			}
		}
		if _, err := files.Merge(freely); err != nil && !damage.Is(err) && err != errUnsorted {
			t.Error(err)
		}
	})
}

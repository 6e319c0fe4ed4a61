package accountfiles

import (
	"cmp"
	"iter"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/logpos"
	"holdout/internal/store/pagefile"
)

// A stack is the runs of a partition, newest first. It is never changed in place.
type stack []*run

func (s stack) bytes() (sum int64) {
	for _, r := range s {
		sum += r.bytes()
	}
	return sum
}

// epoch is that of the oldest run, unless some run has none.
func (s stack) epoch() Epoch {
	if slices.ContainsFunc(s, func(r *run) bool { return r.after == Epoch{} }) {
		return Epoch{}
	}
	return s[len(s)-1].after
}

// state is what a manifest describes. It never changes once it is published.
type state struct {
	stacks    [cluster.Partitions]stack
	converted cluster.PartitionSet // those that have nothing in Pebble

	// survey derives the rest.
	files   []fileUse
	deepest int // the most runs that a partition has
	filled  int // how many partitions have a run

	imageBytes, changeBytes int64 // of the converted partitions
}

// fileUse is a file as far as it has ever been used, and how much of it the runs still take.
type fileUse struct {
	pagefile.Extent
	liveBytes int64
	livePages int64 // up to the end of the last run
}

// deadBytes leaves out the last page, whose padding no merge would save.
func (u fileUse) deadBytes() int64 { return (u.Pages-1)*pagefile.PageRoom - u.liveBytes }

// survey replaces the list of files by one of those that the runs use now.
func (s *state) survey() {
	files := slices.Clone(s.files)
	places := make(map[*pagefile.Member]int, len(files))
	for i := range files {
		places[files[i].Member], files[i].liveBytes, files[i].livePages = i, 0, 0
	}
	s.deepest, s.filled, s.imageBytes, s.changeBytes = 0, 0, 0, 0
	for p, runs := range &s.stacks {
		if len(runs) > 0 && s.converted.Has(cluster.Partition(p)) {
			s.imageBytes, s.changeBytes = s.imageBytes+runs[len(runs)-1].bytes(), s.changeBytes+runs[:len(runs)-1].bytes()
		}
		s.deepest, s.filled = max(s.deepest, len(runs)), s.filled+min(len(runs), 1)
		for _, r := range runs {
			i, known := places[r.file]
			if !known {
				i = len(files)
				places[r.file], files = i, append(files, fileUse{Extent: pagefile.Extent{Member: r.file}})
			}
			files[i].livePages = max(files[i].livePages, pagefile.PagesFor(r.offset+r.bytes()))
			files[i].Pages = max(files[i].Pages, files[i].livePages)
			files[i].liveBytes += r.bytes()
		}
	}
	s.files = slices.DeleteFunc(files, func(u fileUse) bool { return u.liveBytes == 0 })
}

// Extents gives one extent for each file, so that a start reads one page of each and not of each run. That page is in use.
// A closed folder's state is nil.
func (s *state) Extents() iter.Seq[pagefile.Extent] {
	return func(yield func(pagefile.Extent) bool) {
		for i := 0; s != nil && i < len(s.files); i++ {
			if u := s.files[i]; !yield(pagefile.Extent{Member: u.Member, Pages: u.livePages, Derived: u.Pages - u.livePages}) {
				return
			}
		}
	}
}

// liveExtents gives the pages that some run takes. Damage to any other costs nothing, so it must not take a store out of service.
func (s *state) liveExtents() (live []pagefile.Extent) {
	if s == nil {
		return nil
	}
	runs := slices.Concat(s.stacks[:]...)
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Or(cmp.Compare(a.file.ID, b.file.ID), cmp.Compare(a.offset, b.offset)) })
	for _, r := range runs {
		first, end := r.offset/pagefile.PageRoom, pagefile.PagesFor(r.offset+r.bytes())
		if n := len(live) - 1; n >= 0 && live[n].Member == r.file && first <= live[n].First+live[n].Pages {
			live[n].Pages = end - live[n].First
		} else {
			live = append(live, pagefile.Extent{Member: r.file, First: first, Pages: end - first})
		}
	}
	return live
}

// AppendManifest says where every run lies. So no page of a file is needed by all the partitions in it.
func (s *state) AppendManifest(b []byte) []byte {
	b = codec.AppendUint(s.converted.Append(b), len(s.files))
	places := make(map[*pagefile.Member]int, len(s.files))
	for i, file := range s.files {
		b, places[file.Member] = file.Append(b), i
	}
	for _, runs := range &s.stacks {
		b = codec.AppendUint(b, len(runs))
		for _, r := range runs {
			b = codec.AppendUint(b, places[r.file])
			for _, n := range [...]int64{r.offset, r.dataBytes, r.indexBytes, r.filterBytes} {
				b = codec.AppendUint(b, uint64(n))
			}
			b = codec.AppendUint(codec.AppendUint(b, r.after.Era), r.after.Index)
		}
	}
	return b
}

func readState(in pagefile.ManifestReader) *state {
	s := new(state)
	if in.Len() == 0 {
		return s
	}
	s.converted = cluster.ReadPartitionSet(in.Reader)
	for left := in.Count(); left > 0 && in.Err() == nil; left-- {
		s.files = append(s.files, fileUse{Extent: in.Extent()})
	}
	for p := range s.stacks {
		for left := in.Count(); left > 0 && in.Err() == nil; left-- {
			if r := readRun(in.Reader, s.files); r != nil {
				s.stacks[p] = append(s.stacks[p], r)
			} else {
				in.Fail()
			}
		}
	}
	s.survey()
	return s
}

// readRun returns nil unless the run lies within one of the files.
func readRun(in *codec.Reader, files []fileUse) *run {
	place, offset, data, index, filter := in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint()
	after := Epoch{in.Uint(), logpos.Index(in.Uint())}
	if in.Err() != nil || place >= uint64(len(files)) || data == 0 || filter%filterWordBytes != 0 {
		return nil
	}
	if room := uint64(files[place].Pages * pagefile.PageRoom); max(offset, data, index, filter) > room || offset+data+index+filter > room {
		return nil
	}
	return &run{file: files[place].Member, offset: int64(offset), dataBytes: int64(data), indexBytes: int64(index), filterBytes: int64(filter), after: after}
}

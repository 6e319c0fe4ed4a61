package accountfiles

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
)

// ErrImageDiffers is no damage: the checksums hold, so the program is at fault, and a copy would not help.
var ErrImageDiffers = errors.New("the converted accounts differ from those in Pebble")

// Source visits in order all that Pebble has of a partition, until visit fails. It must give the same records each
// time, unless the partition is dropped. That holds because every later change goes to the files.
type Source func(p cluster.Partition, visit func(key, value []byte) error) error

// Converted is the partitions that have nothing in Pebble.
func (f *Files) Converted() cluster.PartitionSet { return f.folder.Current().converted }

// MarkConverted is for partitions of which Pebble has nothing.
func (f *Files) MarkConverted(partitions cluster.PartitionSet) {
	f.change(func(s *state) { s.converted = s.converted.Union(partitions) })
}

// Convert gives the next few unconverted partitions their images, in one file. Any error leaves the files as they were.
//
// Once the file is synced, it is read back and compared with a second reading of the source. Then commit is called. It
// must call install, and delete from Pebble the partitions which that returns, in the batch that has the next manifest.
func (f *Files) Convert(work Work, source Source, commit func(install func() cluster.PartitionSet)) error {
	if work.Room() < f.policy.fileBytes {
		return ErrNoRoom
	}
	var images []placedRun
	return f.writeWhole(work, func(w *pacedWriter) error {
		for p := range cluster.AllPartitions().Without(f.Converted()).All() {
			if w.out.Offset() >= f.policy.fileBytes {
				break
			}
			w.begin(w.out, w.out.Member, w.blockBytes, false)
			if err := source(p, func(key, value []byte) error { return cmp.Or(w.step(key, value), w.add(key, value)) }); err != nil {
				return err
			}
			images = append(images, placedRun{p, w.finish(Epoch{})})
		}
		err := cmp.Or(w.out.Flush(), w.out.Sync())
		for i := 0; i < len(images) && err == nil; i++ {
			if err = w.compare(images[i], source); err != nil && f.Converted().Has(images[i].partition) {
				err = nil // it has been dropped, and its image will not be used
			}
		}
		return err
	}, func() {
		commit(func() cluster.PartitionSet { return f.install(images) })
	})
}

// install puts images below all runs, except in partitions that have been dropped meanwhile.
func (f *Files) install(images []placedRun) (installed cluster.PartitionSet) {
	f.change(func(s *state) {
		for _, image := range images {
			if p := image.partition; !s.converted.Has(p) {
				installed.Add(p)
				if image.run != nil {
					s.stacks[p] = append(slices.Clip(s.stacks[p]), image.run)
				}
			}
		}
		s.converted = s.converted.Union(installed)
	})
	return installed
}

func (w *pacedWriter) compare(image placedRun, source Source) error {
	var original, written maphash.Hash
	written.SetSeed(original.Seed())
	var encoded []byte
	add := func(digest *maphash.Hash, key, value []byte) error {
		encoded = codec.AppendBytes(codec.AppendBytes(encoded[:0], key), value)
		digest.Write(encoded)
		return w.step(key, value)
	}
	err := source(image.partition, func(key, value []byte) error { return add(&original, key, value) })
	if image.run != nil && err == nil {
		c := newCursor(stack{image.run}, nil)
		for ; c.Valid() && err == nil; c.Next() {
			err = add(&written, c.Key(), c.Value())
		}
		err = cmp.Or(err, c.Err())
	}
	if err == nil && original.Sum64() != written.Sum64() {
		err = fmt.Errorf("partition %d: %w", image.partition, ErrImageDiffers)
	}
	return err
}

package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
)

// spoilDatasets starts the last two copies again, each with a flipped bit in every page of one dataset's files.
func (r *postingRig) spoilDatasets(datasets [2]int) []*running {
	r.cluster.Sites[1].Stores = r.cluster.Sites[1].Stores[:1]
	r.cluster.Sites[1].Deal()
	r.pay(40, 0)
	stores := slices.Concat(r.startSite("one"), r.startSite("two"))
	var disks []*vfs.MemFS
	for n, s := range stores {
		disk := s.crashAfterFlush()
		for name := range storetest.Contents(disk, s.Dir.Current()) {
			if strings.HasPrefix(name, db.DatasetName(datasets[n])+"-") {
				storetest.Rewrite(r.T, disk, disk.PathJoin(s.Dir.Current(), name), func(b []byte) []byte {
					for at := 100; at < len(b); at += 4096 {
						b[at] ^= 1
					}
					return b
				})
			}
		}
		disks = append(disks, disk)
	}
	r.trim("one")
	r.trim("two")
	r.pay(2, 0)
	c := lastTwo{ledger: &ledger{rig: r.rig}, stores: stores, disks: disks}
	c.start(func(disk *vfs.MemFS) vfs.FS { return disk })
	return c.stores
}

// The partitions that have postings are whole in neither copy, so each dataset must come from another one.
func TestPostingsAndTheirIndexArePatchedTogetherFromTwoDamagedCopies(t *testing.T) {
	t.Parallel()
	for _, datasets := range [][2]int{{db.PostingBlocks, db.StatementIndex}, {db.StatementIndex, db.PostingBlocks}} {
		t.Run(db.DatasetName(datasets[0]), simtest.Subtest(func(t *testing.T) {
			r := newPostingRig(t, 2000)
			for _, s := range r.spoilDatasets(datasets) {
				s.await(r.Last())
				r.expectPostings([]*running{s}, r.Last())
			}
		}))
	}
}

func TestPostingsThatAreLostInBothCopiesAreNotLeftOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newPostingRig(t, 2000)
		stores := r.spoilDatasets([2]int{db.PostingBlocks, db.PostingBlocks})
		stores[0].awaitProblem("some postings of partition")
		for _, s := range stores {
			if s.expectRefusal(); s.Status().Copies > 0 {
				t.Errorf("%s began a copy", s.self)
			}
		}
	})
}

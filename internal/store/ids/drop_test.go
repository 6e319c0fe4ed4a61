package ids

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
)

func (p *pair) seal() {
	var err error
	p.twin.manifest, err = p.Seal()
	p.must(err)
	p.must(p.Durable(p.twin.manifest))
}

func TestDroppedRecordsNeverComeBackAndSalvageFreesTheirDisk(t *testing.T) {
	files := vfs.NewCrashableMem()
	p := newPair(t, files, tinyMemory)
	crash := func() {
		files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: p.random})
		p.close()
		p = openPair(t, options(t, files, tinyMemory), p.twin)
		p.must(p.differences())
	}
	batches := 20 // for a compaction of several steps
	if testing.Short() {
		batches = 7
	}
	for range 4 { // each start begins a generation
		p.fill(batches, forever)
		crash()
	}
	if p.Wasteful() {
		t.Fatal("it is wasteful with nothing dropped")
	}
	full := p.Stats().DiskBytes

	most := cluster.AllPartitions()
	most[0] = 0
	p.Drop(most)
	maps.DeleteFunc(p.twin.values, func(n int, _ []byte) bool { return most.Has(cluster.PartitionOf(cluster.KnownSecret, keyOf(n))) })
	p.must(p.differences())
	p.seal()
	crash()
	p.Admit(cluster.AllPartitions())
	p.fill(batches*3/20, forever) // some of the dropped keys get other values
	p.must(p.differences())

	for step := 0; p.Wasteful(); step++ {
		records, _, done, err := p.Compact()
		p.must(err)
		p.must(p.Append(records, p.twin.now))
		done()
		p.seal()
		if p.must(p.differences()); step == 0 {
			crash()
		}
	}
	p.awaitRest()
	if left := p.Stats().DiskBytes; left > full*6/10 {
		t.Fatalf("with a quarter of the records, %d of %d bytes are left", left, full)
	}
	crash()
}

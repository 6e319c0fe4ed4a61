package ids

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/dataset"
)

// Whatever befalls its files, and after crashes that gave the numbers of blocks new contents,
// every key is either read or among the losses. Those are known unless the index or the tail is harmed too.
func TestLossesHaveEveryKeyThatCannotBeRead(t *testing.T) {
	t.Parallel()
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewMem()
	p := newPair(t, disk, tinyMemory)
	p.fill(4, forever)
	for range 2 {
		sealed := p.twin.clone()
		p.must(p.write(300, forever))
		p.close()
		sealed.keys += 1000 // so that other keys take their place
		p = openPair(t, p.Options, sealed)
		p.must(p.write(300, forever))
	}
	p.awaitRest()
	p.close()
	names, _ := disk.List("/")
	slices.Sort(names)
	var keys [cluster.Partitions][]string
	for _, n := range slices.Sorted(maps.Keys(p.twin.values)) {
		partition := cluster.PartitionOf(cluster.KnownSecret, keyOf(n))
		keys[partition] = append(keys[partition], string(keyOf(n)))
	}

	lost := 0
	for round := range 60 {
		harmed, onlyRecords := vfs.NewMem(), true
		for _, name := range names {
			content, _ := datadir.ReadFileOn(disk, name)
			if isRecords := strings.HasSuffix(name, ".records"); random.IntN(2) == 0 && (isRecords || round%2 == 1) {
				switch onlyRecords = onlyRecords && isRecords; random.IntN(4) {
				case 0:
					continue
				case 1:
					content = content[:random.IntN(len(content))]
				default:
					content[random.IntN(len(content))] ^= 1
				}
			}
			p.must(datadir.WriteFileOn(harmed, "/"+name, content))
		}
		o := options(t, harmed, tinyMemory)
		o.Failed = func(error) {} // the making of filters may meet the damage
		a, err := Open(o, p.twin.manifest)
		if err != nil {
			a, err = OpenDamaged(o, p.twin.manifest)
		}
		p.must(err)
		for _, partition := range random.Perm(cluster.Partitions)[:32] {
			read, s := map[string]bool{}, a.Snapshot()
			losses, err := s.WalkPastDamage(cluster.Partition(partition), func(key, _ []byte) bool { read[string(key)] = true; return true })
			s.Close()
			p.must(err)
			losses, err = dataset.ReadLosses(codec.NewReader(losses.Append(nil)))
			if p.must(err); onlyRecords && losses.Unknown {
				t.Fatalf("round %d: it does not know what it has lost", round)
			}
			for _, key := range keys[partition] {
				if !read[key] && !losses.MayHave(cluster.KnownSecret.Hash([]byte(key))) {
					t.Fatalf("round %d: %q is neither read nor lost", round, key)
				}
			}
			lost += losses.Len()
		}
		a.Close()
	}
	if lost == 0 {
		t.Fatal("nothing was lost")
	}
}

func TestAnOpenArchiveKnowsWhatABadBlockHeldBeforeItIsSealed(t *testing.T) {
	disk := vfs.NewMem()
	p := newPair(t, disk, tinyMemory)
	records := p.twin.batch(p.random, 50, forever)
	p.must(p.Append(records, p.twin.now))
	file, err := disk.OpenReadWrite(generationName(0), vfs.WriteCategoryUnspecified)
	p.must(err)
	_, err = file.WriteAt([]byte("rotten"), 7)
	p.must(errors.Join(err, file.Close()))
	s, lost := p.Snapshot(), 0
	defer s.Close()
	for _, r := range records {
		read := false
		losses, err := s.WalkPastDamage(cluster.PartitionOf(cluster.KnownSecret, r.Key), func(key, _ []byte) bool { read = read || bytes.Equal(key, r.Key); return true })
		if p.must(err); losses.Unknown || !read && !losses.MayHave(cluster.KnownSecret.Hash(r.Key)) {
			t.Fatalf("%q is neither read nor named as lost", r.Key)
		}
		lost += losses.Len()
	}
	if lost == 0 {
		t.Fatal("nothing was lost")
	}
}

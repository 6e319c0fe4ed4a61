package idsums

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

type record struct {
	partition  cluster.Partition
	key, value []byte
}

// archive is a model of the archive of ids. A copy of it is a snapshot.
type archive struct {
	blocks [][]record
	first  uint64
	firsts [cluster.Partitions]uint64
	read   *int // records
}

func (a archive) First() uint64                      { return a.first }
func (a archive) End() uint64                        { return uint64(len(a.blocks)) }
func (a archive) FirstOf(p cluster.Partition) uint64 { return a.firsts[p] }

func (a archive) ReadBlocks(first, end uint64, visit func(uint64, cluster.Partition, []byte, []byte)) error {
	for number := max(first, a.first); number < min(end, a.End()); number++ {
		*a.read += len(a.blocks[number])
		for _, r := range a.blocks[number] {
			if number >= a.firsts[r.partition] {
				visit(number, r.partition, r.key, r.value)
			}
		}
	}
	return nil
}

func (a *archive) append(records []record, perBlock int) {
	a.blocks = slices.AppendSeq(slices.Clip(a.blocks), slices.Chunk(records, perBlock))
}

// sum is the naive twin of Between and FirstBlockAfter.
func (a archive) sum(p cluster.Partition, after, through engine.Uptime) (sum wire.Sum, firstLater uint64) {
	seen, hasher := map[string]bool{}, Hasher{Secret: cluster.KnownSecret}
	a.read, firstLater = new(int), a.End()
	_ = a.ReadBlocks(0, a.End(), func(block uint64, of cluster.Partition, key, value []byte) {
		lapses := schema.ForgetAt(value)
		if of == p && lapses > through {
			firstLater = min(firstLater, block)
		} else if of == p && lapses > after && !seen[string(key)+string(value)] {
			seen[string(key)+string(value)] = true
			sum.Add(hasher.Hash(key, value, 0))
		}
	})
	return sum, firstLater
}

type rig struct {
	*testing.T
	archive
	sums  *Sums
	sizes Sizes
	saved map[string][]byte
	ids   uint64
	head  []byte // of the value of an id, before the second at which it lapses
}

func newRig(t *testing.T, sizes Sizes) *rig {
	value := storetest.LastIDEffect(0, 0, "RELEASE hold").Value
	r := &rig{T: t, archive: archive{read: new(int)}, sums: New(cluster.KnownSecret, sizes), sizes: sizes, saved: map[string][]byte{}}
	for n := range value {
		if r.head = value[:n:n]; schema.ForgetAt(r.id(0, 777).value) == 777*second {
			return r
		}
	}
	t.Fatal("no part of an id says when it lapses")
	return nil
}

func (r *rig) id(p cluster.Partition, lapses int) record {
	r.ids++
	return record{p, binary.BigEndian.AppendUint64([]byte{engine.NamespaceID}, r.ids), codec.AppendInt(r.head, int64(lapses))}
}

func (r *rig) reading() Reading {
	return Reading{Archive: r.archive, Pause: func() error { return nil }}
}

func (r *rig) must(more bool, err error) bool {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
	return more
}

func (r *rig) follow() {
	for r.must(r.sums.Follow(r.reading())) {
	}
}

func (r *rig) settle() {
	for r.follow(); r.must(r.sums.Mend(r.reading())); {
	}
}

func (r *rig) between(p cluster.Partition, after, through engine.Uptime, isLimit bool) (wire.Sum, engine.Uptime) {
	for r.follow(); ; {
		sum, end, done, err := r.sums.Between(r.reading(), p, after, through, isLimit)
		if r.must(done, err) {
			return sum, end
		}
	}
}

func (r *rig) expect(p cluster.Partition, after, through engine.Uptime, isLimit bool) {
	r.Helper()
	got, end := r.between(p, after, through, isLimit)
	want, firstLater := r.sum(p, after, end)
	if got != want || end < after || end > max(after, through) || !isLimit && end < through {
		r.Fatalf("partition %d from %v through %v has the sum %v, and not %v, which ends at %v", p, after, through, want, got, end)
	}
	if first := r.sums.FirstBlockAfter(p, end); first > firstLater {
		r.Fatalf("partition %d has an id after %v in block %d, before block %d", p, end, firstLater, first)
	}
}

func (r *rig) save() {
	r.sums.Save(func(key, value []byte) {
		if r.saved[string(key)] = value; value == nil {
			delete(r.saved, string(key))
		}
	})
}

func (r *rig) load() (err error) {
	r.sums = New(cluster.KnownSecret, r.sizes)
	for _, key := range slices.Sorted(maps.Keys(r.saved)) {
		if failure := r.sums.Load([]byte(key), r.saved[key]); failure != nil {
			err = failure
		}
	}
	return err
}

// recordsRead counts those that some work reads.
func (r *rig) recordsRead(work func()) int {
	before := *r.read
	work()
	return *r.read - before
}

func (r *rig) all(p cluster.Partition, first, end uint64) (records []record) {
	_ = r.ReadBlocks(first, end, func(_ uint64, of cluster.Partition, key, value []byte) {
		if of == p || p == anyPartition {
			records = append(records, record{of, key, value})
		}
	})
	return records
}

const anyPartition = cluster.Partitions - 1

func TestTheSumsAreThoseOfAWholeReadingWhateverHappens(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			r := newRig(t, Sizes{SpanIDs: 1 + random.Uint64N(20), BatchIDs: 1 + random.Uint64N(100), FollowBlocks: 1 + random.Uint64N(400)})
			durable, now := r.archive, 1
			someTime := func() engine.Uptime {
				return engine.Uptime(random.IntN(now+2))*second + engine.Uptime(random.IntN(2))*second/2
			}
			for range 250 {
				p := cluster.Partition(random.IntN(3))
				switch step := random.IntN(40); {
				case step < 12: // the log
					var records []record
					for range random.IntN(20) {
						now += []int{0, 0, 0, 1, 1, 7, 400}[random.IntN(7)]
						records = append(records, r.id(cluster.Partition(random.IntN(3)), now))
					}
					r.append(records, 4)
				case step < 14: // a copy of older ids, which may also stand for a new era
					var records []record
					for lapses := 1 + random.IntN(now); lapses <= now && len(records) < 30; lapses += random.IntN(3) * random.IntN(50) {
						records = append(records, r.id(p, lapses))
					}
					r.append(records, 4)
				case step < 17: // repeats
					first := random.Uint64N(r.End() + 1)
					r.append(r.all(p, first, first+random.Uint64N(10)), 4)
					r.append(r.all(p, max(r.End(), 1)-1, r.End()), 4)
				case step < 18: // other data, which moves what follows far away
					r.blocks = append(slices.Clip(r.blocks), make([][]record, nearBlocks+1)...)
				case step < 20: // a compaction, which may lose an id
					end := r.first + random.Uint64N(r.End()-r.first+1)
					moved := r.all(anyPartition, r.first, end)
					if r.append(moved[min(len(moved), random.IntN(2)):], 4); random.IntN(2) == 0 {
						r.settle()
					}
					r.first = end
				case step < 21: // a lapse
					r.first += random.Uint64N(r.End()-r.first+1) / 4
				case step < 22: // a drop, after which the partition arrives again
					if r.firsts[p] = math.MaxUint64; random.IntN(2) == 0 {
						r.follow()
					}
					r.firsts[p] = r.End()
				case step < 25:
					r.must(r.sums.Follow(r.reading()))
					r.must(r.sums.Mend(r.reading()))
				case step < 27:
					r.follow()
					if _, wrong, err := r.sums.Rotate(r.reading()); wrong != 0 || err != nil {
						t.Fatalf("the rotation found %d wrong sums: %v", wrong, err)
					}
				case step < 31: // a flush
					r.save()
					durable = r.archive
				case step < 33: // a crash, after which the numbers of blocks are used again
					r.archive = durable
					r.must(true, r.load())
				default:
					r.expect(p, someTime()/2, someTime(), random.IntN(2) == 0)
				}
			}
		})
	}
}

// fill appends so many ids a second to each of some partitions.
func (r *rig) fill(partitions, from, seconds, perSecond int) {
	for lapses := from; lapses < from+seconds; lapses++ {
		var records []record
		for p := range cluster.Partition(partitions) {
			for range perSecond {
				records = append(records, r.id(p, lapses))
			}
		}
		r.blocks = slices.AppendSeq(r.blocks, slices.Chunk(records, 8))
	}
}

func TestAQuestionReadsNoMoreOfTenTimesAsManyIDs(t *testing.T) {
	const partitions = 8
	var read []int
	for _, seconds := range []int{300, 3000} {
		r := newRig(t, Sizes{SpanIDs: 40, BatchIDs: 1000, FollowBlocks: 100})
		r.fill(partitions, 1, seconds, 2)
		if n := r.recordsRead(r.settle); n != seconds*partitions*2 {
			t.Fatalf("the first reading read %d records", n)
		}
		r.save()
		r.must(true, r.load())
		read = append(read, r.recordsRead(func() {
			for p := range cluster.Partition(partitions) { // the horizon moves on meanwhile
				r.expect(p, engine.Uptime(25+p)*second, engine.Uptime(seconds-10)*second, false)
			}
		}))
	}
	if read[0] != read[1] || read[0] > 4*40*partitions {
		t.Fatalf("the questions read %v records", read)
	}
}

func TestAQuestionReadsASmallPartOfAYoungStore(t *testing.T) {
	r := newRig(t, DefaultSizes)
	r.fill(2, 1, 50, 200)
	all := r.recordsRead(r.settle)
	if n := r.recordsRead(func() { r.expect(0, 0, 30*second, false) }); n > all/10 {
		t.Fatalf("it read %d records of %d", n, all)
	}
}

func TestACopyBesideTheLogIsReadOnlyOnce(t *testing.T) {
	r := newRig(t, Sizes{SpanIDs: 40, BatchIDs: 1000, FollowBlocks: 100})
	for step := range 100 {
		r.fill(1, 1+10*step, 10, 3)
		r.fill(1, 5000+step, 1, 3)
	}
	if n, all := r.recordsRead(r.settle), 100*11*3; n != all {
		t.Fatalf("it read %d records of %d", n, all)
	}
	r.expect(0, 0, math.MaxInt64, false)
}

// As in a real store, the ids of each second come in two parts.
func TestTheNewestSpanIsReadAgainOnlyOnceAfterARestartOrARotation(t *testing.T) {
	for what, disturb := range map[string]func(*rig){
		"a restart":  func(r *rig) { r.save(); r.must(true, r.load()) },
		"a rotation": func(r *rig) { _, _, _ = r.sums.Rotate(r.reading()) },
	} {
		r := newRig(t, DefaultSizes)
		r.fill(2, 1, 1, 2)
		r.settle()
		disturb(r)
		for now := 1; now < 10; now++ {
			r.fill(2, now, 2, 2)
			if n := r.recordsRead(r.settle); n != 8 && now > 1 {
				t.Fatalf("%d s after %s it read %d records for 8 new ones", now, what, n)
			}
		}
		r.expect(0, 0, math.MaxInt64, false)
	}
}

func TestASaveHasOnlyTheSpansThatHaveChanged(t *testing.T) {
	r := newRig(t, Sizes{SpanIDs: 2, BatchIDs: 1000, FollowBlocks: 100})
	r.fill(1, 1, 1000, 2)
	r.settle()
	r.save()
	r.fill(1, 1001, 1, 2)
	r.settle()
	bytes := 0
	if r.sums.Save(func(_, value []byte) { bytes += len(value) }); bytes > 2*cluster.Partitions {
		t.Fatalf("one more span takes %d bytes", bytes)
	}
}

func TestAHashSetIsASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set hashSet
	for range 30 {
		twin, values := map[uint64]bool{}, 1+random.Uint64N(300)
		for range random.IntN(500) {
			hash := random.Uint64N(values) << random.IntN(8)
			if set.add(hash) == twin[hash] {
				t.Fatalf("it is wrong about %d", hash)
			}
			twin[hash] = true
		}
		set.empty()
	}
}

func TestACompactionCostsAFewReadings(t *testing.T) {
	r := newRig(t, Sizes{SpanIDs: 40, BatchIDs: 100, FollowBlocks: 100})
	r.fill(2, 1, 3000, 2)
	r.settle()
	end, moved := r.End(), r.all(anyPartition, 0, r.End())
	n := r.recordsRead(func() {
		r.append(moved, 8)
		r.settle()
		r.first = end
		r.settle()
	})
	if r.expect(0, 0, math.MaxInt64, false); n > 8*len(moved) {
		t.Fatalf("it read %d records of %d", n, len(moved))
	}
}

func TestARepeatVoidsOnlyItsOwnSpan(t *testing.T) {
	r := newRig(t, Sizes{SpanIDs: 40, BatchIDs: 1000, FollowBlocks: 100})
	r.fill(2, 1, 1000, 2)
	r.settle()
	r.append(r.all(0, 10, 11), 8)
	if n := r.recordsRead(r.settle); n > 2*2*40 {
		t.Fatalf("it read %d records", n)
	}
	r.expect(0, 0, math.MaxInt64, false)
}

func TestTheRotationFindsEveryChangedIDAlthoughItIsRestarted(t *testing.T) {
	r := newRig(t, Sizes{SpanIDs: 10, BatchIDs: 15, FollowBlocks: 100})
	r.fill(3, 1, 50, 2)
	r.fill(2, 51, 50, 5)
	r.settle()
	for block := range r.blocks {
		spoiled := &r.blocks[block][block%len(r.blocks[block])]
		spoiled.key = append(slices.Clone(spoiled.key), '!')
		wrong := 0
		for steps := 0; wrong == 0; steps++ {
			r.save()
			r.must(true, r.load())
			var err error
			if _, wrong, err = r.sums.Rotate(r.reading()); err != nil || steps > 40 {
				t.Fatalf("a changed id in block %d is not found: %v", block, err)
			}
		}
		r.expect(spoiled.partition, 0, math.MaxInt64, false)
	}
}

func TestTheStepsOfARotationShareOutAllIDs(t *testing.T) {
	r := newRig(t, Sizes{SpanIDs: 10, BatchIDs: 15, FollowBlocks: 100})
	r.fill(3, 1, 50, 2)
	r.fill(2, 51, 50, 5)
	r.settle()
	var shares []float64
	total := 0.0
	for share := 1.0; share > 0; total += share {
		share, _, _ = r.sums.Rotate(r.reading())
		shares = append(shares, share)
	}
	if math.Abs(total-1) > 1e-9 || slices.Max(shares) > 0.1 {
		t.Fatalf("their shares are %v", shares)
	}
}

func TestTheSumsDoNotSpeakForASnapshotThatHasMore(t *testing.T) {
	for what, change := range map[string]func(*archive){
		"a file is deleted":        func(a *archive) { a.first = 2 },
		"the partition is dropped": func(a *archive) { a.firsts[1] = a.End() },
	} {
		r := newRig(t, DefaultSizes)
		r.fill(2, 1, 10, 4)
		old := r.archive
		r.fill(2, 11, 10, 4)
		if r.follow(); !r.sums.Describes(old, 1) {
			t.Error("they do not speak for it after an append")
		}
		change(&r.archive)
		if r.follow(); r.sums.Describes(old, 1) {
			t.Errorf("they speak for it after %s", what)
		}
	}
}

func TestMalformedSumsAreMadeAgain(t *testing.T) {
	for _, spoil := range []func(saved map[string][]byte, span string){
		func(saved map[string][]byte, span string) { saved[span] = saved[span][:len(saved[span])-1] },
		func(saved map[string][]byte, span string) { saved[span[:4]+"\x09"] = saved[span] },
		func(saved map[string][]byte, _ string) { delete(saved, "") },
	} {
		r := newRig(t, DefaultSizes)
		r.fill(2, 1, 200, 1)
		r.settle()
		r.save()
		if spoil(r.saved, "\x01\x00\x00\x00\x01"); r.load() == nil {
			t.Fatal("they were loaded")
		}
		r.sums.Reset()
		r.expect(1, 0, engine.Uptime(time.Hour), false)
		r.save()
		r.must(true, r.load())
		r.expect(1, 0, engine.Uptime(time.Hour), false)
	}
}

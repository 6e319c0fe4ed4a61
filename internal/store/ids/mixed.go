package ids

// A copy or a restore appends ids by partition, so each of its generations has ids of all ages, and would stay whole until
// the youngest lapses. The oldest generation is therefore compacted if it has many lapsed ids and is not about to lapse.
// One that was written as its ids settled spans 1/generationsPerLife of their life, so it never qualifies.

// sampledBlocks tell the share of a generation that has lapsed, to within a few percent.
const sampledBlocks = 32

// sampled is the generation that was last found not to be worth a compaction, and until when that stands.
type sampled struct {
	first uint64
	until int64
}

// RewriteMixed begins a compaction of the oldest generation, if that would free much and the disk has room, and reports
// whether it has. Call it only while Wasteful is false, and under the rules of drop.go.
func (a *Archive) RewriteMixed(room func() int64) bool {
	w, s := &a.appender, a.Snapshot()
	defer s.Close()
	live := w.live(s)
	if len(live) == 0 || s.end-live[0].first < minGenerationBlocks {
		return false
	}
	oldest, life := live[0], live[len(live)-1].until-w.now
	if oldest.until-w.now <= life/(generationsPerLife/2) || w.sampled.first == oldest.first && w.now <= w.sampled.until {
		return false
	}
	if !s.hasManyLapsed(oldest.extent, w.now) {
		w.sampled = sampled{oldest.first, w.now + life/(4*generationsPerLife)}
		return false
	}
	if room() < roomToRewrite(oldest.extent) {
		return false
	}
	w.compacting = oldest.extent
	return true
}

// hasManyLapsed leaves a block that it cannot read to the verification of the files.
func (s *Snapshot) hasManyLapsed(blocks extent, now int64) bool {
	lapsed, all, buffer := 0, 0, make([]byte, blockBytes)
	for n := range uint64(sampledBlocks) {
		if err := s.readBlock(blocks.first+n*blocks.blocks()/sampledBlocks, buffer, func(_, value []byte) bool {
			if all++; s.archive.Until(value) <= now {
				lapsed++
			}
			return true
		}); err != nil {
			return false
		}
	}
	return lapsed > 0 && lapsed*compactAtOneIn >= all
}

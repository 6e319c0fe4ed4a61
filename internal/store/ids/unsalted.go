package ids

// rewriteRoomBytes is the most room that a rewrite waits for. It frees each old generation
// as it goes, so it needs room only for the largest one, and for what checkpoints still link.
const rewriteRoomBytes = 8 << 30

func roomToRewrite(e extent) int64 { return min(2*int64(e.blocks())*blockBytes, rewriteRoomBytes) }

// RewriteUnsalted begins a compaction of the generations that have no salt, if there are any and the disk has
// room, and reports whether it has. Nothing tells such a file from another store's, and its records get a salt
// by being appended again. Call it only while Wasteful is false, and under the rules of drop.go.
func (a *Archive) RewriteUnsalted(room func() int64) bool {
	live := a.appender.live(a.head())
	for len(live) > 0 && live[len(live)-1].salt != 0 {
		live = live[:len(live)-1]
	}
	if len(live) == 0 {
		return false
	}
	blocks := extent{live[0].first, live[len(live)-1].end}
	if room() < roomToRewrite(blocks) {
		return false
	}
	a.appender.compacting = blocks
	return true
}

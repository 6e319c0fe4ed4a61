package lognode

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
)

// crowdedDisk says that it has no free space while it is full.
type crowdedDisk struct {
	vfs.FS
	full atomic.Bool
}

func (d *crowdedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
}

// pair is two sites with logs so small that a few writes turn them over.
type pair struct {
	*rig
	stream  engine.StreamID
	batches uint64
	ashDisk *crowdedDisk
}

func newPair(t *testing.T) *pair {
	p := &pair{rig: newRig(t, 256<<10, "ash", "chi"), ashDisk: &crowdedDisk{FS: vfs.Default}}
	p.disks = map[cluster.Process]vfs.FS{"ash/log": p.ashDisk}
	p.start(p.cluster.Processes()...)
	p.stream = p.register(1)
	p.turnOver()
	p.await("ash has trimmed", func() bool { return p.ash().Base > 1 })
	return p
}

func (p *pair) ash() logapi.Status { return p.logs["ash/log"].Status() }

func (p *pair) ashVotes() bool { return slices.Contains(p.logs["chi/log"].Status().Voters, "ash") }

func (p *pair) droppedFor(reason string) bool {
	return slices.ContainsFunc(p.logs["chi/log"].Status().History, func(m logapi.Milestone) bool { return strings.Contains(m.Text, "dropped ash: "+reason) })
}

func (p *pair) do(line string) {
	p.batches++
	p.write(p.stream, p.batches, line)
}

func (p *pair) turnOver() {
	for range 8 {
		p.do(filler)
	}
}

// loseStore has a store of ash miss some writes, of which the other site's log then keeps nothing.
func (p *pair) loseStore() (flushed logpos.Index) {
	p.stop("ash/store-0")
	missed := p.ash().Voting.Last.Index
	p.do("MSET a 1 b 2 c 3 d 4 e 5 f 6 g 7 h 8")
	p.turnOver()
	p.await("chi has trimmed the writes", func() bool { return p.logs["chi/log"].Status().Base > missed })
	return p.ash().Sites["ash"].Stores["ash/store-0"].Flushed
}

// proveAlone loses chi for good, and expects ash to have every write.
func (p *pair) proveAlone(start ...cluster.Process) {
	p.stop(p.cluster.ProcessesAt("chi")...)
	p.start(start...)
	if reply, _ := p.read("EXISTS a b c d e f g h"); reply.Int != 8 {
		p.t.Fatalf("%d of 8 keys are left", reply.Int)
	}
	p.do("INCR a")
}

func (p *pair) expectKept(flushed logpos.Index) {
	p.await("ash says what it keeps its log for", func() bool { return p.ash().Room.KeptFor == "ash/store-0" })
	if ash := p.ash(); ash.Base > flushed || ash.Room.Full {
		p.t.Fatalf("its store has flushed %d, but its log begins after %d, with %+v", flushed, ash.Base, ash.Room)
	}
}

func TestTheLastOfTwoSitesHasEveryWriteAfterAStoreWasDown(t *testing.T) {
	simtest.Run(t, testTheLastOfTwoSitesHasEveryWriteAfterAStoreWasDown)
}

func testTheLastOfTwoSitesHasEveryWriteAfterAStoreWasDown(t *testing.T) {
	p := newPair(t)
	p.expectKept(p.loseStore())
	p.await("ash votes", p.ashVotes)
	p.proveAlone("ash/store-0")
}

func TestALogThatRestartsKeepsAllForAStoreThatItHasNotHeard(t *testing.T) {
	simtest.Run(t, testALogThatRestartsKeepsAllForAStoreThatItHasNotHeard)
}

func testALogThatRestartsKeepsAllForAStoreThatItHasNotHeard(t *testing.T) {
	p := newPair(t)
	flushed := p.loseStore()
	p.stop("ash/log")
	p.start("ash/log")
	p.turnOver()
	p.expectKept(flushed)
}

func TestASiteIsVotedOutBeforeItsLogLeavesAStoreBehind(t *testing.T) {
	simtest.Run(t, testASiteIsVotedOutBeforeItsLogLeavesAStoreBehind)
}

func testASiteIsVotedOutBeforeItsLogLeavesAStoreBehind(t *testing.T) {
	p := newPair(t)
	flushed := p.loseStore()
	p.ashDisk.full.Store(true)
	p.await("ash has left its store behind", func() bool { return p.ash().Base > flushed })
	if p.ashVotes() || !p.droppedFor("its log has no more room") {
		t.Fatalf("ash was not voted out first: %+v", p.logs["chi/log"].Status().History)
	}
	p.turnOver()

	p.ashDisk.full.Store(false)
	p.start("ash/store-0")
	p.await("ash votes again", p.ashVotes)
	if ash := p.ash(); ash.Sites["ash"].Stores["ash/store-0"].Flushed < ash.Base {
		t.Fatalf("it was taken back too soon: %+v", ash)
	}
	p.proveAlone()
}

func TestAStoreOnAnEmptyDiskCostsItsSiteTheVote(t *testing.T) {
	simtest.Run(t, testAStoreOnAnEmptyDiskCostsItsSiteTheVote)
}

func testAStoreOnAnEmptyDiskCostsItsSiteTheVote(t *testing.T) {
	p := newPair(t)
	p.loseStore()
	check(os.RemoveAll(p.config("ash/store-0").Dir))
	p.start("ash/store-0")
	p.await("ash is voted out", func() bool { return p.droppedFor("its own disks cannot make its copy whole") })
	p.await("ash is out", func() bool { return !p.ashVotes() })
	p.await("ash votes again", p.ashVotes)
	p.proveAlone()
}

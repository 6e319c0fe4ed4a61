package votingsim

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/lab/known"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

const memorySeeds = 60

// putBack leaves the leader as if it had come back with its memory, behind a cut. Before the snapshot it wrote some entries
// that it has not committed. Since then it has added some, while the fewest followers have released more, and others, from it.
func (w *world) putBack(old *host, bytes int) {
	w.isolate(old.set())
	from, value := old.disk.Last(), uint64(0)
	propose := func(count int) {
		for range count {
			value++
			old.input(func() { must(old.site.node.Propose(old.now(), from.Term, payload(value, bytes))) })
		}
		w.run(4 * usualSync)
	}
	propose(w.dice.IntN(4))
	forgotten, added := old.disk.backup(), 1+w.dice.IntN(3)
	propose(added)
	for range added + 1 + w.dice.IntN(3) {
		value++
		forgotten.entries = append(forgotten.entries, &pb.Entry{Term: new(uint64(from.Term)), Index: new(uint64(forgotten.Last().Index + 1)), Data: payload(value, bytes)})
	}
	old.lost = append(old.lost, forgotten)
	end := forgotten.Last().Index
	for _, id := range listed(w.voters() &^ old.set())[:w.voters().Len()/2] {
		h := w.hosts[id]
		for _, released := range []logpos.Index{0, end} {
			w.after(time.Duration(min(released, 1))*4*usualSync, func() {
				h.receive(protocol.Message{From: old.self(), To: id, Body: &protocol.Append{
					Term: from.Term, Seat: h.self(), Prev: from, Entries: forgotten.entries[from.Index-forgotten.base.Index:], Commit: end, Released: released,
				}})
			})
		}
	}
	w.run(8 * usualSync)
}

// Nobody takes what it has added. Its successor may be elected with its vote or without, and may restart before it has repaired it.
func TestALeaderComesBackWithItsMemory(t *testing.T) {
	runSeeds(t, func(seed uint64, options Options) (Outcome, error) {
		options.Porcupine = false
		w := newWorld(seed, options)
		w.clients.idle, w.lacksEvidence = true, oneOf(w, true, false)
		return Outcome{}, w.play(func() {
			w.startCluster()
			w.shrinkTo(oneOf(w, 2, 3, 5), 3)
			w.run(time.Second)
			old := w.hosts[listed(w.leader())[0]]
			w.lose(appends, old.set(), allSites)
			w.putBack(old, oneOf(w, 0, 200<<10)) // the large ones are taken again one at a time
			w.run(oneOf(w, 0, 200*time.Millisecond, 3*time.Second))
			w.heal(allHosts, allHosts)
			w.demand(maxGap, "it does not find out", func() bool { return w.hasSaid(old.set(), "has forgotten entries", 0) })
			w.dropFilters()
			w.run(upTo(w.dice, 300*time.Millisecond))
			w.each(w.leader()&oneOf(w, 0, allSites), (*host).restart)
			w.demand(maxGap, "it does not catch up", func() bool {
				return w.serving() != 0 && !old.suspect() && old.site.released == w.judge.released && old.site.released.Term == w.judge.served
			})
		})
	}, memorySeeds)
}

// That follower has forgotten nothing, so it never disowns them.
func TestAFollowerTakesWhatALeaderAddsThatComesBackWithItsMemory(t *testing.T) {
	w := newWorld(1, Options{})
	w.clients.idle = true
	known.Limit(t, "restored-with-its-memory", "another entry was committed there", w.play(func() {
		w.startCluster()
		w.shrinkTo(3, 3)
		old := w.hosts[listed(w.leader())[0]]
		w.putBack(old, 0)
		w.heal(old.set(), quorum.Hosts(listed(w.voters() &^ old.set())[1]))
		w.run(maxGap)
	}))
}

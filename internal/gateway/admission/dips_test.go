package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// stallingLeader is one queue that twelve shards share. Their clients never give up, so what finds no room is a backlog.
// A command needs floor of the time in which the machine runs, and the machine stands still while capacity is zero.
type stallingLeader struct {
	windows  [12]Window
	backlogs [12]int
	rate     int // commands a millisecond that come to each shard
	capacity int // and that the leader answers
	floor    time.Duration

	now, ran time.Duration
	batches  []stallingBatch
	credit   int
	relay    relay
	answered [12]int
	worst    time.Duration
}

type stallingBatch struct {
	modelBatch
	ranAt time.Duration
}

// newStallingLeader has run at a third of its capacity, for a time that puts it in some phase of the probes.
func newStallingLeader(phase int) *stallingLeader {
	m := &stallingLeader{rate: 4, capacity: modelCapacity, floor: modelFloor}
	for i := range m.windows {
		m.windows[i] = NewWindow(Writes, LeastWindow/4)
		m.windows[i].SetNetworkFloor(modelNetwork)
	}
	m.run(5*time.Second + time.Duration(phase)*130*time.Millisecond)
	return m
}

func (m *stallingLeader) run(length time.Duration) {
	const largestBatch = 512
	for end := m.now + length; m.now < end; {
		if m.now += time.Millisecond; m.capacity > 0 {
			m.ran += time.Millisecond
		}
		m.credit = min(m.credit+m.capacity, 2*m.capacity)
		for ; len(m.batches) > 0 && m.ran-m.batches[0].ranAt >= m.floor && m.credit > 0; m.batches = m.batches[1:] {
			b := m.batches[0]
			m.credit -= b.commands
			m.answered[b.shard] += b.commands
			m.worst = max(m.worst, m.now-b.sentAt)
			m.windows[b.shard].Answered(b.commands*commandBytes, b.sentAt, m.now)
		}
		m.relay.tick(m.windows[:], m.now)
		for i := range m.windows {
			w := &m.windows[i]
			if m.now%tickEvery == 0 {
				w.tick(m.backlogs[i] > 0, m.now)
			}
			m.backlogs[i] += m.rate
			if n := min(m.backlogs[i], w.room(), largestBatch); n > 0 {
				m.batches = append(m.batches, stallingBatch{modelBatch{i, n, m.now}, m.ran})
				m.backlogs[i] -= n
				w.Add(n * commandBytes)
			}
		}
	}
}

func (m *stallingLeader) stall(length time.Duration) {
	capacity := m.capacity
	m.capacity = 0
	m.run(length)
	m.capacity = capacity
}

// leastShare goes on for a time, and gives the percentage of its new commands that the worst served shard had answered.
func (m *stallingLeader) leastShare(length time.Duration, step func()) int {
	began := m.now
	for m.answered, m.worst = [12]int{}, 0; m.now < began+length; {
		step()
	}
	return 100 * slices.Min(m.answered[:]) / (m.rate * int((m.now - began).Milliseconds()))
}

// In each case the cluster has room for twice the load, but most answers are far beyond the target.
func TestAWindowCarriesTheLoadWhileLatencyIsHighAndUneven(t *testing.T) {
	between := func(dice *rand.Rand, from, to int) time.Duration {
		return time.Duration(from+dice.IntN(to-from)) * time.Millisecond
	}
	for name, trouble := range map[string]func(*stallingLeader, *rand.Rand){
		"the machine runs in short bursts": func(m *stallingLeader, dice *rand.Rand) {
			m.capacity = 5 * modelCapacity
			m.stall(between(dice, 100, 300))
			m.run(between(dice, 10, 70))
		},
		"syncs are slow": func(m *stallingLeader, dice *rand.Rand) {
			m.floor = modelFloor + between(dice, 100, 600)
			m.run(200 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var shares []int
			for phase := range 16 {
				m, dice := newStallingLeader(phase), rand.New(rand.NewPCG(uint64(phase), 1))
				m.stall(2 * time.Second)
				step := func() { trouble(m, dice) }
				m.leastShare(10*time.Second, step)
				shares = append(shares, m.leastShare(20*time.Second, step))
			}
			if t.Logf("the least shares are %v%%", shares); slices.Min(shares) < 90 {
				t.Fail()
			}
		})
	}
}

// The guess at the clients' timeout can be wrong, and each refusal prolongs it.
func TestHasteStarvesNoWindowOfALatencyThatIsNoQueue(t *testing.T) {
	for phase := range 8 {
		m := newStallingLeader(phase)
		m.capacity = 5 // which leaves the windows at their least
		m.run(15 * time.Second)
		m.capacity, m.floor = modelCapacity, modelFloor+40*time.Millisecond
		step := func() {
			for i := range m.windows {
				m.windows[i].SetHaste(0.8)
			}
			m.run(tickEvery)
		}
		m.leastShare(5*time.Second, step)
		if share := m.leastShare(10*time.Second, step); share < 100 {
			t.Errorf("in phase %d a shard gets %d%% of its load, and never clears its backlog", phase, share)
		}
	}
}

func TestAfterAFallToAThirtiethTheQueueStaysShortAndTheBacklogDrainsAtTheFullRate(t *testing.T) {
	for phase := range 8 {
		m := newStallingLeader(phase)
		step := func() { m.run(tickEvery) }
		m.rate = 40
		m.run(5 * time.Second)
		m.capacity, m.rate = modelCapacity/30, 4
		m.run(30 * time.Second)
		if m.leastShare(15*time.Second, step); m.worst > m.floor+300*time.Millisecond {
			t.Errorf("in phase %d the latency is still %v", phase, m.worst)
		}
		m.capacity = modelCapacity
		m.run(2 * time.Second)
		m.leastShare(5*time.Second, step)
		var answered int
		for _, each := range m.answered {
			answered += each
		}
		if answered < 5000*modelCapacity*90/100 { // the probes cost a little
			t.Errorf("in phase %d the backlog drains at %d a second, of %d", phase, answered/5, 1000*modelCapacity)
		}
	}
}

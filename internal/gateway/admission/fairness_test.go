package admission

import (
	"slices"
	"testing"
	"time"

	"holdout/internal/fairshare"
)

// leaderModel is one queue that the windows of many shards share. Each of them wants three times its share of the capacity.
type leaderModel struct {
	windows  [12]Window
	capacity int // commands a millisecond
	floor    time.Duration
	idle     int // so many of the first shards have no clients

	now     time.Duration
	batches []modelBatch
	credit  int
	relay   relay
}

// relay takes the windows' claims and tells each its share, as the leader does. They greet it in turn, and its answers take 50 ms.
type relay struct {
	claims []fairshare.Claim
	due    []fairshare.Share
}

func (r *relay) tick(windows []Window, now time.Duration) {
	if r.claims == nil {
		r.claims, r.due = make([]fairshare.Claim, len(windows)), make([]fairshare.Share, len(windows))
	}
	for i := range windows {
		switch (now + time.Duration(i)*37*ms) % (100 * ms) {
		case 0:
			r.claims[i] = windows[i].Claim(now)
			r.due[i] = fairshare.Of(r.claims)
		case 50 * ms:
			windows[i].SetShare(r.due[i].Among(r.claims[i : i+1]))
		}
	}
}

type modelBatch struct {
	shard, commands int
	sentAt          time.Duration
}

const modelNetwork, modelFloor, modelCapacity = 40 * time.Millisecond, 45 * time.Millisecond, 150

func newLeaderModel() *leaderModel {
	m := &leaderModel{capacity: modelCapacity, floor: modelFloor}
	for i := range m.windows {
		m.windows[i] = NewWindow(Writes, LeastWindow/4)
		m.windows[i].SetNetworkFloor(modelNetwork)
	}
	m.run(3*time.Second, 5)
	m.overload(7 * time.Second)
	return m
}

func (m *leaderModel) overload(length time.Duration) (worst time.Duration, answered [12]int) {
	return m.run(length, 40)
}

func (m *leaderModel) run(length time.Duration, wanted int) (worst time.Duration, answered [12]int) {
	for end := m.now + length; m.now < end; {
		m.now += time.Millisecond
		m.credit = min(m.credit+m.capacity, 2*modelCapacity)
		for ; len(m.batches) > 0 && m.now-m.batches[0].sentAt >= m.floor && m.credit > 0; m.batches = m.batches[1:] {
			b := m.batches[0]
			m.credit -= b.commands
			answered[b.shard] += b.commands
			worst = max(worst, m.now-b.sentAt)
			m.windows[b.shard].Answered(b.commands*commandBytes, b.sentAt, m.now)
		}
		m.relay.tick(m.windows[:], m.now)
		for i := range m.windows {
			w, wanted := &m.windows[i], wanted
			if i < m.idle {
				wanted = 0
			}
			if m.now%(10*time.Millisecond) == 0 {
				w.tick(wanted > 5, m.now)
			}
			if n := min(wanted, w.room()); n > 0 {
				m.batches = append(m.batches, modelBatch{i, n, m.now})
				w.Add(n * commandBytes)
			}
		}
	}
	return worst, answered
}

func (m *leaderModel) forgetFloors(shards int) {
	for i := range shards {
		m.windows[i].ForgetFloor()
	}
}

func TestWindowsThatShareALeaderKeepItsQueueShortAndStarveNoShard(t *testing.T) {
	for name, trouble := range map[string]func(*leaderModel){
		"none": func(*leaderModel) {},
		"the voters change three times": func(m *leaderModel) {
			for range 3 {
				m.forgetFloors(len(m.windows))
				m.overload(4 * time.Second)
			}
		},
		"most gateways restart": func(m *leaderModel) { m.forgetFloors(len(m.windows) - 2) },
		"a new leader starts cold": func(m *leaderModel) {
			m.capacity = 10
			m.overload(time.Second / 2)
			for m.forgetFloors(len(m.windows)); m.capacity < modelCapacity; m.capacity += 5 {
				m.overload(time.Second / 5)
			}
		},
		"a stall fades slowly": func(m *leaderModel) {
			m.floor += 450 * time.Millisecond
			for m.overload(7 * time.Second); m.floor > modelFloor; m.floor -= 10 * time.Millisecond {
				m.overload(time.Second / 10)
			}
		},
		"one shard's clients time out":             func(m *leaderModel) { m.windows[0].SetHaste(2.0 / 3) },
		"writes slow down by just over the target": func(m *leaderModel) { m.floor += WriteDelayTarget * 11 / 10 },
		"writes slow down by well over the target": func(m *leaderModel) { m.floor += 165 * time.Millisecond },
		"writes slow down by much":                 func(m *leaderModel) { m.floor += 300 * time.Millisecond },
		"the capacity falls to a tenth":            func(m *leaderModel) { m.capacity /= 10 },
	} {
		t.Run(name, func(t *testing.T) {
			const measured = 10 * time.Second
			m := newLeaderModel()
			trouble(m)
			m.overload(20 * time.Second)
			worst, answered := m.overload(measured)
			share := m.capacity * int(measured.Milliseconds()) / len(answered)
			least := slices.Min(answered[:])
			if t.Logf("the worst latency is %v over the floor, and the least share %d%%", worst-m.floor, 100*least/share); worst > m.floor+300*time.Millisecond || least < share/3 {
				t.Fail()
			}
		})
	}
}

// The other gateways have found that the machine is slow, and keep a queue beyond that. One that was idle meanwhile must find it too.
func TestAGatewayThatJoinsALongQueueGetsItsShare(t *testing.T) {
	const shards, measured = 4, 5 * time.Second
	var shares []int
	for _, slower := range []time.Duration{120, 165, 220, 300, 450} {
		for phase := range time.Duration(4) {
			m := newLeaderModel()
			m.floor += slower * time.Millisecond
			m.idle = shards
			m.overload(20*time.Second + phase*time.Second/4)
			m.idle = 0
			m.overload(measured)
			_, answered := m.overload(measured)
			shares = append(shares, 100*slices.Min(answered[:])*len(answered)/(m.capacity*int(measured.Milliseconds())))
		}
	}
	if t.Logf("the least shares are %v%%", shares); slices.Min(shares) < 40 {
		t.Fail()
	}
}

func TestAWindowBehindAQueueOfItsOwnDoesNotFollowTheLargest(t *testing.T) {
	l, s := &link{capacity: 5, floor: modelFloor}, newSource(Writes, 40)
	largest := fairshare.Claim{Bytes: 4 << 20, RoundTrip: modelFloor, Delay: Writes.Target, Peak: Writes.Target}
	run := func(length time.Duration) (worst time.Duration) {
		for range length / (100 * ms) {
			s.SetShare(fairshare.Of([]fairshare.Claim{s.Claim(l.now), largest}))
			l.run(100*ms, s)
			worst = max(worst, l.worst)
		}
		return worst
	}
	run(20 * time.Second)
	if worst := run(10 * time.Second); worst > l.floor+2*Writes.Target {
		t.Errorf("a command took %v", worst)
	}
}

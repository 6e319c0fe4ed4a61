package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdout/internal/gateway/fifo"
)

// continent is gateways at different distances from one leader. Each is offered the same load, and its clients never give up.
type continent struct {
	gateways []*farGateway
	windows  []Window
	relay    relay
	leader   fifo.Queue[modelBatch]
	onTheWay map[time.Duration][]modelBatch // to the leader, by when they arrive
	answers  map[time.Duration][]modelBatch
	now      time.Duration
	credit   int
	worst    time.Duration // beyond the round trip
}

type farGateway struct {
	trip              time.Duration
	link              int // commands a millisecond that it carries, or zero for any number
	linkFreeAt        time.Duration
	backlog, answered int
}

// peakEach is the commands a millisecond that each of six gateways is offered at the peak.
const peakEach = 25

func newContinent(trips ...time.Duration) *continent {
	c := &continent{onTheWay: map[time.Duration][]modelBatch{}, answers: map[time.Duration][]modelBatch{}}
	for _, trip := range trips {
		c.gateways, c.windows = append(c.gateways, &farGateway{trip: trip}), append(c.windows, NewWindow(Writes, LeastWindow))
		c.windows[len(c.windows)-1].SetNetworkFloor(trip)
	}
	return c
}

// run counts the answers afresh. The leader finishes so many commands in each millisecond.
func (c *continent) run(length time.Duration, capacity func() int) {
	c.worst = 0
	for _, g := range c.gateways {
		g.answered = 0
	}
	for end := c.now + length; c.now < end; {
		c.now += ms
		for _, b := range c.onTheWay[c.now] {
			c.leader.Push(b)
		}
		for c.credit = min(c.credit, 0) + capacity(); c.credit > 0 && c.leader.Len() > 0; c.leader.Pop() {
			b := *c.leader.First()
			due := c.now + c.gateways[b.shard].trip/2
			c.credit, c.answers[due] = c.credit-b.commands, append(c.answers[due], b)
		}
		for _, b := range c.answers[c.now] {
			g := c.gateways[b.shard]
			g.answered, c.worst = g.answered+b.commands, max(c.worst, c.now-b.sentAt-g.trip)
			c.windows[b.shard].Answered(b.commands*commandBytes, b.sentAt, c.now)
		}
		delete(c.onTheWay, c.now)
		delete(c.answers, c.now)
		c.relay.tick(c.windows, c.now)
		for i := range c.gateways {
			c.send(i)
		}
	}
}

func (c *continent) send(i int) {
	g, w := c.gateways[i], &c.windows[i]
	if c.now%tickEvery == 0 {
		w.tick(g.backlog > 0, c.now)
	}
	g.backlog += peakEach
	n := min(g.backlog, w.room(), 1024)
	if n <= 0 {
		return
	}
	if g.linkFreeAt = max(g.linkFreeAt, c.now); g.link > 0 {
		g.linkFreeAt += time.Duration(n) * ms / time.Duration(g.link)
	}
	due := g.linkFreeAt.Truncate(ms) + g.trip/2
	c.onTheWay[due], g.backlog = append(c.onTheWay[due], modelBatch{i, n, c.now}), g.backlog-n
	w.Add(n * commandBytes)
}

func (c *continent) rates() (answered []int) {
	for _, g := range c.gateways {
		answered = append(answered, g.answered)
	}
	return answered
}

func steadily(capacity int) func() int { return func() int { return capacity } }

// inBursts does the work of a period at its end. The periods are drawn between two lengths in milliseconds.
func inBursts(capacity, shortest, longest int, dice *rand.Rand) func() int {
	var period, left int
	return func() (done int) {
		if left--; left <= 0 {
			done, period = period*capacity, shortest+dice.IntN(longest-shortest+1)
			left = period
		}
		return done
	}
}

// Shares are judged over each period, from 5 s after the leader has become full. Between long stalls, one probe takes seconds.
func TestThePoorestGatewayOfAFullLeaderGetsHalfOfTheRichestsRate(t *testing.T) {
	const ample = 20 * peakEach
	for _, limit := range []struct {
		name              string
		shortest, longest int // of the bursts in which the leader works, in milliseconds
		period            time.Duration
	}{{"its cores", 1, 1, 5 * time.Second}, {"its disk", 100, 100, 5 * time.Second}, {"stalls", 20, 400, 20 * time.Second}} {
		for _, capacity := range []int{15, 50, 90, 130} {
			t.Run(fmt.Sprint(limit.name, " ", capacity), func(t *testing.T) {
				poorest, used, worst := 100, 0, time.Duration(0)
				const phases = 8
				period, periods := limit.period, int(40*time.Second/limit.period)
				for phase := range phases {
					c, full := newContinent(4*ms, 20*ms, 40*ms, 42*ms, 70*ms, 140*ms), inBursts(capacity, limit.shortest, limit.longest, rand.New(rand.NewPCG(uint64(phase), 1)))
					c.run(5*time.Second+time.Duration(phase)*130*ms, steadily(ample))
					c.run(5*time.Second, full)
					for range periods {
						c.run(period, full)
						rates := c.rates()
						poorest, worst = min(poorest, 100*slices.Min(rates)/slices.Max(rates)), max(worst, c.worst)
						for _, rate := range rates {
							used += rate
						}
					}
				}
				used = 100 * used / (phases * periods * capacity * int(period/ms))
				if t.Logf("the poorest gets %d%% of the richest's rate, all use %d%% of the leader, and the longest queue is %v", poorest, used, worst); poorest < 50 || used < 90 {
					t.Fail()
				}
			})
		}
	}
}

func TestAGatewayBehindAThinLinkHoldsNoOtherBack(t *testing.T) {
	for _, capacity := range []int{60, 20 * peakEach} {
		c := newContinent(4*ms, 20*ms, 40*ms, 42*ms, 70*ms, 140*ms)
		c.gateways[2].link = 1
		c.run(20*time.Second, steadily(capacity))
		c.run(10*time.Second, steadily(capacity))
		others := slices.Delete(c.rates(), 2, 3)
		due := 10_000 * min(peakEach, (capacity-1)/len(others))
		if t.Logf("with a capacity of %d the rates are %v, and the longest queue is %v", capacity, c.rates(), c.worst); slices.Min(others) < due*2/3 || c.worst > 500*ms {
			t.Fail()
		}
	}
}

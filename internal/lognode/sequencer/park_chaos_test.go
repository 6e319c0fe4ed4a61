package sequencer

import (
	"flag"
	"fmt"
	"hash/crc32"
	"holdout/internal/logpos"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/wire"
)

var parkingSeeds = flag.Uint64("parking-seeds", 60, "how many schedules TestParkingUnderChaos runs")

// Two gateways send batches for several connections each, while stores answer late and in any order, all
// messages may be lost, leaders fall, commands are deferred, and batches are given up. Each command counts up
// a shared key and a key of its chain. So its reply shows how often it ran, on which state, and in which order.
func TestParkingUnderChaos(t *testing.T) {
	var seen parkingSeen
	seeds := *parkingSeeds
	if testing.Short() { // one goroutine runs it all, so the race detector has nothing to find
		seeds = min(seeds, 12)
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { newParkingChaos(t, seed, &seen).run() })
	}
	if least := int(seeds / 3); min(seen.parked, seen.inherited, seen.deferred, seen.givenUp) < least {
		t.Errorf("the schedules had %+v, and not %d of each", seen, least)
	}
}

// parkingSeen counts the cases that the schedules are meant to reach.
type parkingSeen struct {
	parked    int // commands that were answered KindParked
	inherited int // of those, the ones that a later leader answered
	deferred  int // or that were then deferred
	givenUp   int // or then refused
}

const chaosKeys, chaosAccounts, chaosHolds, chaosBalance = 12, 6, 10, 50

type parkingChaos struct {
	*rig
	random   *rand.Rand
	seen     *parkingSeen
	gateways []*chaosGateway
	chains   uint64
	underWay []answer
	heard    int // of rig.replies
	leaders  int
}

type chaosGateway struct {
	*stream
	chains  [4]uint64 // the present one of each connection
	batches []*chaosBatch
}

type chaosBatch struct {
	*wire.Batch
	commands []chaosCommand
	emptied  bool // the gateway now sends it without its commands
	finished bool // the gateway has heard all its replies
}

type chaosCommand struct {
	chain    uint64
	key      int
	reply    *engine.Reply // the first that was not KindParked, heard or not
	parkedBy int           // the leader that first said so, or zero
}

func newParkingChaos(t *testing.T, seed uint64, seen *parkingSeen) *parkingChaos {
	random := rand.New(rand.NewPCG(seed, 2))
	pick := func(usual, tiny int) int { return []int{usual, usual, 1 + random.IntN(tiny)}[random.IntN(3)] }
	r := newRig(t, noCache, func(l *Limits) {
		l.OverlayBytes, l.EntryBytes = pick(l.OverlayBytes, 20_000), pick(l.EntryBytes, 500)
		l.FetchingKeys, l.AheadKeys, l.ParkedKeys = pick(l.FetchingKeys, 30), pick(l.AheadKeys, 60), pick(l.ParkedKeys, 60)
		l.FetchedBytes, l.RewrittenBytes = pick(l.FetchedBytes, 1000), pick(l.RewrittenBytes, 500)
	})
	r.active = format.Oldest
	c := &parkingChaos{rig: r, random: random, seen: seen, leaders: 1}
	c.gateways = []*chaosGateway{{stream: r.register()}, {stream: r.register()}}
	setup := r.register()
	setup.do("SET long " + strings.Repeat("v", 200))
	for account := range chaosAccounts {
		setup.do(fmt.Sprintf("OPEN a%d %d", account, chaosBalance))
	}
	if missed := uint32(seed % 4 * 3); missed > 0 { // the log has all but one key in so many in memory
		r.resident = func(key []byte) bool { return crc32.ChecksumIEEE(key)%missed != 0 }
		r.residentAt = r.released
	}
	r.storesHaveAll, c.heard = random.IntN(2) == 0, len(r.replies)
	return c
}

func (c *parkingChaos) run() {
	between := func(lo, hi logpos.Index) logpos.Index { return lo + logpos.Index(c.random.IntN(int(hi-lo)+1)) }
	for range 500 {
		g := c.gateways[c.random.IntN(len(c.gateways))]
		switch roll := c.random.IntN(100); {
		case roll < 10:
			c.sendNew(g)
		case roll < 25:
			c.underWay = append(c.underWay, c.takeAnswers()...)
		case roll < 55 && len(c.underWay) > 0:
			i := c.random.IntN(len(c.underWay))
			c.deliver(c.underWay[i])
			c.underWay = slices.Delete(c.underWay, i, i+min(1, c.random.IntN(10)))
		case roll < 65:
			c.now += time.Duration(c.random.IntN(2000)) * time.Microsecond
			c.step()
		case roll < 75:
			c.released = between(c.released, c.last())
			c.step()
		case roll < 82:
			if c.applied = between(c.applied, c.released); c.resident != nil {
				c.residentAt = between(c.residentAt, c.released)
			}
		case roll < 87:
			c.tick()
		case roll < 94:
			c.resend(g, 8)
		case roll < 95:
			c.questions = nil
		case roll < 96:
			c.refusing = !c.refusing && c.random.IntN(2) == 0
		case roll < 98:
			if i := slices.IndexFunc(g.batches, func(b *chaosBatch) bool { return !b.finished && !b.emptied }); i >= 0 {
				g.batches[i].emptied = true
			}
		default:
			c.elect(between(c.released, c.last()))
			c.leaders++
		}
		c.hear(6)
	}
	c.refusing = false
	c.pass(2*lastTimeout + TickEvery)
	for _, g := range c.gateways {
		c.resend(g, 0)
	}
	c.pass(2 * TickEvery)
	c.hear(0)
	c.check()
}

// lost is true once in so many times, or never for zero.
func (c *parkingChaos) lost(oneIn int) bool { return oneIn > 0 && c.random.IntN(oneIn) == 0 }

func (c *parkingChaos) sendNew(g *chaosGateway) {
	b := &chaosBatch{Batch: g.batch()}
	for int(b.Confirmed) < len(g.batches) && g.batches[b.Confirmed].finished {
		b.Confirmed++
	}
	for range 1 + c.random.IntN(6) {
		chain := &g.chains[c.random.IntN(len(g.chains))]
		if *chain == 0 {
			c.chains++
			*chain = c.chains
		}
		command := chaosCommand{chain: *chain, key: c.random.IntN(chaosKeys)}
		parts := []engine.Command{c.parse(fmt.Sprint("INCR key", command.key)), c.parse(fmt.Sprint("INCR chain", command.chain))}
		hold, payer := c.random.IntN(chaosHolds), c.random.IntN(chaosAccounts)
		switch roll := c.random.IntN(16); {
		case roll == 0:
			parts = append(parts, c.parse("GET long")) // which is over its limit
		case roll < 3:
			parts = append(parts, c.parse(fmt.Sprintf("HOLD h%d a%d a%d 3", hold, payer, (payer+1)%chaosAccounts)))
		case roll < 6:
			parts = append(parts, c.parse(fmt.Sprint("CAPTURE h", hold)))
		}
		b.Commands = append(b.Commands, engine.Transaction(parts, nil).Limited(1).Chained(command.chain))
		b.commands = append(b.commands, command)
	}
	if g.batches = append(g.batches, b); !c.lost(30) {
		c.send(b.Batch)
	}
}

// resend sends every unfinished batch again. A whole copy may still turn up after an emptied one has been sent.
func (c *parkingChaos) resend(g *chaosGateway, loseOneIn int) {
	for _, b := range g.batches {
		copied := *b.Batch
		if b.emptied && !c.lost(4) {
			copied.Commands = nil
		}
		if !b.finished && !c.lost(loseOneIn) {
			c.send(&copied)
		}
	}
}

// hear checks every answer against the earlier ones, and lets the gateways act on those that are not lost.
func (c *parkingChaos) hear(loseOneIn int) {
	for ; c.heard < len(c.replies); c.heard++ {
		m := c.replies[c.heard]
		g := c.gateways[slices.IndexFunc(c.gateways, func(g *chaosGateway) bool { return g.id == m.Stream })]
		b, replies := g.batches[m.Number-1], m.Replies
		if len(replies) == 0 && b.emptied {
			replies = slices.Repeat([]engine.Reply{engine.Error("UNKNOWN")}, len(b.commands))
		}
		if m.Forgotten || len(replies) != len(b.commands) {
			c.t.Fatalf("a batch of %d commands is answered %+v", len(b.commands), m)
		}
		heard, finished := !c.lost(loseOneIn), true
		for i, reply := range replies {
			c.note(&b.commands[i], reply)
			finished = finished && reply.Kind != engine.KindParked
			if at := slices.Index(g.chains[:], b.commands[i].chain); at >= 0 && heard && reply.Kind == engine.KindDeferred {
				g.chains[at] = 0
			}
		}
		b.finished = b.finished || heard && finished
	}
}

func (c *parkingChaos) note(command *chaosCommand, reply engine.Reply) {
	switch {
	case command.reply != nil:
		if !reflect.DeepEqual(*command.reply, reply) {
			c.t.Fatalf("a command was answered %+v, and then %+v", *command.reply, reply)
		}
	case reply.Kind != engine.KindParked:
		if command.reply = &reply; command.parkedBy == 0 {
			return
		}
		if command.parkedBy != c.leaders {
			c.seen.inherited++
		}
		if reply.Kind == engine.KindDeferred {
			c.seen.deferred++
		} else if reply.Kind == engine.KindError {
			c.seen.givenUp++
		}
	case command.parkedBy == 0:
		command.parkedBy = c.leaders
		c.seen.parked++
	}
}

func (c *parkingChaos) check() {
	counts, ran, stopped := map[string][]int64{}, map[uint64]int64{}, map[uint64]bool{}
	for _, g := range c.gateways {
		for _, b := range g.batches {
			if !b.finished {
				c.t.Fatalf("batch %d of stream %d was never finished", b.Number, b.Stream)
			}
			for _, command := range b.commands {
				stopped[command.chain] = stopped[command.chain] || command.reply.Kind == engine.KindDeferred
				if command.reply.Kind != engine.KindArray {
					continue
				}
				ran[command.chain]++
				if place := command.reply.Items[1].Int; place != ran[command.chain] || stopped[command.chain] {
					c.t.Fatalf("command %d of chain %d ran in place %d; after a deferral: %v", ran[command.chain], command.chain, place, stopped[command.chain])
				}
				key := fmt.Sprint("key", command.key)
				counts[key] = append(counts[key], command.reply.Items[0].Int)
			}
		}
	}
	c.wantNothingCharged()

	audit := c.register()
	for key := range chaosKeys {
		seen := slices.Sorted(slices.Values(counts[fmt.Sprint("key", key)]))
		for i, n := range append(seen, audit.do(fmt.Sprint("INCR key", key)).Int) {
			if n != int64(i+1) {
				c.t.Fatalf("key %d was counted %v, and then %d", key, seen, n)
			}
		}
	}
	var money int64
	for account := range chaosAccounts {
		balance := audit.do(fmt.Sprint("BALANCE a", account)).Items[0]
		money += balance.Items[0].Int + balance.Items[1].Int
	}
	if money != chaosAccounts*chaosBalance {
		c.t.Fatalf("the accounts have %d in all", money)
	}
}

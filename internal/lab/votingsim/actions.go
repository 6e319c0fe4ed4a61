package votingsim

import (
	"time"

	"holdout/internal/format"
	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

var setupRules = []prose.Rule[action]{
	// Timing must be set before the cluster starts.
	{Form: "the election timeout is {time}", Means: func(t *telling) { t.timing.Grant = t.time() }},
	{Form: "the lag bound is {time}", Means: func(t *telling) { t.timing.LagBound = t.time() }},
	{Form: "the minimum link rate is {fraction} Mbit/s", Means: func(t *telling) { t.timing.MinLinkRate = uint64(t.fraction() * 1e6 / 8) }},
	{Form: "the active format is {number}", Means: func(t *telling) { t.format = format.Version(t.number()) }},
	{Form: "sites may hold up writes for {time}", Means: func(t *telling) { t.timing.Stall = t.time() }},
	{Form: "a silent host is dropped after {time}", Means: func(t *telling) { t.timing.Silence = t.time() }},
	{Form: "leadership moves for speed after {time}", Means: func(t *telling) { t.timing.Calm = t.time() }},

	{Form: "the cluster starts", Means: func(t *telling) { t.startCluster() }},
	{Form: "the cluster is down to {number} sites? and {number} witness(es)?", Means: func(t *telling) {
		t.startCluster()
		t.shrinkTo(t.number(), t.number())
	}},
	{Form: "the cluster is down to {hosts}", Means: func(t *telling) {
		t.startCluster()
		t.shrinkToThese(t.someone())
	}},

	{Form: "logs keep only {number} entries", Means: func(t *telling) { t.keepEntries = logpos.Index(t.number()) }},
	{Form: "each entry point sends a request every {time}", Means: func(t *telling) { t.clients.pace = t.time() }},
	{Form: "each write has {number} bytes", Means: func(t *telling) { t.clients.writeBytes = t.number() }},
	{Form: "the clients stop", Means: func(t *telling) { t.clients.idle = true }},
	{Form: "the clients carry on", Means: func(t *telling) { t.clients.idle = false }},
	{Form: "the leader takes {number} writes, {number} a second", Means: func(t *telling) { t.flood(t.number(), 0, t.number()) }},
	{Form: "the leader takes {number} writes of {number} bytes, {number} a second", Means: func(t *telling) { t.flood(t.number(), t.number(), t.number()) }},
	{Form: "a burst needs {fraction}% of an executor", Means: func(t *telling) { t.beginBurst(t.fraction() / 100) }},
	{Form: "we start counting", Means: func(t *telling) {
		t.counted = tally{t.judge.changes, t.judge.leaderChanges, len(t.said)}
	}},
	{Form: "nothing happens", Means: func(*telling) {}},
	{Form: "everything heals", Means: func(t *telling) { t.healEverything() }},
}

var hostRules = []prose.Rule[action]{
	{Form: "{hosts} (dies?|loses? power)( at once)?", Means: toEach((*host).kill)},
	{Form: "{hosts} (returns?|starts?)", Means: toEach((*host).start)},
	{Form: "{hosts} restarts?", Means: toEach((*host).restart)},
	{Form: "{hosts} (is|are) paused", Means: toEach((*host).pause)},
	{Form: "{hosts} (is|are) frozen", Means: toEach((*host).freeze)},
	{Form: "{hosts} thaws?", Means: toEach((*host).thaw)},
	{Form: "{hosts} resumes?", Means: toEach((*host).resume)},
	{Form: "the hosts of {hosts} take {fraction}% of their time", Means: func(t *telling) {
		set, share := t.who(), t.fraction()/100
		t.each(set, func(h *host) { h.stolen = share })
	}},
	{Form: "{hosts} is asked to hand over to {hosts}", Means: func(t *telling) {
		from, to := t.someone(), t.someone()
		t.each(from, func(h *host) { h.handOver(listed(to)[0]) })
	}},
	{Form: "{hosts} takes? the lead", Means: func(t *telling) { t.makeLeader(t.someone()) }},

	{Form: "the disks? of {hosts} (is|are) backed up", Means: func(t *telling) {
		t.each(t.who(), func(h *host) { t.backups[h.id] = new(h.disk.backup()) })
	}},
	{Form: "{hosts} returns? on the backup", Means: func(t *telling) {
		t.each(t.who(), func(h *host) { h.replaceDisk(*t.backups[h.id]); h.start() })
	}},
	{Form: "{hosts} returns? on an empty disk", Means: toEach(func(h *host) { h.emptyDisk(); h.start() })},
	{Form: "the disks? of {hosts} stalls?", Means: toEach((*host).stallDisk)},
	{Form: "the disks? of {hosts} takes? {time} to sync", Means: func(t *telling) {
		set, sync := t.who(), t.time()
		t.each(set, func(h *host) { h.slowDisk(sync) })
	}},
	{Form: "the disks? of {hosts} recovers?", Means: toEach((*host).mendDisk)},

	{Form: "{hosts} claims ever later terms", Means: tells(outbidding)},
	{Form: "{hosts} claims to have lost entries", Means: tells(posingAsASite)},
	{Form: "{hosts} claims to know of later writes", Means: tells(knowingBetter)},
	{Form: "{hosts} answers no probes", Means: tells(unmeasurable)},
	{Form: "{hosts} answers no probes of a leader", Means: tells(snubbing)},
	{Form: "{hosts} agrees with everybody", Means: tells(agreeing)},

	{Form: "the gateways? of {hosts} dies?", Means: func(t *telling) { t.killGateways(t.who()) }},
	{Form: "the gateways? of {hosts} returns?", Means: func(t *telling) { t.clients.deadGateways &^= t.who() }},
	{Form: "{hosts} loses? a store", Means: toEach((*host).killStore)},
	{Form: "the stores of {hosts} run short of space", Means: toEach(func(h *host) { h.stores.short = true })},
	{Form: "the stores of {hosts} get more space", Means: toEach(func(h *host) { h.stores.short = false })},
	{Form: "the stores of {hosts} stall", Means: toEach((*host).stallStores)},
	{Form: "the stores of {hosts} trail by {time}", Means: func(t *telling) {
		who, by := t.who(), t.time()
		t.each(who, func(h *host) { h.stores.trailBy = by })
	}},
	{Form: "the stores of {hosts} are cold", Means: toEach((*host).chillStores)},
	{Form: "the logs? of {hosts} (has|have) no room to grow", Means: toEach((*host).crampLog)},
	{Form: "the stores of {hosts} recover", Means: toEach((*host).mendStores)},

	{Form: "the clocks? of {hosts} jumps? ahead {time}", Means: stepClocks(1)},
	{Form: "the clocks? of {hosts} falls? behind {time}", Means: stepClocks(-1)},
	{Form: "the clocks? of {hosts} stops?", Means: toEach(func(h *host) { h.setClockRate(stopped) })},
	{Form: "the clocks? of {hosts} runs? at {fraction} times true speed", Means: func(t *telling) {
		set, rate := t.who(), t.fraction()
		t.each(set, func(h *host) { h.setClockRate(int64((rate - 1) * 1e6)) })
	}},
}

var networkRules = []prose.Rule[action]{
	{Form: "{hosts} (is|are) isolated", Means: func(t *telling) { t.isolate(t.who()) }},
	{Form: "{hosts} (is|are) cut off from {hosts}", Means: func(t *telling) { t.cut(t.who(), t.who()) }},
	{Form: "{hosts} can no longer reach {hosts}", Means: func(t *telling) { t.cutOneWay(t.who(), t.who()) }},
	{Form: "the network heals", Means: func(t *telling) { t.healNetwork() }},

	// Each of these acts on both directions.
	{Form: "the links? from {hosts} to {hosts} heals?", Means: func(t *telling) { t.heal(t.who(), t.who()) }},
	{Form: "the links? from {hosts} to {hosts} flaps?, {time} down and {time} up", Means: func(t *telling) {
		t.flap(t.who(), t.who(), t.time(), t.time())
	}},
	{Form: "the links? from {hosts} to {hosts} (carries|carry) {fraction} Mbit/s", Means: func(t *telling) {
		t.throttle(t.who(), t.who(), t.fraction()*1e6)
	}},
	{Form: "the links? from {hosts} to {hosts} loses? {fraction}% of messages", Means: func(t *telling) {
		t.spoil(t.who(), t.who(), t.fraction()/100)
	}},
	{Form: "round trips from {hosts} to {hosts} take {time}", Means: func(t *telling) { t.delay(t.who(), t.who(), t.time()) }},
	{Form: "messages between {hosts} and {hosts} queue for up to {time}", Means: func(t *telling) {
		a, b, most := t.who(), t.who(), t.time()
		t.shape(a, b, func(l *link) { l.queueing = most })
	}},

	// These last until the network heals.
	{Form: "{fraction}% of messages are lost", Means: func(t *telling) { t.net.weather.loss = t.fraction() / 100 }},
	{Form: "{fraction}% of messages arrive twice", Means: func(t *telling) { t.net.weather.duplicate = t.fraction() / 100 }},
	{Form: "{fraction}% of messages arrive seconds late", Means: func(t *telling) { t.net.weather.straggle = t.fraction() / 100 }},
	{Form: "{kinds} from {hosts} to {hosts} are lost", Means: func(t *telling) { t.lose(t.kinds(), t.who(), t.who()) }},
	{Form: "{kinds} from {hosts} to {hosts} are held back", Means: func(t *telling) { t.holdBack(t.kinds(), t.who(), t.who()) }},
	{Form: "messages flow again", Means: func(t *telling) { t.dropFilters() }},
}

// toEach makes the action that does something to each host in the next slot.
func toEach(do func(*host)) action { return func(t *telling) { t.each(t.who(), do) } }

func stepClocks(direction time.Duration) action {
	return func(t *telling) {
		set, by := t.who(), t.time()
		t.each(set, func(h *host) { h.stepClock(direction * by) })
	}
}

// makeLeader has leadership handed over, and tries again until that works.
func (t *telling) makeLeader(to quorum.HostSet) {
	t.demand(maxGap, names(to)+" does not take the lead", func() bool {
		t.each(t.serving()&^to, func(h *host) { h.handOver(listed(to)[0]) })
		return t.serving()&to != 0 && t.settled()
	})
}

// flood has the leader take writes in bulk, beside those of the clients.
func (t *telling) flood(writes, bytes, perSecond int) {
	const every = 10 * time.Millisecond
	burst := max(1, perSecond/int(time.Second/every))
	filler := payload(0, bytes) // a write to something other than the register
	for lastTaken := t.now; writes > 0; t.run(every) {
		t.each(t.leader(), func(h *host) {
			h.input(func() {
				for range min(burst, writes) {
					if _, ok := h.site.propose(filler); !ok {
						return
					}
					writes, lastTaken = writes-1, t.now
				}
			})
		})
		if t.now-lastTaken > maxGap {
			t.disappoint("the last %d are refused", writes)
		}
	}
}

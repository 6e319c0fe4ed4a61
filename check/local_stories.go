package main

import (
	"slices"
	"time"
)

// localReads leaves the sites that are nearest to the gateways behind, in each way that the documents name.
// Those are ash for nyc, and sjc for lax.
func localReads(s *Story) {
	s.begin()
	s.load.startLocalClients(6, 40*time.Millisecond)
	sleep(2)
	places := slices.Concat(sites, entries)
	apart := func(some ...string) []string { return cuts(some, without(places, some...)) }
	for _, faults := range []func() []string{
		func() []string { return cuts(w("ash"), without(sites, "ash")) },
		func() []string { return apart("sjc", "lax") },
		func() []string { return cmd("pause ash/store-0", "pause sjc/log") },
		func() []string { return cmd("kill " + s.leader()) },
		func() []string { return apart(s.leader(), "den") },
		func() []string { return cmd("kill ash", "kill sjc/store-1") },
	} {
		s.fault(faults()...)
		sleep(3)
		s.mend()
		s.resume(2, "")
		s.settle(5)
	}

	// A gateway stands still together with its clock, and wakes with nothing in reach but a site that is behind.
	s.fault("clock lax --rate=0")
	s.fault(append(apart("sjc", "lax"), "pause lax")...)
	sleep(2)
	s.fault("clock lax --rate=1")
	s.fault("resume lax")
	sleep(2)
	s.mend()
	s.rejoin(5, "D4")
	s.finish("B14")
	s.load.auditCounts()
}

// localSelftestScene makes a small record for localLies.
func localSelftestScene(s *Story) {
	s.start()
	s.load = &Load{s: s}
	s.load.startLocalClients(2, 100*time.Millisecond)
	sleep(5)
	s.load.stop()
	s.load.auditCounts()
}

// localLies are the ways in which the selftest doctors the record of the story local-selftest.
func localLies(r *Record) []lie {
	find := func(name string) *Op {
		all := slices.DeleteFunc(slices.Clone(r.Ops), func(o *Op) bool { return o.Kind != "local" || o.name() != name })
		return all[len(all)/2]
	}
	ok := func(command string) *Op { return &Op{Cmds: [][]string{w(command)}, Raw: cmd("+OK\r\n")} }
	// get is a read of the key that is off by so much from the INCR in the middle of the record.
	get := func(off int64) *Op {
		return &Op{Obj: localKey, Cmds: [][]string{cmd("GET", localKey)}, Raw: bulk(itoa(find("INCR").reply().N + off))}
	}
	// connect adds a connection that sends some commands so long after that INCR was acknowledged.
	connect := func(after int64, ops ...*Op) {
		sent := find("INCR").Ret + after
		for _, o := range ops {
			o.Kind, o.Conn, o.Call, o.Ret = "local", -1, sent, sent+ms
			r.Ops = append(r.Ops, o)
		}
	}
	return []lie{
		{"local-position", "a BALANCE mixes two positions", func() { o := find("BALANCE"); o.Raw = balanceReply(o.reply(), 1, 0) }},
		{"local-position", "a read shows writes that nobody has sent", func() { connect(ms, ok("READONLY"), get(50)) }},
		{"local-position", "a failover takes back what a read has shown", func() {
			o := r.Ops[slices.IndexFunc(r.Ops, func(o *Op) bool { return o.Phase == "audit" && o.name() == "BALANCE" })]
			o.Raw = balanceReply(o.reply(), 20, -20)
		}},
		{"local-stale", "a read misses a write that is just over a second old", func() { connect(sec+ms, ok("READONLY"), get(-1)) }},
		{"local-stale", "a statement is empty", func() { find("STATEMENT").Raw = cmd("*0\r\n") }},
		{"local-backward", "a read is older than the one before it", func() { connect(ms, ok("READONLY"), get(0), get(-1)) }},
		{"local-backward", "a read misses its connection's own write", func() {
			write := find("INCR")
			for _, o := range []*Op{ok("READONLY"), get(-1)} {
				o.Kind, o.Conn, o.Call, o.Ret = "local", write.Conn, write.Call, write.Ret
				r.Ops = append(r.Ops, o)
			}
		}},
		{"local-unasked", "a read without READONLY is old", func() { connect(ms, get(-1)) }},
		{"local-unasked", "a read after READWRITE is old", func() { connect(ms, ok("READONLY"), ok("READWRITE"), get(-1)) }},
		{"local-unasked", "a read after WATCH is old", func() { connect(ms, ok("READONLY"), ok("WATCH local:other"), get(-1)) }},
		{"reply", "a GET gets the reply to a BALANCE", func() { find("GET").Raw = find("BALANCE").Raw }},
	}
}

// The clients of local reads work on two counts that only rise: a key that INCR raises, and the balance
// of an account that is paid 1 at a time. Every reply shows one of those counts, and so shows how old it is.
const (
	localKey   = "local:key"
	localPayer = "local:payer"
	localPayee = "local:payee"
)

// startLocalClients starts a writer and some readers at each gateway. The readers wait up to a pause between their pipelines.
func (l *Load) startLocalClients(readers int, pause time.Duration) {
	setup := []*Op{
		op("", cmd("OPEN", localPayer, "0", "UNLIMITED")), op("", cmd("OPEN", localPayee, "0")),
		op("", cmd("SET", localKey, "0")),
	}
	if !l.batch("setup", "", setup, 30*time.Second) {
		l.s.abandon("the accounts for local reads could not be opened")
	}
	for gw := range entries {
		l.spawn("local", gw, hasty, func(c *Client) { c.exchange([]*Op{c.payOne(), raiseKey()}, 0, false) })
		for i := range readers {
			l.spawn("local", gw, patient, func(c *Client) {
				c.exchange(c.localPipeline(i%2 == 0), 0, false)
				time.Sleep(time.Duration(c.rnd.Int63n(int64(pause))))
			})
		}
	}
}

func raiseKey() *Op { return op(localKey, cmd("INCR", localKey)) }

// payOne takes its id from the time, so that connections often send the same payment together, as retries do.
func (c *Client) payOne() *Op {
	return op(localPayee, cmd("TRANSFER", "local:t"+itoa(c.l.s.rec.now()/(30*ms)), localPayer, localPayee, "1"))
}

// countRead is one of the reads that may be local.
func (c *Client) countRead() *Op {
	switch c.rnd.Intn(12) {
	case 0:
		return op(localPayee, cmd("STATEMENT", localPayee, "COUNT", "1"))
	case 1:
		return op(localPayee, cmd("ACCOUNT", localPayee))
	case 2, 3, 4:
		return op(localKey, cmd("GET", localKey))
	}
	return op(localPayee, cmd("BALANCE", localPayer, localPayee))
}

// localPipeline is a few local reads. If it is mixed, it may have commands among them that are never local.
// The other readers wait for no leader, so they are still reading when their site falls behind.
func (c *Client) localPipeline(mixed bool) (ops []*Op) {
	if c.conn == nil {
		ops = append(ops, op("", w("READONLY")))
	}
	for range 1 + c.rnd.Intn(6) {
		if !mixed || c.rnd.Intn(4) > 0 {
			ops = append(ops, c.countRead())
			continue
		}
		others := [][]*Op{
			{c.payOne()},
			{raiseKey()},
			{op("", w("READWRITE")), c.countRead(), op("", w("READONLY"))},
			{op("", w("WATCH local:other")), c.countRead(), op("", w("UNWATCH"))},
			{op(localKey, w("MULTI"), cmd("GET", localKey), w("EXEC"))},
			{op(localKey, cmd("EVAL_RO", "return redis.call('GET', KEYS[1])", "1", localKey))},
		}
		ops = append(ops, others[c.rnd.Intn(len(others))]...)
	}
	return ops
}

// auditCounts reads both counts once the load has stopped.
func (l *Load) auditCounts() {
	reads := []*Op{op(localKey, cmd("GET", localKey)), op(localPayee, cmd("BALANCE", localPayer, localPayee))}
	l.s.seen(l.batch("local", "audit", reads, 25*time.Second), "D59", "the counts could not be read back")
}

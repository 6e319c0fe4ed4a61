package main

import "time"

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

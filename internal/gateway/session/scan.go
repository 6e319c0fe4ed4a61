package session

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/gateway/upstream"
	"holdout/internal/wire"
)

// mostPages bounds the round trips of one SCAN. Where stores hold every other partition, a search
// through empty pages could otherwise outlast the command's deadline, and the cursor would never move.
const mostPages = 8

// scan answers SCAN. Its cursor is the top of a key hash: the stores keep keys in
// that order, so a cursor means the same on every gateway, copy and number of stores.
//
// It waits for its pages here, to match the pattern outside the shard's mutex.
// A page ends with its store. While it has found nothing it goes on to the next,
// so that a person who types SCAN 0 is not led to think that there are no keys.
func (s *session) scan(args [][]byte) { s.listNames(engine.ParseScan(args)) }

// accounts answers ACCOUNTS, whose cursor is the top of a hash too: see the stores' scanAccounts.
func (s *session) accounts(args [][]byte) { s.listNames(engine.ParseAccounts(args)) }

func (s *session) listNames(options engine.Scan, err error) {
	if err != nil {
		s.reject(err.Error())
		return
	}
	page := s.fetchPage(options.Cursor<<wire.ScanSlackBits, options, false)
	for pages := 1; pages < mostPages && page != nil && len(page.Keys) == 0 && page.Next != 0; pages++ {
		page = s.fetchPage(page.Next, options, false)
	}
	if page != nil {
		s.reply(options.Reply(page.Next>>wire.ScanSlackBits, page.Keys, page.Values, page.Time))
	}
}

// fetchPage gives nil if it is refused, and unless it is quiet that refusal is then the command's reply.
func (s *session) fetchPage(from uint64, options engine.Scan, quiet bool) *wire.Fetched {
	layout := s.service.Config.Layout.Current()
	if layout.Disputed.Has(cluster.PartitionOfHash(from)) {
		if !quiet {
			s.reply(engine.ReplyDisputed)
		}
		return nil
	}
	asked, number := &upstream.PageQuery{Scan: wire.Scan{From: from, Limit: options.Count, Accounts: options.Accounts}}, s.connection.count
	s.connection.stage(&Request{Call: upstream.Call{Page: asked, Cost: engine.Cost{Fixed: options.Cost()}}})
	s.connection.await(number)
	if asked.Refusal == nil {
		if asked.Answer != nil {
			cutBeforeRulings(layout, from, asked.Answer)
		}
		return asked.Answer
	}
	if !quiet {
		s.answer(asked.Refusal)
	}
	return nil
}

// cutBeforeRulings ends a page of a scan before it enters a partition whose copies differ. A store goes on
// into the next partitions that it has, but the leader has chosen it only for the one in which the page begins.
func cutBeforeRulings(c *cluster.Cluster, from uint64, page *wire.Fetched) {
	for p := range c.Ruled().All() {
		if end := p.FirstHash(); from < end && (page.Next == 0 || end < page.Next) {
			if n := slices.IndexFunc(page.Keys, func(key []byte) bool { return c.HashSecret.Hash(key) >= end }); n >= 0 {
				page.Keys, page.Values = page.Keys[:n], page.Values[:n]
			}
			page.Next = end
			return
		}
	}
}

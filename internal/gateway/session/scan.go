package session

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/reach"
	"holdout/internal/gateway/upstream"
	"holdout/internal/keyhash"
	"holdout/internal/resp"
	"holdout/internal/wire"
)

// mostPages bounds the round trips of one SCAN. Where stores hold every other partition, a search
// through empty pages could otherwise outlast the command's deadline, and the cursor would never move.
const mostPages = 8

// scan answers SCAN. Its cursor is the top of a key hash: the stores keep keys in
// that order, so a cursor means the same on every gateway, copy and number of stores.
//
// A page ends with its store. While it has found nothing it goes on to the next,
// so that a person who types SCAN 0 is not led to think that there are no keys.
func (s *session) scan(args [][]byte) { s.listNames(args, paging.ParseScan) }

// accounts answers ACCOUNTS, whose cursor is the top of a hash too: see the stores' scanAccounts.
func (s *session) accounts(args [][]byte) {
	if s.scope().LimitsReads() {
		s.reject(errListsAll)
	} else {
		s.listNames(args, paging.ParseAccounts)
	}
}

func (s *session) listNames(args [][]byte, parse func([][]byte) (paging.Scan, error)) {
	options, err := parse(args)
	if err != nil {
		s.reject(err.Error())
		return
	}
	from := options.Cursor << wire.ScanSlackBits
	s.forwardScan(args, s.scanner().list(from, options, mostPages), options.Memory())
}

// forwardScan has the present command answered by its first query and those that follow from it.
func (s *session) forwardScan(args [][]byte, first *upstream.PageQuery, memory int) {
	if s.scanner().isDisputed(first) {
		s.reply(reach.ReplyDisputed)
		return
	}
	question := sha256.New()
	for _, arg := range args {
		fmt.Fprintf(question, "%d %d ", s.version, len(arg))
		question.Write(arg)
	}
	question.Sum(first.Question[:0])
	r := scanRequest(first)
	r.Bytes = memory
	s.connection.answer(r)
}

func scanRequest(first *upstream.PageQuery) *Request {
	return &Request{Call: upstream.Call{Page: first, Cost: engine.Cost{Fixed: first.Cost}}}
}

// scanner makes the queries of a scan. Their steps run while the session reads on, so they use nothing of the session's.
type scanner struct {
	service *Service
	version resp.Version
}

func (s *session) scanner() scanner { return scanner{s.service, s.version} }

func (s scanner) isDisputed(q *upstream.PageQuery) bool {
	return s.service.Config.Layout.Current().Disputed.Has(cluster.PartitionOfHash(q.From))
}

// query asks for one page. Its step gives the next query, or else the reply.
func (s scanner) query(from uint64, options paging.Scan, step func(*wire.Fetched) (*upstream.PageQuery, engine.Reply)) *upstream.PageQuery {
	layout := s.service.Config.Layout
	before := layout.Current()
	scan := wire.Scan{From: from, Limit: options.Count, Accounts: options.Accounts}
	return &upstream.PageQuery{Scan: scan, Cost: options.Cost(), Step: func(page *wire.Fetched) (*upstream.PageQuery, []byte) {
		cutBeforeRulings(before, from, page)
		cutBeforeRulings(layout.Current(), from, page) // the query may have waited long for its turn
		next, reply := step(page)
		if next != nil {
			if !s.isDisputed(next) {
				return next, nil
			}
			reply = reach.ReplyDisputed
		}
		return nil, s.version.AppendReply(nil, reply)
	}}
}

func (s scanner) list(from uint64, options paging.Scan, pagesLeft int) *upstream.PageQuery {
	q := s.query(from, options, func(page *wire.Fetched) (*upstream.PageQuery, engine.Reply) {
		if pagesLeft > 1 && len(page.Keys) == 0 && page.Next != 0 {
			return s.list(page.Next, options, pagesLeft-1), engine.Reply{}
		}
		return nil, options.Reply(page.Next>>wire.ScanSlackBits, page.Keys, page.Values, page.Time)
	})
	q.Options, q.Revise = &options, func(l *paging.Listing, c paging.Changes) ([]byte, bool) {
		var keys [][]byte
		next := l.Next
		if options.Accounts {
			keys, next = accountsAfter(l, c, from, s.service.Config.Layout.Current().HashSecret)
		} else {
			_, keys = l.KeysAfter(c)
		}
		return s.version.AppendReply(nil, paging.ScanReply(next>>wire.ScanSlackBits, keys)), true
	}
	return q
}

// accountsAfter revises a listing of accounts whose last page began at from. It gives its keys, and where the next page begins.
//
// Within a partition accounts are in the order of their names, and a cursor is the hash of the next one. So nobody can tell whether
// a new account that follows the page's last is before that cursor. The page then ends one account sooner, and the next has them both.
func accountsAfter(l *paging.Listing, c paging.Changes, from uint64, secret keyhash.Secret) (keys [][]byte, next uint64) {
	compare := func(a, b []byte) int {
		return cmp.Or(cmp.Compare(cluster.PartitionOf(secret, a), cluster.PartitionOf(secret, b)), bytes.Compare(a, b))
	}
	cursorOf := func(key []byte) uint64 { return secret.Hash(key) >> wire.ScanSlackBits << wire.ScanSlackBits }
	beginsWithin := l.FirstKey != nil && cursorOf(l.FirstKey) == from
	endsWithin := l.LastKey != nil && l.Next != cluster.PartitionOfHash(l.Next).FirstHash()
	keys, next = slices.Clone(l.Keys), l.Next
	for _, opened := range c.List {
		switch at, listed := slices.BinarySearchFunc(keys, opened.Key, compare); {
		case beginsWithin && compare(opened.Key, l.FirstKey) < 0:
		case endsWithin && compare(opened.Key, l.LastKey) > 0:
			next = cursorOf(l.LastKey)
		case !listed && l.Wants(opened.Key):
			keys = slices.Insert(keys, at, opened.Key)
		}
	}
	if n := len(keys); next != l.Next && n > 0 && bytes.Equal(keys[n-1], l.LastKey) {
		keys = keys[:n-1]
	}
	return keys, next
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

package load

import (
	"bufio"
	"bytes"
	"testing"
	"time"
)

// BenchmarkRequests is the generator's own work for a request on 10 million accounts: making it, encoding it,
// decoding a reply, checking that and counting it. It leaves out the sockets. Each reply comes
// about 50,000 requests after its request, as under load, so its accounts have left the nearer caches.
func BenchmarkRequests(b *testing.B) {
	for name, writeShare := range map[string]float64{"writes": 1, "reads": 0} {
		b.Run(name, func(b *testing.B) {
			const batchSize, batchesUnderWay = 64, 800
			o := DefaultOptions()
			o.Accounts, o.Keys, o.Repeats, o.Day, o.KeepGoing = 10_000_000, 0, 0, 0, true
			r := &run{Options: o, entries: []string{"here"}, ledger: newLedger(o.Prefix, o.Accounts), keys: newKeyBook(o.Accounts, 0)}
			for a := range Account(o.Accounts) {
				r.ledger.begin(a, Balance{Available: openingBalance})
			}
			r.began = time.Now().Add(-o.Warmup)
			r.endsAt.Store(int64(time.Hour))
			s := newSource(r, 0, route{}, maxRate*writeShare, maxRate*(1-writeShare))
			s.next = float64(o.Warmup)
			var underWay [batchesUnderWay]struct {
				requests []Request
				replies  []byte
			}
			var out []byte
			var input bytes.Reader
			c := &conn{replies: bufio.NewReader(&input)}
			b.ResetTimer()
			for n := 0; n*batchSize < b.N; n++ {
				batch, now := &underWay[n%batchesUnderWay], r.now()
				input.Reset(batch.replies)
				r.ledger.prefetch(batch.requests)
				for i := range batch.requests {
					if err := batch.requests[i].decode(c); err != nil {
						b.Fatal(err)
					}
					batch.requests[i].Done = now
					s.attempted(&batch.requests[i])
				}
				batch.requests, _ = s.collectAll(batch.requests[:0], batchSize)
				out, batch.replies = out[:0], batch.replies[:0]
				r.ledger.prefetch(batch.requests)
				for i := range batch.requests {
					s.prepare(&batch.requests[i], now)
					out = batch.requests[i].encode(out, o.Prefix)
					batch.replies = appendRightReply(batch.replies, &batch.requests[i])
				}
			}
			if r.wrongCount > 0 {
				b.Fatal(r.wrongs[0])
			}
		})
	}
}

// appendRightReply answers a request as if it ran before all others that are under way.
func appendRightReply(b []byte, r *Request) []byte {
	available := func(n int) int { return int(r.before[n].available.gains - r.before[n].available.losses) }
	switch r.Kind {
	case Transfer, Hold:
		return appendLine(b, ':', available(0)-int(r.Amount))
	case Capture:
		return appendLine(b, ':', int(r.Captured))
	case Release:
		return appendLine(b, ':', int(r.Amount))
	case Lookup:
		return appendText(appendCommand(b, "state", 1), "expired")
	}
	b = appendLine(b, '*', r.wide)
	for n := range r.wide {
		b = appendLine(appendLine(appendLine(b, '*', 2), ':', available(n)), ':', int(r.before[n].held.gains-r.before[n].held.losses))
	}
	return b
}

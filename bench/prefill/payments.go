package main

import (
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// A payment leaves an id, a posting in a block, and two entries in the index of statements, in up to four partitions.
// To execute it would make all of them, so each of 32 stores would do the work of all. This file makes each record by itself instead,
// with the encoders that the executor uses. TestPaymentsHaveTheRecordsThatTheExecutorMakes compares the two byte for byte.

// paymentWriter gathers the records that some payments leave in the wanted partitions.
type paymentWriter struct {
	*maker
	wanted  cluster.PartitionSet
	records []record
	memory  []byte // of the latest records

	before  engine.Times // the entry that is being made
	time    uint64       // of its postings
	posting posting.Posting
	encoder posting.Encoder
	key     []byte
	value   []byte
	words   [][]byte
}

// payments makes the records of the entries from first up to end.
func (m *maker) payments(first, end int64, wanted cluster.PartitionSet) []record {
	w := paymentWriter{maker: m, wanted: wanted, records: make([]record, 0, 4*int(end-first)*entryPayments*wanted.Len()/cluster.Partitions)}
	for entry := first; entry < end; entry++ {
		w.before, w.time = m.timesBefore(entry), uint64(m.timeOf(entry).UnixMilli())
		for block, entryEnd := entry*entryPayments, min((entry+1)*entryPayments, m.Payments); block < entryEnd; block += m.blockPayments() {
			blockEnd := min(block+m.blockPayments(), entryEnd)
			w.addBlock(block, blockEnd)
			w.addIDsAndIndex(block, blockEnd)
		}
	}
	return w.records
}

// blockPayments is how many postings certainly fit in the size at which the executor ends a block.
func (m *maker) blockPayments() int64 {
	const mostBytesWithoutMemo = 66
	return posting.BlockBytes / int64(mostBytesWithoutMemo+m.MemoBytes)
}

func (w *paymentWriter) add(key, value []byte) {
	const memoryBytes = 64 << 10
	if len(key)+len(value) > cap(w.memory)-len(w.memory) {
		w.memory = make([]byte, 0, memoryBytes)
	}
	start := len(w.memory)
	w.memory = append(append(w.memory, key...), value...)
	w.records = append(w.records, record{w.memory[start:][:len(key)], w.memory[start+len(key):]})
}

func (w *paymentWriter) wants(key []byte) bool {
	return w.wanted.Has(cluster.PartitionOf(w.cluster.HashSecret, key))
}

// postingOf gives a payment's posting, which is valid until the next call.
func (w *paymentWriter) postingOf(p payment) *posting.Posting {
	s := &w.posting
	s.Cursor, s.StartsCommand, s.Kind, s.Amount = posting.Cursor{Time: w.time, Number: uint64(p.number + 1)}, true, posting.Transfer, p.amount
	s.ID, s.Memo = w.appendID(s.ID[:0], p), w.appendNoise(s.Memo[:0], forMemo, p.number, w.MemoBytes)
	s.From.Name, s.From.Available = w.appendAccount(s.From.Name[:0], p.from), w.balance(p.from, p.number+1)
	s.To.Name, s.To.Available = w.appendAccount(s.To.Name[:0], p.to), w.balance(p.to, p.number+1)
	return s
}

// addBlock adds the block of the payments from first up to end, which may lie in two stripes.
func (w *paymentWriter) addBlock(first, end int64) {
	if !w.wanted.Has(cluster.PartitionOfPosting(uint64(first+1))) && !w.wanted.Has(cluster.PartitionOfPosting(uint64(end))) {
		return
	}
	if w.encoder.Follow(w.time); first%entryPayments == 0 {
		w.encoder.Follow(w.before.PostingTime)
	}
	for n := first; n < end; n++ {
		w.encoder.Add(w.postingOf(w.payment(n)))
	}
	_, err := stored.AppendBlockRecords(nil, w.encoder.Finish(), time.Duration(w.before.Uptime), func(key, value []byte) {
		if w.wants(key) {
			w.add(key, value)
		}
	})
	if err != nil {
		panic(err)
	}
}

// addIDsAndIndex adds the other records of that block's payments.
func (w *paymentWriter) addIDsAndIndex(first, end int64) {
	secret, entry := w.cluster.HashSecret, stored.EntryAt(time.Duration(w.before.Uptime))
	for n := first; n < end; n++ {
		p := w.payment(n)
		if w.key = w.appendID(append(w.key[:0], engine.NamespaceID), p); w.wants(w.key) {
			s := w.postingOf(p)
			w.words = appendCommand(w.words[:0], s.ID, s.Memo, s.From.Name, s.To.Name, p.amount)
			w.value = schema.AppendPostedID(w.value[:0], secret, mustParse(w.words), w.MemoBytes > 0, s, uint64(first+1), w.before)
			w.add(w.key, w.value)
		}
		for _, seat := range [...]int64{p.from, p.to} {
			if w.wanted.Has(cluster.Partition(w.seatPartitions[seat-merchant])) {
				w.key = w.appendAccountKey(w.key[:0], seat)
				entry.Account, entry.Number = secret.Hash(w.key), uint64(n+1)
				w.key, w.value = entry.AppendKey(w.key[:0]), entry.AppendValue(w.value[:0])
				w.add(w.key, w.value)
			}
		}
	}
}

package wal

import (
	"holdout/internal/logpos"

	pb "go.etcd.io/raft/v3/raftpb"
)

// cache holds the last entries of the log, so that replication and the stores'
// feed read the disk only for someone far behind.
type cache struct {
	limitBytes int64
	bytes      int64
	entries    []*pb.Entry
}

// cachedOverheadBytes is roughly what an entry takes beside its data.
const cachedOverheadBytes = 128

func cachedBytes(e *pb.Entry) int64 { return int64(len(e.GetData())) + cachedOverheadBytes }

// apply mirrors index.apply.
func (c *cache) apply(ch change, entries []*pb.Entry) {
	for n := len(c.entries) - 1; n >= 0 && (ch.reset || logpos.Index(c.entries[n].GetIndex()) > ch.after.Index); n-- {
		c.bytes -= cachedBytes(c.entries[n])
		c.entries[n], c.entries = nil, c.entries[:n]
	}
	for _, e := range entries {
		c.bytes += cachedBytes(e)
	}
	c.entries = append(c.entries, entries...)
	for c.bytes > c.limitBytes {
		c.dropOldest()
	}
}

// keep drops all but the last n entries.
func (c *cache) keep(n int) {
	for len(c.entries) > n {
		c.dropOldest()
	}
}

func (c *cache) dropOldest() {
	c.bytes -= cachedBytes(c.entries[0])
	c.entries[0], c.entries = nil, c.entries[1:]
}

package writeback

import (
	"testing"
	"time"
)

// A cursor keeps a shard locked while it goes through it, and on busy cores it may lose its core meanwhile.
// The reads of a store that supplies a copy must not all stand still then. Current holds the same lock.
func TestAReaderOfOneShardHoldsUpNoOther(t *testing.T) {
	table := New(2)
	first := []Write{{Key: []byte("a"), Value: []byte("1")}}
	table.Begin(1)
	table.Put(first)
	table.End()
	done := make(chan struct{})
	table.Current(first[0].Ref, func(_, _ []byte) {
		go func() {
			defer close(done)
			table.Begin(2)
			table.Put([]Write{{Key: []byte("b"), Value: []byte("2"), Ref: Ref{Shard: 1}}})
			table.End()
			var s Snapshot
			table.Snapshot(&s, 2)
			defer s.Close()
			if value, _ := s.Get(1, []byte("b"), 0); string(value) != "2" {
				t.Errorf("the other shard has %q", value)
			}
		}()
		select {
		case <-done:
		case <-time.After(time.Minute):
			t.Error("a write and a read of another shard wait for the reader")
		}
	})
	<-done
}

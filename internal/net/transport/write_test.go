package transport

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
)

// Several goroutines send in every way to a peer that reads nothing until they have all returned.
// So the socket fills in the middle of a frame, and the senders and the pump take turns at writing.
func TestSendersNeverWaitForAFullSocketAndKeepTheirOrder(t *testing.T) {
	const framesEach = 1000
	frame := func(sender, n int) []byte {
		return append([]byte{byte(sender)}, bytes.Repeat([]byte{byte(n)}, 3000+n)...)
	}
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := newCluster(t)
			office, steady := newOffice(t, c), testTiming
			steady.stale, steady.silence = time.Hour, time.Hour
			openSteady := func(self cluster.Process) *node {
				if !secure {
					return open(t, c, self, steady)
				}
				ring, err := certs.Open(office.Keys, c.ID, self)
				must(t, err)
				return openWithKeys(t, c, self, steady, ring)
			}
			from, to := openSteady(ash), openSteady(chi)
			from.KeepOpen(cluster.RoleLog, Bulk)
			await(t, "the connection", func() bool { return from.peer(chi).out[Bulk].writer.Load() != nil })

			batch := from.NewBatch()
			ways := []func(cluster.Process, Lane, []byte) bool{from.Send, from.Send, from.SendInBackground, batch.Send}
			var senders sync.WaitGroup
			for sender, send := range ways {
				senders.Go(func() {
					for n := range framesEach {
						if !send(chi, Bulk, frame(sender, n)) {
							t.Errorf("frame %d was refused", n)
						}
					}
				})
			}
			senders.Wait()
			batch.Flush()

			to.Serve(to.keep)
			await(t, "the frames", func() bool { return len(to.received()) == len(ways)*framesEach })
			next := make([]int, len(ways))
			for _, got := range to.received() {
				if sender := int(got[0]); !bytes.Equal(got, frame(sender, next[sender])) {
					t.Fatalf("frame %d of sender %d is missing or wrong", next[sender], sender)
				}
				next[got[0]]++
			}
		})
	}
}

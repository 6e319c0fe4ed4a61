package lognode

import (
	"testing"
	"testing/synctest"
)

func TestAConnectionHasOneLargeInputInAnInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &leadership{ended: make(chan struct{}), requests: make(chan input, inboxSize)}
		defer close(r.ended)
		go func() {
			for r.put(r.requests, input{size: largeInput + 1}) {
			}
		}()
		for range 3 {
			if synctest.Wait(); len(r.requests) != 1 {
				t.Fatalf("%d are waiting", len(r.requests))
			}
			(<-r.requests).take()
		}
	})
}

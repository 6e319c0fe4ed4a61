package socket

import "testing"

func TestACallThatBlocksHoldsUpNoOther(t *testing.T) {
	blocked, done := make(chan struct{}), make(chan string)
	defer close(blocked)
	Each([]string{"blocks", "blocks", "a", "blocks", "b"}, func(name string) {
		if name == "blocks" {
			<-blocked
		} else {
			done <- name
		}
	})
	if got := <-done + <-done; got != "ab" && got != "ba" {
		t.Errorf("done: %s", got)
	}
}

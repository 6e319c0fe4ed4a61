package ports

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"
)

func TestTestsThatNeedSeveralRangesAllFinish(t *testing.T) {
	dir, err := os.MkdirTemp("", "ports") // t.TempDir is too long for the name of a socket
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	endpoint = func(port int) (string, string) { return "unix", fmt.Sprint(dir, "/", port) }

	var tests sync.WaitGroup
	for i := range ranges + 4 {
		tests.Go(func() {
			t.Run(fmt.Sprint(i), func(t *testing.T) {
				bases := map[int]bool{Reserve(t): true}
				time.Sleep(300 * time.Millisecond) // so that the others take theirs
				for range 3 {
					bases[Reserve(t)] = true
				}
				if len(bases) != 4 {
					t.Errorf("its ranges begin at %v", bases)
				}
			})
		})
	}
	tests.Wait()
}

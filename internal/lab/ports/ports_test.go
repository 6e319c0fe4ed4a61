package ports

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func TestTestsThatNeedSeveralRangesAllFinish(t *testing.T) {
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

package sched

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAheadYieldsInOrderFromARingOfOneMoreThanItsDepth(t *testing.T) {
	for depth := range 4 {
		for count := range 12 {
			synctest.Test(t, func(t *testing.T) {
				ring := make([]int, depth+1)
				var got, want []int
				for i := range Ahead(count, depth, func(i int) {
					time.Sleep(time.Duration(i*7%5) * time.Second)
					ring[i%len(ring)] = i
				}) {
					time.Sleep(3 * time.Second)
					got, want = append(got, ring[i%len(ring)]), append(want, len(want))
				}
				if len(got) != count || !slices.Equal(got, want) {
					t.Errorf("%d numbers at a depth of %d came as %v", count, depth, got)
				}
			})
		}
	}
}

func TestAheadPreparesBesideTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		for range Ahead(10, 2, func(int) { time.Sleep(2 * time.Second) }) {
			time.Sleep(time.Second)
		}
		if took := time.Since(began); took != 12*time.Second {
			t.Errorf("it took %v, and should have waited only for the first number", took)
		}
	})
}

func TestAheadLeavesNothingRunningAfterABreak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var prepared atomic.Int32
		for range Ahead(10, 2, func(i int) {
			time.Sleep(time.Duration(i) * time.Second)
			prepared.Add(1)
		}) {
			break
		}
		if n := prepared.Load(); n != 3 {
			t.Errorf("%d numbers were prepared, want the first and the two after it", n)
		}
	})
}

package lognode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

func TestBatchesAreListedSideBySideAndDeliveredInOrder(t *testing.T) {
	simtest.Run(t, testBatchesAreListedSideBySideAndDeliveredInOrder)
}

func testBatchesAreListedSideBySideAndDeliveredInOrder(t *testing.T) {
	const rounds = 3
	l, began := newLister(), time.Now()
	var delivered []int
	for n := range rounds * listedAtOnce {
		l.start(func() input {
			time.Sleep(time.Second >> (n % listedAtOnce)) // in each round, the first batch takes longest
			return input{size: n}
		}, func(in input) { delivered = append(delivered, in.size) })
	}
	if l.wait(); l.busy() || len(delivered) != rounds*listedAtOnce || !slices.IsSorted(delivered) {
		t.Errorf("the batches were delivered as %v", delivered)
	}
	if took := time.Since(began); took != rounds*time.Second {
		t.Errorf("%d rounds of a second each took %v", rounds, took)
	}
}

func TestLargeAndSmallBatchesRunInOrderThoughEachIsSentOnce(t *testing.T) {
	simtest.Run(t, testLargeAndSmallBatchesRunInOrderThoughEachIsSentOnce)
}

func testLargeAndSmallBatchesRunInOrderThoughEachIsSentOnce(t *testing.T) {
	r := newRig(t, 1<<30, "ash")
	r.start(r.cluster.Processes()...)
	stream, left := r.register(1), int64(1_000_000)
	r.write(stream, 1, fmt.Sprint("OPEN alice ", left))
	r.write(stream, 2, "OPEN bob 0")

	wanted := map[uint64]int64{} // what alice has after each batch
	for i, commands := range slices.Repeat([]int{8 * manyCommands, 1, manyCommands, 2, 1}, 4) {
		batch := &wire.Batch{Stream: stream, Number: uint64(3 + i)}
		for range commands {
			left--
			batch.Commands = append(batch.Commands, parse(fmt.Sprint("TRANSFER ", left, " alice bob 1")))
		}
		wanted[batch.Number] = left
		send(r.gateway, "ash/log", transport.Bulk, batch)
	}
	for deadline := time.After(patience); len(wanted) > 0; {
		select {
		case m := <-r.inbox:
			if answer, ok := m.(*wire.Replies); ok && wanted[answer.Number] != 0 {
				if got := answer.Replies[len(answer.Replies)-1]; got.Int != wanted[answer.Number] {
					t.Fatalf("batch %d ends with %+v, and not with %d", answer.Number, got, wanted[answer.Number])
				}
				delete(wanted, answer.Number)
			}
		case <-deadline:
			t.Fatalf("these batches have no answer: %v", wanted)
		}
	}
}

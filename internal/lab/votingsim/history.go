package votingsim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

// An operation is one client's write or read of the one register that the
// simulated database holds. With a single register every operation constrains
// every other, which is the hardest case for linearizability.
type operation struct {
	client   quorum.Host
	write    bool
	value    uint64 // written, or read; each write has its own, and 0 is the first value
	called   time.Duration
	answered time.Duration // 0 if the client never learned the outcome
	floor    logpos.Index  // the newest version that any client had seen at the call

	// Of a read:
	round uint64
	fence logpos.Term // the latest in which a leader had served at the call
}

// A history is what the clients saw.
type history struct {
	operations []*operation
	newest     logpos.Index
}

func (h *history) call(now time.Duration, client quorum.Host, write bool) *operation {
	op := &operation{client: client, write: write, called: now, floor: h.newest}
	h.operations = append(h.operations, op)
	if write {
		op.value = uint64(len(h.operations))
	}
	return op
}

// answer records an outcome. The version is the log index of the write that
// was made or seen. Ordering operations by version is a linearization exactly
// if none falls below one that was answered before it was called.
func (h *history) answer(now time.Duration, op *operation, value uint64, version logpos.Index) error {
	op.answered, op.value = now, value
	h.newest = max(h.newest, version)
	switch {
	case op.write && version <= op.floor:
		return fmt.Errorf("a write from %s took effect at %d, though a client had seen %d before it was sent",
			placeNames[op.client], version, op.floor)
	case version < op.floor:
		return fmt.Errorf("a read at %s saw the write at %d, though a client had seen %d before it was sent",
			placeNames[op.client], version, op.floor)
	}
	return nil
}

// linearizable asks Porcupine, which goes by values and times alone and so
// takes nobody's word for the order of the log.
//
// Its search is exponential in the operations that overlap, and dozens pile up
// in a stall. So it gets what clients that waited for each answer would have
// seen, with the writes that those reads saw. Leaving out reads, and writes that
// no remaining read saw, cannot make a linearizable history look otherwise.
func (h *history) linearizable() bool {
	var busyUntil [hostSlots]time.Duration
	ends := map[*operation]time.Duration{}
	note := func(op *operation, end time.Duration) {
		ends[op] = min(end, cmp.Or(ends[op], end), cmp.Or(op.answered, end))
	}
	for _, op := range h.operations {
		if op.answered == 0 || op.called < busyUntil[op.client] {
			continue
		}
		busyUntil[op.client] = op.answered
		note(op, op.answered)
		if !op.write && op.value != 0 {
			write := h.operations[op.value-1]
			note(write, max(write.called, op.answered)) // it had taken effect by then
		}
	}
	var operations []porcupine.Operation
	for _, op := range h.operations {
		if end, kept := ends[op]; kept {
			operations = append(operations, porcupine.Operation{Input: op, Call: int64(op.called), Return: int64(end)})
		}
	}
	return porcupine.CheckOperations(registerFor(operations), operations)
}

// registerFor gives a register that takes a write only once every read of its present value has been placed.
// No value is written twice, so every valid order does that anyway. Porcupine then sees a wrong choice at once,
// and does not first try each subset of the writes that piled up in a stall.
func registerFor(operations []porcupine.Operation) porcupine.Model {
	type register struct {
		value     uint64
		readsLeft int
	}
	reads := map[uint64]int{}
	for _, each := range operations {
		if op := each.Input.(*operation); !op.write {
			reads[op.value]++
		}
	}
	return porcupine.Model{
		Init: func() any { return register{0, reads[0]} },
		Step: func(state, input, _ any) (bool, any) {
			now, op := state.(register), input.(*operation)
			if op.write {
				return now.readsLeft == 0, register{op.value, reads[op.value]}
			}
			return op.value == now.value, register{now.value, now.readsLeft - 1}
		},
	}
}

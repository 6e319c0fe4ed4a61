package sequencer

import "holdout/internal/engine"

// Swap is a compare-and-set on the layout's record: see engine.Executor.SwapLayout.
type Swap struct {
	Version uint64
	Layout  []byte
	// Done is given the layout that is recorded afterwards, once that is released.
	// It must not block, and is never called if the term ends first.
	Done func(recorded []byte)

	recorded []byte
}

// SwapLayout queues a swap. A Step must follow.
func (s *Sequencer) SwapLayout(swap *Swap) { s.enqueue(0, &job{queue: &queue{swap: swap}}) }

func missingForSwap(view engine.View) [][]byte {
	if _, fetched := view.Lookup(engine.LayoutKey()); fetched {
		return nil
	}
	return [][]byte{engine.LayoutKey()}
}

// runSwap makes an entry even if it only reads: what it saw may not be released yet.
func (s *Sequencer) runSwap(swap *Swap) {
	swap.recorded = s.executor.SwapLayout(swap.Version, swap.Layout)
	s.open.swaps, s.timeIsDue = append(s.open.swaps, swap), true
}

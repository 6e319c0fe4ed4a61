package backuprepo

import (
	"context"
	"sync"
)

const (
	// transfersAtOnce bounds the large objects that a reader has in memory.
	transfersAtOnce = 4
	// requestsAtOnce is for small objects and deletions, whose time is all round trips.
	requestsAtOnce = 16
)

// inOrder runs fetch on up to width items at once, and hands the results to use in the order of the items. It stops at the first error.
func inOrder[Item, Result any](ctx context.Context, items []Item, width int, fetch func(context.Context, Item) (Result, error), use func(Item, Result) error) error {
	type outcome struct {
		result Result
		err    error
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []chan outcome
	for i, item := range items {
		for len(queue) < width && i+len(queue) < len(items) {
			next, done := items[i+len(queue)], make(chan outcome, 1)
			queue = append(queue, done)
			running.Go(func() {
				result, err := fetch(ctx, next)
				done <- outcome{result, err}
			})
		}
		first := <-queue[0]
		if queue = queue[1:]; first.err == nil {
			first.err = use(item, first.result)
		}
		if first.err != nil {
			return first.err
		}
	}
	return nil
}

// counter returns a function that reports one more of total steps to r.Progress.
func (r *Repository) counter(total int) func() {
	done := 0
	return func() {
		if done++; r.Progress != nil {
			r.Progress(done, total)
		}
	}
}

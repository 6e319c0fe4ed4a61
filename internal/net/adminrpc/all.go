package adminrpc

import (
	"sync"

	"holdout/internal/cluster"
)

// FromAll asks the processes all at once, and leaves out those that fail.
func FromAll[Answer any](processes []cluster.Process, ask func(cluster.Process) (Answer, error)) map[cluster.Process]Answer {
	answers := map[cluster.Process]Answer{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range processes {
		asking.Go(func() {
			if answer, err := ask(p); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[p] = answer
			}
		})
	}
	asking.Wait()
	return answers
}

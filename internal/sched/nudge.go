package sched

// Nudge wakes the goroutine that waits on a channel of capacity one.
func Nudge(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

package admission

// AwaitsSyncs reports that the leader's word for a write's floor is far above the shortest latency.
// That word then counts a slow disk which every write needs.
func (w *Window) AwaitsSyncs() bool { return w.lowest != 0 && w.network > w.lowest+w.Target }

// AllowForSyncs puts the horizon at such a floor. The wait for a disk's syncs varies as a queue does, but no window cures it.
func (w *Window) AllowForSyncs() {
	if w.AwaitsSyncs() {
		w.inherent = max(w.inherent, w.network*3/4)
	}
}

package process

// A cluster file gives every machine the same settings. A process that kept to one that is too large for its own would be
// killed each time that its caches had filled, and all copies fill alike. So it takes what fits, which only makes it slower.

// logOwnBytes is about what a log needs besides log_memory.
const logOwnBytes = 1 << 30

// StoreMemory is the setting store_memory, or less if that does not fit. It leaves a sixteenth to the kernel.
func (c Config) StoreMemory() int64 {
	return c.fit(c.Layout.Current().Settings.StoreMemoryBytes, c.MemoryBytes-c.MemoryBytes/16)
}

// LogMemory is the setting log_memory, or less if that does not fit.
func (c Config) LogMemory() int64 {
	return c.fit(c.Layout.Current().Settings.LogMemoryBytes, max(c.MemoryBytes-logOwnBytes, c.MemoryBytes/4))
}

func (c Config) fit(setting, room int64) int64 {
	if c.MemoryBytes == 0 {
		return setting
	}
	return min(setting, room)
}

package admission

import (
	"maps"
	"sync"
	"time"
)

// Cooldowns are the times until which hosts may send no huge command. They have a lock of their own, which is taken after the shard's.
type Cooldowns struct {
	mutex sync.Mutex
	until map[Host]time.Duration
}

// Resting reports that a host's last rest has yet to end.
func (all *Cooldowns) Resting(host Host, now time.Duration) bool {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	return all.until[host] > now
}

// Begin starts a host's next rest, unless its last has yet to end.
func (all *Cooldowns) Begin(host Host, now, length time.Duration) bool {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.until[host] > now {
		return false
	}
	if all.until == nil {
		all.until = map[Host]time.Duration{}
	}
	maps.DeleteFunc(all.until, func(_ Host, until time.Duration) bool { return until <= now })
	all.until[host] = now + length
	return true
}

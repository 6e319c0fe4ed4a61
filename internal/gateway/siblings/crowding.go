package siblings

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

// CrowdedFor is how long Sentinel avoids a gateway after it last lacked room. Clients that
// move close their connections, so going by the room of the moment would send them straight back.
const CrowdedFor = time.Minute

// EveryHost stands for all hosts at once.
var EveryHost netip.Addr

// Crowding remembers the hosts for which the gateway lately had no connection to spare.
// They are few, since a host is singled out only if it has a large share of the connections.
type Crowding struct {
	mutex sync.Mutex
	at    map[netip.Addr]time.Duration
}

// Note is for when a connection of the host, or of EveryHost, would be refused.
func (c *Crowding) Note(host netip.Addr, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.at == nil {
		c.at = map[netip.Addr]time.Duration{}
	}
	c.forget(now)
	c.at[host] = now
}

// Recent tells whether the gateway lacked room for every host, and which hosts it singled out.
// A host that Sentinel sends elsewhere is no longer refused here, so its room is looked at.
func (c *Crowding) Recent(now time.Duration, hasRoom func(netip.Addr) bool) (full bool, fullFor []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for host := range c.at {
		if host != EveryHost && !hasRoom(host) {
			c.at[host] = now
		}
	}
	c.forget(now)
	for host := range c.at {
		if host == EveryHost {
			full = true
		} else {
			fullFor = append(fullFor, host.Unmap().String())
		}
	}
	return full, fullFor
}

func (c *Crowding) forget(now time.Duration) {
	maps.DeleteFunc(c.at, func(_ netip.Addr, at time.Duration) bool { return now-at >= CrowdedFor })
}

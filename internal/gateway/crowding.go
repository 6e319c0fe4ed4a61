package gateway

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

// crowdedFor is how long Sentinel avoids a gateway after it last lacked room. Clients that
// move close their connections, so going by the room of the moment would send them straight back.
const crowdedFor = time.Minute

// everyHost stands for all hosts at once.
var everyHost netip.Addr

// crowding remembers the hosts for which the gateway lately had no connection to spare.
// They are few, since a host is singled out only if it has a large share of the connections.
type crowding struct {
	mutex sync.Mutex
	at    map[netip.Addr]time.Duration
}

func (c *crowding) note(host netip.Addr, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.at == nil {
		c.at = map[netip.Addr]time.Duration{}
	}
	c.forget(now)
	c.at[host] = now
}

// recent tells whether the gateway lacked room for every host, and which hosts it singled out.
// A host that Sentinel sends elsewhere is no longer refused here, so its room is looked at.
func (c *crowding) recent(now time.Duration, hasRoom func(netip.Addr) bool) (full bool, fullFor []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for host := range c.at {
		if host != everyHost && !hasRoom(host) {
			c.at[host] = now
		}
	}
	c.forget(now)
	for host := range c.at {
		if host == everyHost {
			full = true
		} else {
			fullFor = append(fullFor, host.Unmap().String())
		}
	}
	return full, fullFor
}

func (c *crowding) forget(now time.Duration) {
	maps.DeleteFunc(c.at, func(_ netip.Addr, at time.Duration) bool { return now-at >= crowdedFor })
}

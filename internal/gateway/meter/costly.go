package meter

import (
	"maps"
	"net"
	"sync"
	"time"

	"holdout/internal/api/gatewayapi"
)

const (
	// A client is named once its commands have waited noticeWait in all, within one or two periods.
	noticeWait, NoticePeriod = time.Second, 5 * time.Second
	// maxCostlyClients bounds what clients with ever new names can make a gateway remember.
	maxCostlyClients = 1024
)

// CostlyClients finds the client that asks most of those that have to wait. It has a lock of its own, which is taken after the shard's.
type CostlyClients struct {
	mutex   sync.Mutex
	periods [2]map[clientAt]*tab // the present one, and the one before
	began   time.Duration        // the present one
}

type clientAt struct {
	gatewayapi.Client
	host string
}

type tab struct {
	gatewayapi.CostlyClient
	since  time.Duration
	bytes  int
	waited time.Duration
}

// Add notes that a connection has been charged so many bytes, and has waited so long for them until now.
func (c *CostlyClients) Add(client gatewayapi.CostlyClient, bytes int, waited, now time.Duration) {
	report := tab{CostlyClient: client, since: now - waited, bytes: bytes, waited: waited}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.turn(now)
	host, _, _ := net.SplitHostPort(report.Address)
	who := clientAt{report.Client, host}
	if len(c.periods[0]) >= maxCostlyClients && c.periods[0][who] == nil {
		who.Name = ""
	}
	if old := c.periods[0][who]; old != nil {
		report.since, report.bytes, report.waited = min(old.since, report.since), old.bytes+report.bytes, old.waited+report.waited
	}
	c.periods[0][who] = &report
}

func (c *CostlyClients) turn(now time.Duration) {
	switch age := now - c.began; {
	case age >= 2*NoticePeriod || c.periods[0] == nil:
		c.periods, c.began = [2]map[clientAt]*tab{{}, {}}, now
	case age >= NoticePeriod:
		c.periods, c.began = [2]map[clientAt]*tab{{}, c.periods[0]}, c.began+NoticePeriod
	}
}

// Worst is nil if no client has waited long.
func (c *CostlyClients) Worst(now time.Duration) (worst *gatewayapi.CostlyClient) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.turn(now)
	tabs := maps.Clone(c.periods[1])
	maps.Copy(tabs, c.periods[0])
	for who, latest := range tabs {
		sum := *latest
		if old := c.periods[1][who]; old != nil && old != latest {
			sum.since, sum.bytes, sum.waited = old.since, sum.bytes+old.bytes, sum.waited+old.waited
		}
		sum.BytesPerSecond = int64(float64(sum.bytes) / max(now-sum.since, time.Second).Seconds())
		if sum.waited >= noticeWait && (worst == nil || sum.BytesPerSecond > worst.BytesPerSecond) {
			worst = &sum.CostlyClient
		}
	}
	return worst
}

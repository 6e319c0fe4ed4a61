package hoststat

import (
	"slices"
	"time"
)

// Disk has the latest readings of how long a host's syncs take. The zero value is a quick disk.
type Disk struct {
	readings [diskReadings]time.Duration
	next     int
}

// At five a second, diskReadings span a second. That is five times as long as a reading takes to reach another site.
const diskReadings = 6

// Add replaces the oldest reading.
func (d *Disk) Add(sync time.Duration) { d.readings[d.next], d.next = sync, (d.next+1)%diskReadings }

// Best is the shortest of the readings.
func (d *Disk) Best() time.Duration { return slices.Min(d.readings[:]) }

// Worst is the longest of the readings.
func (d *Disk) Worst() time.Duration { return slices.Max(d.readings[:]) }

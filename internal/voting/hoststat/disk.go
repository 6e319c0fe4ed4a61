package hoststat

import (
	"slices"
	"time"
)

// Disk has the latest readings of how long a host's syncs take. The zero value is a quick disk.
type Disk struct {
	readings, means [diskReadings]time.Duration
	next            int

	sum, samples time.Duration // since the last reading
}

// At five a second, diskReadings span a second. That is five times as long as a reading takes to reach another site.
const diskReadings = 6

// Sample counts towards Mean. It should be called far more often than Add, which could fall in step with a quota.
func (d *Disk) Sample(sync time.Duration) { d.sum, d.samples = d.sum+sync, d.samples+1 }

// Add replaces the oldest reading.
func (d *Disk) Add(sync time.Duration) {
	d.Sample(sync)
	d.readings[d.next], d.means[d.next] = sync, d.sum/d.samples
	d.next, d.sum, d.samples = (d.next+1)%diskReadings, 0, 0
}

// Best is the shortest of the readings.
func (d *Disk) Best() time.Duration { return slices.Min(d.readings[:]) }

// Worst is the longest of the readings.
func (d *Disk) Worst() time.Duration { return slices.Max(d.readings[:]) }

// Mean is that of the samples. It shows a disk that is out of bytes or operations, whose syncs may be quick between its stalls.
func (d *Disk) Mean() (mean time.Duration) {
	for _, m := range d.means {
		mean += m / diskReadings
	}
	return mean
}

package admission

import "time"

// floorMemory is how long the shortest round trip of a path counts, at the least.
const floorMemory = 15 * time.Second

// DelayMeter tells how much longer a path's answers take than they do at best.
type DelayMeter struct {
	floors   [2]time.Duration // the shortest in this period of floorMemory, and in the one before; zero for none
	began    time.Duration    // this period
	total    time.Duration    // of the samples since the last reading
	shortest time.Duration    // of them
	samples  int
}

func (d *DelayMeter) Observe(sample, now time.Duration) {
	if now-d.began > floorMemory {
		d.floors, d.began = [2]time.Duration{0, d.floors[0]}, now
	}
	for i, floor := range d.floors {
		if floor == 0 || sample < floor {
			d.floors[i] = sample
		}
	}
	if d.samples == 0 || sample < d.shortest {
		d.shortest = sample
	}
	d.total, d.samples = d.total+sample, d.samples+1
}

// Delays are over a path's floor. A pause raises the mean, but only a standing queue delays every answer.
type Delays struct{ Mean, Standing time.Duration }

// Read covers the time since it was last called. The oldest unanswered request counts too.
func (d *DelayMeter) Read(oldest time.Duration) Delays {
	mean, shortest := oldest, oldest
	if d.samples > 0 {
		mean, shortest = max(d.total/time.Duration(d.samples), oldest), d.shortest
	}
	if d.total, d.samples = 0, 0; d.floors[1] == 0 {
		return Delays{}
	}
	return Delays{mean - d.floors[1], shortest - d.floors[1]}
}

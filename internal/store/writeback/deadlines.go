package writeback

// A Deadline is the time at which a record in the lists comes due.
type Deadline struct {
	Due int64
	Ref Ref
}

// Deadlines is a binary heap with the earliest first. Package container/heap would allocate for each element.
type Deadlines []Deadline

// Earliest returns the first deadline of a heap that is not empty.
func (h Deadlines) Earliest() Deadline { return h[0] }

// Push adds a deadline.
func (h *Deadlines) Push(d Deadline) {
	*h = append(*h, d)
	all, i := *h, len(*h)-1
	for ; i > 0 && all[(i-1)/2].Due > d.Due; i = (i - 1) / 2 {
		all[i] = all[(i-1)/2]
	}
	all[i] = d
}

// Pop removes the earliest deadline, and returns it.
func (h *Deadlines) Pop() Deadline {
	all, n := *h, len(*h)-1
	earliest, last, i := all[0], all[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && all[child+1].Due < all[child].Due {
			child++
		}
		if all[child].Due >= last.Due {
			break
		}
		all[i], i = all[child], child
	}
	all[i], *h = last, all[:n]
	return earliest
}

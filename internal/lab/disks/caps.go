package disks

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// Caps bound a disk's throughput, as a cloud's volumes do. Reads and writes share them, and zero means no cap.
//
// The kernel counts the bytes that a process reads from and writes to real disks, so cached reads are free, and so is
// all of a folder in memory (tmpfs). Those bytes join one queue, and a sync returns once the queue has passed them.
// A read is only known to have missed the cache afterwards, so the thread's next read waits in its place.
// With Disk.OnlySyncs no read waits, though its bytes still hold up the syncs.
type Caps struct {
	BytesPerSecond      int64
	OperationsPerSecond int64 // each call that waits takes one, and another for each operationBytes
}

// operationBytes is the most that Amazon's volumes count as one operation.
const operationBytes = 256 << 10

func (c Caps) String() string {
	var parts []string
	if c.BytesPerSecond > 0 {
		parts = append(parts, fmt.Sprintf("%.3g MiB/s", float64(c.BytesPerSecond)/(1<<20)))
	}
	if c.OperationsPerSecond > 0 {
		parts = append(parts, fmt.Sprintf("%d operations a second", c.OperationsPerSecond))
	}
	if parts == nil {
		return "not capped"
	}
	return "capped at " + strings.Join(parts, " and ")
}

// cost is how long one call with so many bytes occupies the disk.
func (c Caps) cost(bytes int64) time.Duration {
	seconds := func(amount, rate int64) float64 {
		if rate == 0 {
			return 0
		}
		return float64(amount) / float64(rate)
	}
	return time.Duration(max(seconds(bytes, c.BytesPerSecond), seconds(1+bytes/operationBytes, c.OperationsPerSecond)) * float64(time.Second))
}

// A queue is the state of a disk under one setting of its caps.
type queue struct {
	Caps
	empty   time.Time        // when the disk will have done all that it was given
	counted map[string]int64 // the last value of each of the kernel's counts
}

// Cap is in force at once, whatever the state, and empties the queue. Bytes count from the process's next call on.
func (d *Disk) Cap(caps Caps) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue = nil
	if caps != (Caps{}) {
		d.queue = &queue{Caps: caps, counted: map[string]int64{}}
	}
	d.decideAgain()
}

// delay adds a call to the queue, and says how long it must wait.
func (q *queue) delay(c call) time.Duration {
	if q == nil || !c.syncs() && !c.flushes() && !(c.reads() && q.missedCache(c)) {
		return 0
	}
	read, written := diskBytes(fmt.Sprintf("/proc/%d/io", c.thread))
	if now := time.Now(); q.empty.Before(now) {
		q.empty = now
	}
	q.empty = q.empty.Add(q.cost(q.growth(fmt.Sprint("process ", c.listener), read+written)))
	return time.Until(q.empty)
}

func (q *queue) missedCache(c call) bool {
	path := fmt.Sprintf("/proc/%d/task/%[1]d/io", c.thread)
	read, _ := diskBytes(path)
	return q.growth(path, read) > 0
}

// growth is zero for a count that is new, or that a new process has begun again.
func (q *queue) growth(name string, count int64) int64 {
	before, known := q.counted[name]
	if q.counted[name] = count; !known {
		return 0
	}
	return max(count-before, 0)
}

// diskBytes reads the kernel's counts. They are zero for a process that has ended.
func diskBytes(path string) (read, written int64) {
	text, _ := os.ReadFile(path)
	_, counts, _ := strings.Cut(string(text), "read_bytes:")
	fmt.Sscanf(counts, "%d\nwrite_bytes: %d", &read, &written)
	return read, written
}

package admin

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// and gives "a, b and c".
func and(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	last := len(names) - 1
	if last == 0 {
		return names[0]
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}

// thousands gives "1,234,567".
func thousands(n uint64) string {
	if n < 1000 {
		return strconv.FormatUint(n, 10)
	}
	return fmt.Sprintf("%s,%03d", thousands(n/1000), n%1000)
}

func size(bytes uint64) string {
	amount, units := float64(bytes)/1024, []string{"KiB", "MiB", "GiB", "TiB"}
	for ; amount >= 1024 && len(units) > 1; units = units[1:] {
		amount /= 1024
	}
	return fmt.Sprintf("%.1f %s", amount, units[0])
}

// String gives "42% of 1.5 GiB, at 30.0 MiB/s, 30s left".
func (c Copying) String() string {
	if c.TotalBytes == 0 {
		return fmt.Sprintf("%d partitions to come, and no data yet", c.Partitions)
	}
	progress := fmt.Sprintf("%d%% of %s", min(99, 100*c.DoneBytes/c.TotalBytes), size(c.TotalBytes))
	if c.SecondsLeft == 0 {
		return fmt.Sprintf("%s, %d partitions to come", progress, c.Partitions)
	}
	return fmt.Sprintf("%s, at %s/s, %v left", progress, size(c.BytesPerSecond), time.Duration(c.SecondsLeft)*time.Second)
}

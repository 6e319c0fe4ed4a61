package cluster

import (
	"math"
	"strconv"
	"strings"
	"time"
)

// periodUnits are those that a retention may have besides Go's, the longest first.
var periodUnits = []struct {
	suffix string
	length time.Duration
}{{"y", 365 * 24 * time.Hour}, {"d", 24 * time.Hour}}

// ParsePeriod reads for how long something is kept: a duration of Go's, or a whole number of days or years, as in 400d and 7y.
func ParsePeriod(text string) (period time.Duration, ok bool) {
	for _, unit := range periodUnits {
		if digits, found := strings.CutSuffix(text, unit.suffix); found {
			n, err := strconv.ParseUint(digits, 10, 63)
			return time.Duration(n) * unit.length, err == nil && n <= uint64(math.MaxInt64/unit.length)
		}
	}
	period, err := time.ParseDuration(text)
	return period, err == nil
}

// FormatPeriod reverses ParsePeriod, with the longest unit that is exact.
func FormatPeriod(period time.Duration) string {
	for _, unit := range periodUnits {
		if period > 0 && period%unit.length == 0 {
			return strconv.FormatInt(int64(period/unit.length), 10) + unit.suffix
		}
	}
	return period.String()
}

package cluster

import (
	"strconv"
	"strings"
)

// bytesPerMbit is the bytes a second in the unit in which links are sold.
const bytesPerMbit = 1_000_000 / 8

// formatRate spells bytes a second, and rounds them down to a whole unit.
func formatRate(rate uint64) string { return strconv.FormatUint(rate/bytesPerMbit, 10) + "Mbit/s" }

func parseRate(text string) (uint64, bool) {
	for unit, bytes := range map[string]uint64{"Mbit/s": bytesPerMbit, "Gbit/s": 1000 * bytesPerMbit} {
		digits, hasUnit := strings.CutSuffix(text, unit)
		if n, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 20); hasUnit && err == nil {
			return n * bytes, true
		}
	}
	return 0, false
}

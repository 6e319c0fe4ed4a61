// Package topology is the demo's map: five sites and three entry points across
// the United States, and the round trips between them.
package topology

import (
	"fmt"
	"slices"
	"time"
)

// Sites names the sites in rank order.
func Sites() []string { return []string{"ash", "chi", "dal", "sjc", "sea"} }

// Entries names the entry points.
func Entries() []string { return []string{"nyc", "den", "lax"} }

// roundTripMillis has a row and a column for each site, then each entry point.
var roundTripMillis = [8][8]time.Duration{
	{0, 18, 30, 62, 66, 6, 38, 60},  // ash
	{18, 0, 22, 48, 44, 18, 20, 46}, // chi
	{30, 22, 0, 38, 48, 36, 16, 32}, // dal
	{62, 48, 38, 0, 18, 66, 26, 10}, // sjc
	{66, 44, 48, 18, 0, 62, 28, 26}, // sea
	{6, 18, 36, 66, 62, 0, 42, 64},  // nyc
	{38, 20, 16, 26, 28, 42, 0, 28}, // den
	{60, 46, 32, 10, 26, 64, 28, 0}, // lax
}

var places = slices.Concat(Sites(), Entries())

// RoundTrip is the time from place a to place b and back.
func RoundTrip(a, b string) time.Duration {
	row, column := slices.Index(places, a), slices.Index(places, b)
	if row < 0 || column < 0 {
		panic(fmt.Sprintf("topology: no link between %q and %q", a, b))
	}
	return roundTripMillis[row][column] * time.Millisecond
}

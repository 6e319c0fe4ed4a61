// Package topology is the demo's map: five sites and three entry points across
// the United States, and the round trips between them.
package topology

import (
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"time"
)

// Sites names the sites in rank order.
func Sites() []string { return []string{"ash", "chi", "dal", "sjc", "sea"} }

// Entries names the entry points.
func Entries() []string { return []string{"nyc", "den", "lax"} }

// Region is a group of places that fail together.
type Region struct {
	Name  string
	Sites []string // twins, if there are two
	Entry string   // which has only a witness if the region has no site
}

// Regions is the map of the demo that has regions. Any one of the first three can be the last, because
// each has a gateway, and the witness in the fourth breaks the tie between any two.
func Regions() []Region {
	return []Region{
		{"east", []string{"ash", "ash-b"}, "nyc"},
		{"central", []string{"chi", "chi-b"}, "den"},
		{"west", []string{"sjc", "sjc-b"}, "lax"},
		{"south", nil, "dal"},
	}
}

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

// RoundTrip is the time from place a to place b and back. For a place that was
// added to the demo, it follows from the distance. A name such as ash-b is in the same city as ash.
func RoundTrip(a, b string) time.Duration {
	if a == b {
		return 0
	}
	if a, b = cityOf(a), cityOf(b); a == b {
		return time.Millisecond
	}
	if row, column := slices.Index(places, a), slices.Index(places, b); row >= 0 && column >= 0 {
		return roundTripMillis[row][column] * time.Millisecond
	}
	const kmPerDegreeNorth, kmPerDegreeWest, kmPerMilli = 111, 87, 64
	p, q := locate(a), locate(b)
	km := math.Hypot((p.north-q.north)*kmPerDegreeNorth, (p.west-q.west)*kmPerDegreeWest)
	return time.Duration(2+math.Round(km/kmPerMilli)) * time.Millisecond
}

func cityOf(place string) string {
	if city, _, _ := strings.Cut(place, "-"); cities[city] != (point{}) {
		return city
	}
	return place
}

type point struct{ north, west float64 }

// cities has the demo's own places, and some that it might gain.
var cities = map[string]point{
	"ash": {39.0, 77.5}, "chi": {41.9, 87.6}, "dal": {32.8, 96.8}, "sjc": {37.3, 121.9}, "sea": {47.6, 122.3},
	"nyc": {40.7, 74.0}, "den": {39.7, 105.0}, "lax": {34.1, 118.2},
	"atl": {33.7, 84.4}, "bos": {42.4, 71.1}, "hou": {29.8, 95.4}, "mia": {25.8, 80.2},
	"msp": {45.0, 93.3}, "pdx": {45.5, 122.7}, "phx": {33.4, 112.1}, "slc": {40.8, 111.9},
}

// locate puts a name that is no city somewhere in the country, the same each time.
func locate(place string) point {
	if p, ok := cities[place]; ok {
		return p
	}
	hash := crc32.ChecksumIEEE([]byte(place))
	return point{north: 32 + float64(hash%14), west: 78 + float64(hash>>8%42)}
}

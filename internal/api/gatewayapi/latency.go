package gatewayapi

// Flow describes the commands that were answered in the last second or so.
type Flow struct {
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"` // interpolated within a bucket
	P99       float64 `json:"p99_ms"`
}

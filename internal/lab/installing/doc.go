// Package installing has only tests, of the release archives and of the Grafana dashboard.
package installing

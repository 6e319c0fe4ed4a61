// Package grafana has only a test, of the dashboard in deploy/grafana.
package grafana

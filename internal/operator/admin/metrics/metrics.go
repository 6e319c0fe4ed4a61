// Package metrics gives a process's status to Prometheus.
//
// Nothing is counted here, and no server knows of this package: a scrape asks for
// the status once, and translates it. So metrics cost the data path nothing, and
// cannot disagree with `holdout status`.
package metrics

import (
	"maps"
	"net/http"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/format"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
	"holdout/internal/stderr"
)

// Handle serves /metrics for a process with the given status.
func Handle(mux *http.ServeMux, cfg process.Config, status func() any) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{cfg, status}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
}

type collector struct {
	cfg    process.Config
	status func() any
}

// Describe declares nothing, since what a log exports depends on whether it leads.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	layout, status := c.cfg.Layout.Current(), c.status()
	s := sink{out: out, labels: prometheus.Labels{"cluster": layout.Name, "process": string(c.cfg.Self)}}
	s.flag("ready", "Whether the process is doing its job, as /readyz says.", admin.Ready(status))
	s.gauge("layout_version", "The version of the layout that the process has, counted from the last forced recovery.", float64(layout.Version-uint64(layout.Era.FirstTerm())))
	build := format.ThisBuild()
	s.with("release", build.Release).with("commit", build.Commit).gauge("build_info", "Always 1; the labels say what the process runs.", 1)
	s.gauge("format_newest", "The latest format that the process's binary speaks.", float64(build.Newest))
	s.gauge("format_active", "The cluster's active format, as far as the process has heard.", float64(layout.Format))
	s.counter("stderr_dropped_lines_total", "Lines that it logged and could not write, because their reader was stalled or gone.", stderr.Dropped())
	s.disk(c.cfg.Dir)
	if keys := c.cfg.Keys.Status(); keys != nil {
		s.gauge("certificate_expiry_timestamp_seconds", "When its certificate, or that of the issuer, expires.", float64(keys.Expires.Unix()))
		s.flag("keys_rejected", "Whether the key files on disk cannot be used, so that older ones still are.", keys.Problem != "")
	}
	switch status := status.(type) {
	case logapi.Status:
		s.log(layout, &status)
	case storeapi.Status:
		s.store(&status)
	case gatewayapi.Status:
		s.gateway(&status)
	case witnessapi.Status:
		s.witness(&status)
	}
}

// sink sends metrics that share some labels.
type sink struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s sink) with(label, value string) sink {
	s.labels = maps.Clone(s.labels)
	s.labels[label] = value
	return s
}

func (s sink) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("holdout_"+name, help, nil, s.labels)
}

func (s sink) gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value)
}

func (s sink) counter(name, help string, value uint64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, float64(value))
}

func (s sink) seconds(name, help string, total float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, total)
}

func (s sink) flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.gauge(name, help, value)
}

// disk gives nothing if the folder's file system cannot be asked.
func (s sink) disk(dir string) {
	var fs syscall.Statfs_t
	if syscall.Statfs(dir, &fs) == nil {
		s.gauge("disk_size_bytes", "Size of the file system that holds the process's folder.", float64(fs.Blocks)*float64(fs.Bsize))
		s.gauge("disk_free_bytes", "Room left in the file system that holds the process's folder.", float64(fs.Bavail)*float64(fs.Bsize))
	}
}

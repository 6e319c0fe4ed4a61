package session

import (
	"slices"
	"strconv"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/glob"
	"holdout/internal/format"
	"holdout/internal/gateway/upstream"
)

// redisConfig says in Redis's terms that every write goes to a log, and that there is one database.
// redis-benchmark and redis_exporter ask.
var redisConfig = [][2]string{{"save", ""}, {"appendonly", "yes"}, {"databases", "1"}}

func (s *session) config(args [][]byte) engine.Reply {
	if len(args) == 3 && lower(args[2]) == "id_window" && !s.transaction.open && !s.learnIDWindow() {
		return engine.Map() // even if a leader is back by now: a window that is too short would make the client stop retrying
	}
	var pairs []engine.Reply
	for _, setting := range slices.Concat(redisConfig, s.idSettings()) {
		matches := func(pattern []byte) bool { return glob.Match([]byte(lower(pattern)), []byte(setting[0])) }
		if slices.ContainsFunc(args[2:], matches) {
			pairs = append(pairs, bulk(setting[0]), bulk(setting[1]))
		}
	}
	return engine.Map(pairs...)
}

// learnIDWindow is for format.Third, in which no leader tells the window, but the gateway takes it from the first answer of a store.
// It reports false if it gave up for want of a leader.
func (s *session) learnIDWindow() bool {
	c := s.connection
	if s.service.IDWindow.Load() != 0 || s.service.Config.Layout.Current().Format != format.Third || s.service.FirstLed.Load() == nil {
		return true
	}
	if c.count > 0 {
		c.await(c.count - 1) // behind a write, the read would be answered by the leader
	}
	read, _ := engine.Parse([][]byte{[]byte("EXISTS"), []byte("id_window")})
	c.stage(&Request{Call: upstream.Call{Command: read, Cost: read.Cost()}, Unasked: true, Optional: true, Bytes: read.Size()})
	c.await(c.count - 1)
	return !c.pipeline.Forwent()
}

// idSettings tells a client for how long it may retry. It leaves id_window out until a leader has told that.
func (s *session) idSettings() [][2]string {
	seconds := func(d time.Duration) string { return strconv.FormatInt(int64(d/time.Second), 10) }
	layout := s.service.Config.Layout.Current()
	// The longest setting of any gateway or store counts, so the cluster keeps ids for at least this gateway's.
	retention := engine.Retention(layout.Settings.IDRetention)
	settings, window := [][2]string{{"id_retention", seconds(retention)}}, time.Duration(s.service.IDWindow.Load())
	if firstLed := s.service.FirstLed.Load(); firstLed != nil && layout.Format < format.Fourth && s.service.surelyBefore(format.Fourth) {
		// No leader tells, and the retention may have had any length before this gateway's setting counted.
		window = max(window, s.service.Config.Clock.Monotonic()-*firstLed)
	}
	if window > 0 {
		settings = append(settings, [2]string{"id_window", seconds(min(window, retention))})
	}
	return settings
}

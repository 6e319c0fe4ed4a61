package session

import (
	"slices"
	"strconv"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/glob"
	"holdout/internal/format"
)

// redisConfig says in Redis's terms that every write goes to a log, and that there is one database.
// redis-benchmark and redis_exporter ask.
var redisConfig = [][2]string{{"save", ""}, {"appendonly", "yes"}, {"databases", "1"}}

func (s *session) config(args [][]byte) engine.Reply {
	var pairs []engine.Reply
	for _, setting := range slices.Concat(redisConfig, s.idSettings()) {
		matches := func(pattern []byte) bool { return glob.Match([]byte(lower(pattern)), []byte(setting[0])) }
		if slices.ContainsFunc(args[2:], matches) {
			pairs = append(pairs, bulk(setting[0]), bulk(setting[1]))
		}
	}
	return engine.Map(pairs...)
}

// idSettings tells a client for how long it may retry, and refund. It leaves id_window out until a leader has told that.
func (s *session) idSettings() [][2]string {
	seconds := func(d time.Duration) string { return strconv.FormatInt(int64(d/time.Second), 10) }
	layout := s.service.Config.Layout.Current()
	// The longest setting of any gateway or store counts, so the cluster keeps ids for at least this gateway's.
	retention := engine.Retention(layout.Settings.IDRetention)
	settings, window := [][2]string{{"id_retention", seconds(retention)}}, time.Duration(s.service.IDWindow.Load())
	if window > 0 {
		settings = append(settings, [2]string{"id_window", seconds(min(window, retention))})
	}
	if _, postings := layout.RetentionSettings(); layout.Format >= format.Fifth {
		settings = append(settings, [2]string{"posting_retention", seconds(engine.Retention(max(postings, retention)))})
	}
	return settings
}

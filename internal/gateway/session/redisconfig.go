package session

import (
	"slices"
	"strconv"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/glob"
)

// redisConfig says in Redis's terms that every write goes to a log, and that there is one database.
// redis-benchmark and redis_exporter ask.
var redisConfig = [][2]string{{"save", ""}, {"appendonly", "yes"}, {"databases", "1"}}

func (s *session) config(args [][]byte) engine.Reply {
	var pairs []engine.Reply
	// The longest setting of any gateway or store counts, so the cluster keeps ids for at least this gateway's.
	retention := engine.Retention(s.service.Config.Layout.Current().Settings.IDRetention)
	own := [][2]string{{"id_retention", strconv.FormatInt(int64(retention/time.Second), 10)}}
	for _, setting := range slices.Concat(redisConfig, own) {
		matches := func(pattern []byte) bool { return glob.Match([]byte(lower(pattern)), []byte(setting[0])) }
		if slices.ContainsFunc(args[2:], matches) {
			pairs = append(pairs, bulk(setting[0]), bulk(setting[1]))
		}
	}
	return engine.Map(pairs...)
}

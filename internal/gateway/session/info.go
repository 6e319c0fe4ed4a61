package session

import (
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"holdout/internal/engine"
)

// info answers INFO, with the fields of Redis's that clients look for, and the gateway's Status.
func (s *session) info(args [][]byte) engine.Reply {
	wanted := func(section string) bool {
		return len(args) == 1 || slices.ContainsFunc(args[1:], func(arg []byte) bool {
			return slices.Contains([]string{strings.ToLower(section), "all", "default", "everything"}, lower(arg))
		})
	}
	sections := slices.Clip(s.freshSections())
	if wanted("Keyspace") {
		writable := slices.Contains(sections[len(sections)-1], "writable:1")
		sections = append(sections, keyspaceSection(s.recentKeyCount(writable && !s.transaction.open)))
	}
	s.connection.unpaid += infoCost
	var lines []string
	for _, section := range sections {
		if wanted(section[0]) {
			lines = append(lines, "# "+strings.Join(section, "\r\n")+"\r\n")
		}
	}
	return bulk(strings.Join(lines, "\r\n"))
}

// lastInfo is the status that a connection last waited for, and when it asked for that.
type lastInfo struct {
	sections [][]string
	askedAt  time.Duration
}

// freshSections waits a round trip for a status, and the commands behind it wait too. So once a connection
// has fallen behind, an INFO takes the last status, which was asked for well after that INFO came.
func (s *session) freshSections() [][]string {
	const behind = 250 * time.Millisecond
	c := s.connection
	if s.lastInfo == nil || s.lastInfo.askedAt-c.dates.ofCommand(c.commands.Unparsed(), c.came) < behind {
		askedAt := c.clock.Monotonic()
		// A status takes every shard's mutex several times, so those who ask together share one.
		shared, _, _ := s.service.asking.Do("", func() (any, error) { return s.service.infoSections(), nil })
		s.lastInfo, c.awaitedUntil = &lastInfo{shared.([][]string), askedAt}, c.clock.Monotonic()
	}
	return s.lastInfo.sections
}

func keyspaceSection(count keyCount) []string {
	if count.keys == 0 {
		return []string{"Keyspace"}
	}
	return []string{"Keyspace", fmt.Sprintf("db0:keys=%d,expires=%d,avg_ttl=0", count.keys, count.expiring)}
}

// infoCost is for the wait for a status, which the length of the reply does not show.
const infoCost = 2 << 10

// infoSections gives each section as its title, then its lines. Ours is the last.
func (s *Service) infoSections() [][]string {
	status, writable := s.Status(), 0
	if status.Writable {
		writable = 1
	}
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	field := func(name string, value any) string { return fmt.Sprintf("%s:%v", name, value) }
	return [][]string{
		{"Server", field("redis_version", redisVersion), "redis_mode:standalone", "server_name:holdout", field("process_id", os.Getpid()),
			field("uptime_in_seconds", int((s.Config.Clock.Monotonic() - s.Started).Seconds()))},
		{"Clients", field("connected_clients", status.Connections), field("maxclients", s.Limits.Connections), field("blocked_clients", s.Feed.Blocked())},
		{"Memory", field("used_memory", heap[0].Value.Uint64())},
		{"Persistence", "loading:0"},
		{"Stats", field("total_commands_processed", status.Counts.Commands), field("total_connections_received", s.lastClient.Load())},
		{"Replication", "role:master", "connected_slaves:0"},
		{"Cluster", "cluster_enabled:0"},
		{"Holdout", field("cluster", s.Config.Layout.Current().Name), field("entry", status.Entry), field("leader", status.Leader),
			field("term", status.Term), field("writable", writable), field("reason", status.Reason)},
	}
}

package gateway

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"holdout/internal/engine"
)

// client answers CLIENT. A connection can see and change only itself.
func (s *session) client(args [][]byte) engine.Reply {
	verb := lower(args[1])
	arity, known := map[string]int{"id": 2, "getname": 2, "info": 2, "list": 2, "setname": 3, "setinfo": 4}[verb]
	switch {
	case !known:
		return engine.Error(fmt.Sprintf("ERR unknown subcommand '%.128s'. Try CLIENT ID, GETNAME, SETNAME, SETINFO, INFO or LIST.", args[1]))
	case len(args) != arity:
		return wrongArity("client|" + verb)
	case verb == "id":
		return engine.Integer(s.id)
	case verb == "setname":
		return setLabel(&s.name, "Client names", args[2])
	case verb == "setinfo":
		return s.setInfo(args[2], args[3])
	case verb == "getname" && s.name == "":
		return engine.Nil()
	case verb == "getname":
		return bulk(s.name)
	}
	socket := s.connection.socket
	return bulk(fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 user=%s resp=%d lib-name=%s lib-ver=%s\n",
		s.id, socket.RemoteAddr(), socket.LocalAddr(), s.name, s.user.Name, s.version, s.library, s.libraryVersion))
}

func (s *session) setInfo(attribute, value []byte) engine.Reply {
	switch name := lower(attribute); name {
	case "lib-name":
		return setLabel(&s.library, name, value)
	case "lib-ver":
		return setLabel(&s.libraryVersion, name, value)
	}
	return engine.Error(fmt.Sprintf("ERR Unrecognized option '%.128s'", attribute))
}

func setLabel(label *string, what string, value []byte) engine.Reply {
	if len(value) > engine.MaxNameBytes {
		return engine.Error(fmt.Sprintf("ERR %s may be up to %d bytes", what, engine.MaxNameBytes))
	}
	if bytes.ContainsFunc(value, func(c rune) bool { return c < '!' || c > '~' }) {
		return engine.Error(fmt.Sprintf("ERR %s cannot contain spaces, newlines or special characters.", what))
	}
	*label = string(value)
	return engine.OK
}

// command answers COMMAND.
func (s *session) command(args [][]byte) engine.Reply {
	specs, verb := allSpecs(), "info"
	if len(args) > 1 {
		verb = lower(args[1])
	}
	var items []engine.Reply
	switch {
	case verb == "count":
		return engine.Integer(int64(len(specs)))
	case verb == "docs":
		return engine.Map()
	case verb == "list":
		for _, spec := range specs {
			items = append(items, bulk(spec.Name))
		}
	case verb == "info" && len(args) <= 2:
		for _, spec := range specs {
			items = append(items, describeSpec(spec))
		}
	case verb == "info":
		for _, name := range args[2:] {
			items = append(items, describeNamed(specs, lower(name)))
		}
	default:
		return engine.Error(fmt.Sprintf("ERR unknown subcommand '%.128s'. Try COMMAND COUNT, LIST, INFO or DOCS.", args[1]))
	}
	return engine.Array(items...)
}

func allSpecs() []engine.Spec {
	specs := engine.Specs()
	for _, local := range localCommands {
		if !slices.ContainsFunc(specs, func(s engine.Spec) bool { return s.Name == local.name }) {
			specs = append(specs, engine.Spec{Name: local.name, Arity: local.arity, ReadOnly: true})
		}
	}
	return specs
}

func describeNamed(specs []engine.Spec, name string) engine.Reply {
	for _, spec := range specs {
		if spec.Name == name {
			return describeSpec(spec)
		}
	}
	return engine.Nil()
}

func describeSpec(spec engine.Spec) engine.Reply {
	flag, none := "write", engine.Array()
	if spec.ReadOnly {
		flag = "readonly"
	}
	number := func(n int) engine.Reply { return engine.Integer(int64(n)) }
	return engine.Array(bulk(spec.Name), number(spec.Arity), engine.Array(engine.Status(flag)),
		number(spec.FirstKey), number(spec.LastKey), number(spec.KeyStep),
		none, none, none, none) // access categories, tips, key specifications, subcommands
}

// info answers INFO, with the fields of Redis's that clients look for, and the gateway's Status.
func (s *session) info(args [][]byte) engine.Reply {
	wanted := func(section string) bool {
		return len(args) == 1 || slices.ContainsFunc(args[1:], func(arg []byte) bool {
			return slices.Contains([]string{strings.ToLower(section), "all", "default", "everything"}, lower(arg))
		})
	}
	// A status takes every relay's mutex several times, so those who ask together share one.
	sections, _, _ := s.server.asking.Do("", func() (any, error) { return s.server.infoSections(), nil })
	s.connection.unpaid += infoCost
	var lines []string
	for _, section := range sections.([][]string) {
		if wanted(section[0]) {
			lines = append(lines, "# "+strings.Join(section, "\r\n")+"\r\n")
		}
	}
	return bulk(strings.Join(lines, "\r\n"))
}

// infoCost is for the wait for a status, which the length of the reply does not show.
const infoCost = 2 << 10

// infoSections gives each section as its title, then its lines.
func (s *Server) infoSections() [][]string {
	status, writable := s.Status(), 0
	if status.Writable {
		writable = 1
	}
	field := func(name string, value any) string { return fmt.Sprintf("%s:%v", name, value) }
	return [][]string{
		{"Server", field("redis_version", redisVersion), "redis_mode:standalone", "server_name:holdout", field("process_id", os.Getpid()),
			field("uptime_in_seconds", int((s.cfg.Clock.Monotonic() - s.started).Seconds()))},
		{"Clients", field("connected_clients", status.Connections), field("maxclients", s.limits.connections)},
		{"Persistence", "loading:0"},
		{"Stats", field("total_commands_processed", status.Counts.Commands)},
		{"Replication", "role:master"},
		{"Cluster", "cluster_enabled:0"},
		{"Holdout", field("cluster", s.cfg.Layout.Current().Name), field("entry", status.Entry), field("leader", status.Leader),
			field("term", status.Term), field("writable", writable), field("reason", status.Reason)},
	}
}

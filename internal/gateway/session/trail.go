package session

import (
	"bytes"
	"cmp"
	"net"
	"slices"
	"strings"

	"holdout/internal/auth/users"
	"holdout/internal/engine"
	"holdout/internal/engine/command"
	"holdout/internal/format"
	"holdout/internal/trail"
	"holdout/internal/trail/recorder"
)

// The trail has every reply that is a NOPERM. It is found by its text, where it leaves
// the gateway, so no rule of rights needs to know of the trail. The values of keys are never recorded.

const noperm = "NOPERM "

// isRefusal takes a rendered reply.
func isRefusal(text []byte) bool {
	return len(text) > 0 && text[0] == '-' && bytes.HasPrefix(text[1:], []byte(noperm))
}

// recordRefusal is for a command that the session has refused by itself.
func (s *session) recordRefusal(args [][]byte) {
	c := s.connection
	e := trail.Entry{User: s.recordedName(), Address: c.socket.RemoteAddr().String(), Action: lower(args[0]), Outcome: string(bytes.TrimSpace(c.refusal[1:]))}
	c.refusal = nil
	switch parsed, err := engine.Parse(args); {
	case e.Action == "auth" || e.Action == "hello": // see recordLogin
		return
	case strings.HasPrefix(e.Action, "eval"):
	case err == nil && !parsed.Code().OfMoney():
		e.Arguments = namesIn(parsed)
	default:
		e.Arguments = joined(args[1:])
	}
	s.recordAndSync(e)
}

// recordAndSync keeps the reply back until the entry is on the disk. The refusals of one pipeline share that wait.
func (s *session) recordAndSync(e trail.Entry) {
	if saved := s.service.Config.Trail.Refused(e); !s.connection.commands.Buffered() {
		saved()
	}
}

// recordLogin passes on the reply to an AUTH or a HELLO. It records no unknown name, which may be a secret in the wrong place.
func (s *session) recordLogin(name string, reply engine.Reply) engine.Reply {
	if cfg := s.service.Config; reply.Kind == engine.KindError {
		e := trail.Entry{Address: s.connection.socket.RemoteAddr().String(), Action: "auth", Outcome: string(reply.Text)}
		if cfg.Keys != nil {
			e.User = cfg.Keys.Users().Find(name).Name
		}
		s.recordAndSync(e)
	}
	return reply
}

// RecordNOPERM records the cluster's reply to a request if that is a NOPERM. Of a transaction it names the command that got it. It never waits.
func (r *Request) RecordNOPERM(reply *engine.Reply, record *recorder.Recorder, client net.Conn) {
	if r.Login == nil || r.Page != nil || !engine.IsNOPERM(reply) {
		return
	}
	c := engine.Culprit(r.Command, reply)
	record.Refused(trail.Entry{User: r.Login.User.Name, Address: client.RemoteAddr().String(), Action: cmp.Or(verbs[c.Code()], "account"), Arguments: namesIn(c), Outcome: string(reply.Text)})
}

// verbs names the commands that the cluster can refuse for lack of a right. Their arguments are no longer at hand by then.
// The only other one is ACCOUNT, whose opcode is not exported.
var verbs = map[command.Opcode]string{
	command.OpTransfer: "transfer", command.OpPost: "post", command.OpPostHold: "post", command.OpPostRefund: "post",
	command.OpHold: "hold", command.OpCapture: "capture", command.OpRelease: "release", command.OpAdjust: "adjust",
	command.OpOpen: "open", command.OpAlter: "alter", command.OpLookup: "lookup", command.OpBalance: "balance",
	command.OpWatch: "watch", command.OpResend: "resend", command.OpExec: "exec", command.OpEval: "eval",
	command.OpImportAccount: "import", command.OpImportHold: "import",
}

// namesIn lists the keys, ids and accounts of a command.
func namesIn(c engine.Command) string {
	var names [][]byte
	c.EachPart(func(o command.Operation) {
		for o.Keys.Left > 0 && len(names) < mostWords {
			if key := o.Keys.Bytes(); len(key) > 0 && (o.Code != command.OpEval || key[0] == engine.NamespaceKey) {
				names = append(names, key[1:])
			}
		}
	})
	return joined(names)
}

// mostWords is more than an entry has room for. It spares a refusal the copying of a large command.
const mostWords = 200

func joined(words [][]byte) string {
	var text []byte
	for _, word := range words[:min(len(words), mostWords)] {
		text = append(append(text, ' '), word[:min(len(word), trail.MaxTextBytes)]...)
	}
	return strings.TrimPrefix(string(text), " ")
}

// toolsOfClients are the commands of `holdout` that work through a gateway, and the demo's search. A client can report no other.
var toolsOfClients = []string{"export postings", "export balances", "export totals", "audit", "reconcile", "import", "search"}

// report answers CLIENT REPORT, by which such a tool puts itself into the trail.
func (s *session) report(text []byte) engine.Reply {
	report, ok := trail.ParseReport(string(text))
	cfg := s.service.Config
	e := report.Entry(s.recordedName(), s.connection.socket.RemoteAddr().String())
	switch {
	case cfg.Layout.Current().Format < format.Sixth:
		return engine.NeedsFormat("the trail", format.Sixth)
	case !ok || !slices.Contains(toolsOfClients, report.Action) || s.transaction.open:
		return engine.Error("ERR CLIENT REPORT is for `holdout export`, `audit`, `reconcile` and `import`")
	case report.Action == "import" && report.Outcome == trail.OK && s.user.Role < users.ReadWrite:
		return engine.Error("ERR this user cannot have imported anything")
	case !cfg.Trail.Admits(e):
		return engine.Error("UNAVAILABLE the trail can record no more of this user's actions just now; try again in a minute")
	}
	cfg.Trail.Report(e)
	return engine.OK
}

// recordedName is empty in a cluster without keys, as it is in postings.
func (s *session) recordedName() string { return string(s.signature.User()) }

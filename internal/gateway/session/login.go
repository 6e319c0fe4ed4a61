package session

import (
	"crypto/tls"
	"errors"
	"net"

	"holdout/internal/auth/users"
	"holdout/internal/engine"
	"holdout/internal/engine/rights"
	"holdout/internal/format"
	"holdout/internal/gateway/upstream"
	"holdout/internal/net/preauth"
	"holdout/internal/net/socket"
	"holdout/internal/resp"
)

// What a client may do before it has logged in. With the limits of package preauth on such
// connections and their bytes, these bound the memory and the work that they can cost.
const (
	unauthenticatedCommandBytes = 8 << 10
	unauthenticatedCommands     = 256 // then it is hung up on
	wrongSecrets                = 5   // likewise
)

const (
	errNoLogin      = "NOAUTH Authentication required."
	errHelloNoLogin = "NOAUTH HELLO needs a login first, or one of its own: HELLO 3 AUTH user secret"
	errReadOnly     = "NOPERM this user may only read"
	errListsAll     = "NOPERM this user may read only some accounts, and so may not list them all"
)

// Login is who a session's client is.
type Login struct {
	user      users.User
	admitted  *users.Admitted  // the user as requests carry it; nil if the gateway has no keys
	signature engine.Login     // the user as commands carry it; nil if the gateway has no keys
	Pending   *preauth.Pending // nil if the gateway has no keys
	secured   *tls.Conn        // likewise

	commands int // given before logging in
	failures int // of logins
}

// anyone is the user of a gateway without keys.
var anyone = users.User{Name: "default", Role: users.ReadWrite}

func (l *Login) unauthenticated() bool { return l.user.Role == users.Nobody }

// Secure counts a new client as not yet logged in, and puts it under TLS, if the gateway has keys.
func (s *Service) Secure(raw net.Conn) (net.Conn, Login) {
	if s.Config.Keys == nil {
		return raw, Login{user: anyone}
	}
	pending := s.pending.Enter(raw)
	secured := pending.Secure(s.Config.Keys.Answering(tls.NoClientCert))
	return secured, Login{Pending: pending, secured: secured.Conn}
}

// Handshake reports whether the client can be talked to.
func Handshake(conn net.Conn) bool {
	secure, ok := conn.(socket.TLS)
	if !ok {
		return true
	}
	err := secure.Handshake()
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		plain.Conn.Write(resp.AppendError(nil, "ERR this gateway speaks only TLS"))
	}
	return err == nil
}

// admits reports whether the client may give a command at all, and answers it if not.
// For one who is logged in, that costs a comparison of two pointers.
func (s *session) admits(name []byte) bool {
	ring := s.service.Config.Keys
	switch {
	case ring == nil:
		return true
	case s.unauthenticated():
		local, ok := findLocal(name)
		if ok && (local.name == "auth" || local.name == "hello" || local.name == "quit") {
			return true
		}
		s.reject(errNoLogin)
		return false
	}
	if list := ring.Users(); list != s.admitted.List {
		if s.admitted.LapsedIn(list) {
			s.reject(string(upstream.ReplyLoginLapsed.Text))
			s.quit = true // and with the connection go its MULTI and its WATCHes
			return false
		}
		s.admitted = &users.Admitted{User: s.user, List: list}
	}
	return true
}

// countCommand follows each command, even one that was too large to read.
func (s *session) countCommand() {
	if s.unauthenticated() {
		s.commands++
		s.quit = s.quit || s.commands >= unauthenticatedCommands
	}
}

// authorize returns a command as it must travel for this user and in the active format, or the reason why it may not run.
func (s *session) authorize(command engine.Command) (engine.Command, error) {
	if s.onlyReads() && command.Writes() {
		return command, errors.New(errReadOnly)
	}
	signed := command.By(s.signature, s.service.Config.Layout.Current().Format)
	if signed.IsConstant() && !command.IsConstant() {
		refusal, _ := signed.Constant()
		if name, needed := command.Unpack().Needs(); string(refusal.Text) == string(engine.NeedsFormat(name, needed).Text) {
			refusal = s.service.lacksFormat(name, needed)
		}
		return command, errors.New(string(refusal.Text))
	}
	return signed, nil
}

func (l *Login) onlyReads() bool { return l.user.Role <= users.ReadOnly }

// scope is the accounts to which the user is confined.
func (l *Login) scope() rights.Scope { return l.user.Rights.Scope }

// auth answers AUTH [user] secret. A failure leaves the session as it was.
func (s *session) auth(args [][]byte) engine.Reply {
	given := users.Login{Name: "default", Secret: string(args[len(args)-1])}
	if len(args) == 3 {
		given.Name = string(args[1])
	}
	switch {
	case len(args) > 3:
		return replySyntax
	case s.service.Config.Keys != nil:
		return s.recordLogin(given.Name, s.logIn(given))
	case len(args) == 2: // from here on, as a Redis without a password
		return engine.Error("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	case given.Name != anyone.Name:
		return s.recordLogin(given.Name, replyWrongUser)
	}
	return engine.OK
}

func (s *session) logIn(given users.Login) engine.Reply {
	if s.transaction.open { // or one EXEC would hold the commands of two users
		return engine.Error("ERR AUTH cannot stand in a MULTI")
	}
	list := s.service.Config.Keys.Users()
	user := list.CheckOn(s.secured.ConnectionState(), given)
	if layout := s.service.Config.Layout; !user.MayLogIn(layout.Current().Format) {
		if refusal := s.service.lacksFormat("a user with rights", format.Sixth); !user.MayLogIn(layout.Current().Format) { // it may have heard a leader meanwhile
			return refusal
		}
	}
	if user.Role >= users.ReadOnly {
		s.user, s.admitted, s.signature = user, &users.Admitted{User: user, List: list}, engine.NewLogin(user.Name, user.Role == users.Payments).With(user.Rights)
		s.Pending.Leave()
		return engine.OK
	}
	s.service.failedLogins.Add(1)
	s.failures++
	s.quit = s.failures >= wrongSecrets
	if user.Role == users.Monitor {
		return engine.Error("NOPERM this user may see the cluster's status, but not its data")
	}
	return replyWrongUser
}

package load

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"holdout/internal/auth/certs"
	"holdout/internal/auth/users"
	"holdout/internal/net/socket"
)

// errLogin is final: trying again would not help.
var errLogin = errors.New("cannot log in")

type dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// dialer leaves out keep-alives, which cost four system calls. Every wait for a reply has a timeout.
func (g Gateway) dialer() dialer {
	if g.network != nil {
		return g.network
	}
	d := &net.Dialer{KeepAlive: -1}
	if g.server > 0 && strings.HasPrefix(g.Address, "127.") {
		dialFromOwnAddress(d, g.server)
	}
	return d
}

// From is g as one of the clients' servers sees it. They are numbered from one.
func (g Gateway) From(server int) Gateway {
	g.server = server
	return g
}

// Access is how to get into a gateway that has keys.
type Access struct {
	Keys  certs.Folder // read at each dial, since a run may outlast an authority
	Login users.Login
	// SendsSecret logs in as an application does, which the gateways of every release accept. Only a demo sets it, for the
	// secret that it made itself. It is off because an operator's must not reach a gateway. See journal/bug-audit-sends-the-admins-secret.md.
	SendsSecret bool
}

// Dial gives a connection that is ready for commands. The context bounds only the opening.
func (g Gateway) Dial(ctx context.Context) (net.Conn, error) {
	return g.dialThrough(ctx, func(plain net.Conn) net.Conn { return plain })
}

// dialThrough has the caller wrap the connection, beneath TLS.
func (g Gateway) dialThrough(ctx context.Context, wrap func(net.Conn) net.Conn) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := g.dialer().DialContext(ctx, "tcp", g.Address)
	if err != nil {
		return nil, err
	}
	if plain = wrap(plain); g.Access == nil {
		return plain, nil
	}
	trust, err := g.Access.Keys.Authorities()
	if err != nil {
		plain.Close()
		return nil, err
	}
	config := trust.ForClients()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(g.Address) // it has been dialled, so it is sound
	}
	secured := socket.Client(plain, config)
	if err = secured.HandshakeContext(ctx); err == nil {
		err = g.Access.logIn(secured.Conn)
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		err = fmt.Errorf("%w: %w", errLogin, err)
	}
	if err != nil {
		secured.Close()
		return nil, err
	}
	return secured, nil
}

// logIn may buffer the reply, since nothing follows it unasked.
func (a *Access) logIn(socket *tls.Conn) (err error) {
	login := a.Login
	if !a.SendsSecret {
		if login, err = login.BoundTo(socket.ConnectionState()); err != nil {
			return err
		}
	}
	socket.SetDeadline(time.Now().Add(dialTimeout)) // fails only if the write does too
	if _, err := socket.Write(appendText(appendText(appendCommand(nil, "AUTH", 2), login.Name), login.Secret)); err != nil {
		return err
	}
	reply, err := bufio.NewReaderSize(socket, 256).ReadString('\n')
	if err != nil {
		return err
	}
	if reply != "+OK\r\n" {
		return fmt.Errorf("%w as %s: %s", errLogin, login.Name, strings.Trim(reply, "-\r\n"))
	}
	return socket.SetDeadline(time.Time{})
}

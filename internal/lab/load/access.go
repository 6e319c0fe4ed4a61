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

	"holdout/internal/keys"
	"holdout/internal/users"
)

// errLogin is final: trying again would not help.
var errLogin = errors.New("cannot log in")

// Access is how to get into a gateway that has keys.
type Access struct {
	Keys  keys.Folder // read at each dial, since a run may outlast an authority
	Login users.Login
}

// Dial gives a connection that is ready for commands. The context bounds only the opening.
func (g Gateway) Dial(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if g.Access == nil {
		return new(net.Dialer).DialContext(ctx, "tcp", g.Address)
	}
	trust, err := g.Access.Keys.Authorities()
	if err != nil {
		return nil, err
	}
	socket, err := (&tls.Dialer{Config: trust.ForClients()}).DialContext(ctx, "tcp", g.Address)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return nil, fmt.Errorf("%w: %w", errLogin, err)
	}
	if err != nil {
		return nil, err
	}
	if err := logIn(socket, g.Access.Login); err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

// logIn may buffer the reply, since nothing follows it unasked.
func logIn(socket net.Conn, login users.Login) error {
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

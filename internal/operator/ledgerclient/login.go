package ledgerclient

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"

	"holdout/internal/auth/users"
	"holdout/internal/net/hostnames"
)

// provingDialer gives connections that are logged in. The library cannot do that, since the password depends on the connection.
func provingDialer(config *tls.Config, login users.Login) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, loginTimeout)
		defer cancel()
		raw, err := hostnames.System.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		named := config.Clone()
		if named.ServerName == "" {
			named.ServerName, _, _ = net.SplitHostPort(address)
		}
		conn := tls.Client(raw, named)
		keep := context.AfterFunc(ctx, func() { raw.Close() })
		if err := prove(conn, login); err != nil {
			return nil, err
		}
		if !keep() {
			return nil, ctx.Err()
		}
		return conn, nil
	}
}

// prove may buffer the reply, since nothing follows it unasked.
func prove(conn *tls.Conn, login users.Login) error {
	if err := conn.Handshake(); err != nil {
		return err
	}
	bound, err := login.BoundTo(conn.ConnectionState())
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(conn, "*3\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(bound.Name), bound.Name, len(bound.Secret), bound.Secret); err != nil {
		return err
	}
	reply, err := bufio.NewReader(conn).ReadSlice('\n')
	if err != nil || string(reply) == "+OK\r\n" {
		return err
	}
	why := strings.Trim(string(reply), "-\r\n")
	if strings.HasPrefix(why, "WRONGPASS") {
		why += " (a gateway from before release 1.3.0 says so to any login of this command)"
	}
	return refusal(why)
}

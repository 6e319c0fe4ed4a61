package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"time"

	"holdout/internal/lobby"
	"holdout/internal/process"
)

const maxHeaderBytes = 16 << 10

// ServeHTTP binds an address and serves it in the background, under TLS if there
// are keys. The port is free again when stop returns.
func ServeHTTP(cfg process.Config, address string, handler http.Handler) (stop func(), err error) {
	listener, err := cfg.Listen(address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler:           ownOriginOnly(address, handler),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
	}
	if cfg.Keys != nil {
		listener = tls.NewListener(&waitingRoom{Listener: listener}, cfg.Keys.Answering(tls.RequestClientCert))
		server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, guestKey{}, conn.(*tls.Conn).NetConn())
		}
		server.ErrorLog = log.New(strangersLeftOut{log.Writer()}, "", log.LstdFlags)
	}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(listener) })
	return func() {
		server.Close()
		serving.Wait()
	}, nil
}

// waitingRoom keeps each connection in a lobby until it logs in. Otherwise strangers
// could use up the descriptors that a log needs for its files.
type waitingRoom struct {
	net.Listener
	lobby lobby.Lobby
}

func (w *waitingRoom) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &guest{conn, w.lobby.Enter(conn)}, nil
}

type guest struct {
	net.Conn
	*lobby.Guest
}

func (g *guest) Read(p []byte) (int, error) {
	g.Await()
	return g.Conn.Read(p)
}

func (g *guest) Close() error {
	g.Leave()
	return g.Conn.Close()
}

type guestKey struct{}

func leaveLobby(r *http.Request) { r.Context().Value(guestKey{}).(*guest).Leave() }

// strangersLeftOut drops the line that net/http logs for each failed handshake, with
// which anyone could fill the disk.
type strangersLeftOut struct{ io.Writer }

func (w strangersLeftOut) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("TLS handshake error")) {
		return len(line), nil
	}
	return w.Writer.Write(line)
}

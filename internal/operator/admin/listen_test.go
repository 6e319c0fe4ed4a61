package admin

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"holdout/internal/auth/users"
	"holdout/internal/net/preauth"
)

// crowd is a listener at which connections never run out.
type crowd struct {
	net.Listener
	open int
}

type crowdConn struct {
	net.Conn
	crowd  *crowd
	closed bool
}

func (c *crowd) Accept() (net.Conn, error) {
	c.open++
	return &crowdConn{crowd: c}, nil
}

func (c *crowdConn) RemoteAddr() net.Addr { return nil }

func (c *crowdConn) Close() error {
	if !c.closed {
		c.closed, c.crowd.open = true, c.crowd.open-1
	}
	return nil
}

func (w *limitedListener) seat() *limitedConn {
	conn, _ := w.Accept()
	g := conn.(*tls.Conn).NetConn().(*limitedConn)
	g.Await()
	return g
}

func TestALoginKeepsOnlySoManyConnections(t *testing.T) {
	for role, most := range map[users.Role]int{users.Monitor: otherConnections, users.ReadWrite: otherConnections, users.Admin: adminConnections} {
		synctest.Test(t, func(t *testing.T) {
			c := new(crowd)
			w, thief := &limitedListener{Listener: c, logins: map[login]*share{}}, login{"thief", role}
			other := w.seat()
			other.request(login{"other", role})
			for range 5000 {
				g := w.seat()
				g.request(thief)
				defer g.Close()
			}
			if c.open > 1+most+preauth.Slots || other.Conn.(*crowdConn).closed {
				t.Errorf("a login of role %s keeps %d connections, or has pushed out another's", role, c.open)
			}
			t.Cleanup(func() {
				if left := w.logins[thief].connections; left != 0 {
					t.Errorf("%d connections still count after all were closed", left)
				}
			})
		})
	}
}

func TestOnlyAnAdminsRequestsAreNotPaced(t *testing.T) {
	for role, want := range map[users.Role]time.Duration{users.Nobody: 249500 * time.Millisecond, users.Monitor: 2996 * time.Millisecond, users.Admin: 0} {
		synctest.Test(t, func(t *testing.T) {
			w, began := &limitedListener{Listener: new(crowd), logins: map[login]*share{}}, time.Now()
			g := w.seat()
			for range 1000 {
				time.Sleep(g.request(login{role: role}))
			}
			if took := time.Since(began); took != want {
				t.Errorf("a thousand requests of role %s took %v, want %v", role, took, want)
			}
		})
	}
}

func (c *crowdConn) Read(b []byte) (int, error) { return len(b), nil }

func TestOnlyALoginMaySendWithoutLimit(t *testing.T) {
	for role, want := range map[users.Role]int64{users.Nobody: preauth.MostBytes, users.Monitor: 2 * preauth.MostBytes} {
		synctest.Test(t, func(t *testing.T) {
			by := login{role: role}
			w := &limitedListener{Listener: new(crowd), logins: map[login]*share{by: {connections: otherConnections}}} // so it stays in the limiter
			g := w.seat()
			g.request(by)
			if n, _ := io.CopyN(io.Discard, g, 2*preauth.MostBytes); n != want {
				t.Errorf("role %s sent %d bytes, want %d", role, n, want)
			}
		})
	}
}

// Such a refusal comes before the request's turn, so a connection could else have any number of them at once.
func TestARequestFromAnotherOriginEndsItsConnection(t *testing.T) {
	r, w := httptest.NewRequest(http.MethodPost, "https://127.0.0.1/", nil), httptest.NewRecorder()
	r.Header.Set("Sec-Fetch-Site", "cross-site")
	if ownOriginOnly("127.0.0.1:1", http.NotFoundHandler()).ServeHTTP(w, r); w.Code != http.StatusForbidden || w.Header().Get("Connection") != "close" {
		t.Errorf("it got %d, with the headers %v", w.Code, w.Header())
	}
}

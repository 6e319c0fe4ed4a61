package acceptance

import (
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// tryOverheardLogins points the commands that use a gateway's client port at a stand-in with its key.
// What they send must lack the secret, and must not open the real gateway.
func (d *doors) tryOverheardLogins(t *testing.T) {
	file := d.Office().Keys.KeyFile("nyc/gateway")
	pair, err := tls.LoadX509KeyPair(file, file)
	must(t, err)
	for _, command := range [][]string{
		{"audit", "--dir", d.Dir, "--work", filepath.Join(t.TempDir(), "work"), "--gateway="},
		{"bench", "--keys", string(d.Office().Keys), "--accounts=10", "--gateway=nyc="},
	} {
		standIn, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{pair}})
		must(t, err)
		defer standIn.Close()
		heard := make(chan string, 1)
		go refuseLogins(standIn, heard)
		command[len(command)-1] += standIn.Addr().String()
		expectRefusal(t, "only a stand-in", command...)
		login := <-heard
		if strings.Contains(login, d.Login("admin").Secret) {
			t.Errorf("%s sent the secret", command[0])
		}
		replay := d.call(t)
		_, err = io.WriteString(replay, login)
		must(t, err)
		if reply, err := replay.replies.ReadString('\n'); !strings.HasPrefix(reply, "-WRONGPASS") {
			t.Errorf("on another connection, the login of %s got %q (%v)", command[0], reply, err)
		}
	}
}

// refuseLogins passes on the first that it hears.
func refuseLogins(listener net.Listener, first chan<- string) {
	var once sync.Once
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			buffer := make([]byte, 1<<14)
			for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
				once.Do(func() { first <- string(buffer[:n]) })
				io.WriteString(conn, "-ERR this is only a stand-in\r\n")
			}
		}()
	}
}

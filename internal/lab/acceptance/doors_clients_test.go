package acceptance

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/net/preauth"
)

// caller is a bare connection to a gateway.
type caller struct {
	t *testing.T
	net.Conn
	replies *bufio.Reader
}

func (d *doors) call(t *testing.T) *caller {
	t.Helper()
	conn, err := tls.Dial("tcp", d.cluster.Entries[0].Gateways[0].Client, d.trust.ForClients())
	must(t, err)
	return newCaller(t, conn)
}

func newCaller(t *testing.T, conn net.Conn) *caller {
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(demotest.Patience)))
	return &caller{t, conn, bufio.NewReader(conn)}
}

func (d *doors) auth(user string) string { return "AUTH " + user + " " + d.Login(user).Secret }

// pipeline takes commands, each followed by the start of each line of its reply,
// and sends them all at once.
func (c *caller) pipeline(script ...string) *caller {
	c.t.Helper()
	var commands strings.Builder
	for i := 0; i < len(script); i += 2 {
		commands.WriteString(script[i] + "\r\n")
	}
	_, err := io.WriteString(c, commands.String())
	must(c.t, err)
	for i := 0; i < len(script); i += 2 {
		for want := range strings.FieldsSeq(script[i+1]) {
			if got, err := c.replies.ReadString('\n'); !strings.HasPrefix(got, want) {
				c.t.Fatalf("%.40s gave %q, %v; want %s", script[i], got, err, want)
			}
		}
	}
	return c
}

// lastWords reads until the gateway hangs up.
func (c *caller) lastWords() string {
	c.t.Helper()
	rest, err := io.ReadAll(c.replies)
	if os.IsTimeout(err) {
		c.t.Fatalf("the gateway kept the connection, after %.100q", rest)
	}
	return string(rest)
}

func (d *doors) tryClients(t *testing.T) {
	plain, err := net.Dial("tcp", d.cluster.Entries[0].Gateways[0].Client)
	must(t, err)
	newCaller(t, plain).pipeline(d.auth("admin"), "-ERR").lastWords()

	d.call(t).pipeline(
		"OPEN alice 999", "-NOAUTH", "BALANCE alice", "-NOAUTH", "PING", "-NOAUTH", "INFO", "-NOAUTH", "SCAN 0", "-NOAUTH", "HELLO 3", "-NOAUTH",
		"MULTI", "-NOAUTH", "SET k stranger", "-NOAUTH", "EXEC", "-NOAUTH",
		"AUTH admin "+d.Login("read-write").Secret, "-WRONGPASS", "HELLO 3 AUTH admin wrong", "-WRONGPASS", "AUTH default x", "-WRONGPASS",
		d.auth("monitor"), "-NOPERM", "GET k", "-NOAUTH",
		d.auth("read-write"), "+OK", "GET k", "$-1", "OPEN alice 100", ":1", "OPEN bob 0", ":1", "TRANSFER t1 alice bob 30", ":70",
	)
	reader := d.call(t).pipeline(d.auth("read-only"), "+OK")
	for _, write := range []string{"SET k v", "DEL k", "GETDEL k", "INCR k", "EXPIRE k 1", "OPEN eve 1", "TRANSFER t2 alice bob 1", "HOLD h alice bob 1", "CAPTURE h", "RELEASE h", "EVAL return(1) 0", "GETEX k PERSIST"} {
		reader.pipeline(write, "-NOPERM", "MULTI", "+OK", "GET k", "+QUEUED", write, "-NOPERM", "EXEC", "-EXECABORT")
	}
	reader.pipeline(
		"AUTH admin wrong", "-WRONGPASS", "SET k v", "-NOPERM",
		"MULTI", "+OK", d.auth("admin"), "+QUEUED", "SET k v", "-NOPERM", "DISCARD", "+OK",
		"WATCH k", "+OK", "MULTI", "+OK", "GET k", "+QUEUED", "BALANCE alice", "+QUEUED", "EXEC", "*2 $-1 *1 *2 :70 :0",
		"LOOKUP h", "$-1", "EVAL_RO return(1) 0", ":1", "EVAL_RO redis.call(KEYS[1],KEYS[1]) 1 INCR", "-ERR", "EXISTS INCR", ":0", "SCRIPT FLUSH", "-NOPERM",
	)
	d.call(t).pipeline("HELLO 3 "+d.auth("read-only"), "%7")
}

func (d *doors) tryPayments(t *testing.T) {
	app := d.call(t).pipeline(d.auth("read-write"), "+OK", "OPEN till 100", ":1", d.auth("payments"), "+OK", "OPEN wallet 0 FLOOR 5", ":1", "SET order paid", "+OK")
	for _, lift := range []string{"OPEN x 1", "OPEN x 0 UNLIMITED", "OPEN x 0 FLOOR -1", "ALTER x wallet FLOOR 0", "POST x FORCE LEGS wallet till 1"} {
		script := "redis.call('" + strings.ReplaceAll(lift, " ", "','") + "')"
		app.pipeline(lift, "-NOPERM", "MULTI", "+OK", lift, "-NOPERM", "EXEC", "-EXECABORT", "EVAL \""+script+"\" 3 x wallet till", "-NOPERM")
		app.pipeline("MULTI", "+OK", "EVAL \""+script+"\" 3 x wallet till", "+QUEUED", "EXEC", "-NOPERM")
	}
	d.call(t).pipeline(d.auth("read-write"), "+OK", "OPEN mint 0 UNLIMITED", ":1")
	app.pipeline("TRANSFER x mint wallet 1", "-NOPERM", "POST x LEGS mint wallet 1", "-NOPERM", "HOLD x mint wallet 1", "-NOPERM")
	app.pipeline("LOOKUP x", "$-1", "ACCOUNT x", "$-1", "TRANSFER top-up till wallet 7", ":93")
	if user := d.Client("nyc").Do(t.Context(), "LOOKUP", "top-up").Val(); !strings.Contains(fmt.Sprint(user), "payments") {
		t.Errorf("LOOKUP does not name the user: %v", user)
	}
}

func (d *doors) tryStrangers(t *testing.T) {
	guesser := d.call(t)
	fmt.Fprint(guesser, strings.Repeat("AUTH admin guess\r\n", 100))
	if guesses := strings.Count(guesser.lastWords(), "WRONGPASS"); guesses != 5 {
		t.Errorf("%d guesses were answered", guesses)
	}
	flooder := d.call(t)
	fmt.Fprint(flooder, strings.Repeat("GET k\r\n", 5000))
	if replies := strings.Count(flooder.lastWords(), "NOAUTH"); replies != 256 {
		t.Errorf("%d commands were answered", replies)
	}
	// Had so long an AUTH been kept and read, it would have been WRONGPASS.
	d.call(t).pipeline(fmt.Sprintf("*2\r\n$4\r\nAUTH\r\n$%d\r\n%s", 1<<19, strings.Repeat("x", 1<<19)), "-NOAUTH")

	member := d.call(t).pipeline(d.auth("read-only"), "+OK")
	// Several threads accept, so only an answer proves that one stranger came before the others.
	oldest := d.call(t).pipeline("GET k", "-NOAUTH")
	endings := map[string]chan error{}
	for _, address := range d.cluster.Addresses("nyc/gateway") {
		ended := make(chan error, preauth.Slots+1)
		endings[address] = ended
		for range cap(ended) {
			conn, err := net.Dial("tcp", address)
			must(t, err)
			idle := newCaller(t, conn)
			go func() {
				_, err := io.ReadAll(idle)
				ended <- err
			}()
		}
	}
	d.call(t).pipeline(d.auth("read-only"), "+OK", "PING", "+PONG")
	member.pipeline("PING", "+PONG")
	oldest.lastWords()
	for address, ended := range endings {
		if os.IsTimeout(<-ended) {
			t.Errorf("%s kept more silent strangers than it has seats", address)
		}
	}
}

func (d *doors) tryRemovedUsers(t *testing.T) {
	d.holdout(t, "user", "add", "leaver", "--role", "read-write")
	d.holdout(t, "user", "add", "leaker", "--role", "read-write")
	awaitKeys(t, d.Demo)
	leaver, leaker := d.auth("leaver"), d.auth("leaker")
	inMulti := d.call(t).pipeline(leaver, "+OK", "MULTI", "+OK", "SET left 1", "+QUEUED")
	leaked, stayer := d.call(t).pipeline(leaker, "+OK"), d.call(t).pipeline(d.auth("read-write"), "+OK")

	d.holdout(t, "user", "remove", "leaver")
	d.holdout(t, "user", "reset", "leaker")
	awaitKeys(t, d.Demo)
	inMulti.pipeline("EXEC", "-NOAUTH").lastWords()
	leaked.pipeline("SET left 1", "-NOAUTH").lastWords()
	stayer.pipeline("GET left", "$-1")
	d.call(t).pipeline(leaver, "-WRONGPASS", leaker, "-WRONGPASS", d.auth("leaker"), "+OK")
}

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// commands goes through the client's side of the documents, on a cluster that nothing disturbs.
func commands(s *stage) {
	s.secure = false // or the bad input would stop at the handshake
	must(s.start())
	s.await(5)
	for _, e := range exchanges(keysTranscript) {
		s.exchange(keyCommands, e)
	}
	for _, e := range exchanges(moneyTranscript) {
		s.exchange(moneyRules, e)
	}
	for _, e := range exchanges(scriptsTranscript) {
		s.exchange(scripted, e)
	}
	timeouts(s)
	pipelining(s)
	limits(s)
	garbage(s)
	neverRead(s)
}

// exchange plays one line on a new connection to any gateway.
func (s *stage) exchange(p promise, e exchange) {
	c := s.open(pick(s.Rand, entries...))
	defer c.Close()
	e.play(s.verdict, p, c)
}

func timeouts(s *stage) {
	c := s.open("nyc")
	defer c.Close()
	exchange("SET brief 1 PX 900 | WATCH brief | OPEN slow 5 | HOLD slow slow b 5 EX 1 => +OK | +OK | :1 | :0").play(s.verdict, expiry, c)
	time.Sleep(2 * time.Second)
	exchange("MULTI | SET after 1 | EXEC => +OK | +QUEUED | nil").play(s.verdict, watched, c)
	s.exchange(keyCommands, `SCAN 0 MATCH brief => ["0" []]`)
	s.exchange(keyCommands, "GET brief | TTL brief | INCR brief | TTL brief => nil | :-2 | :1 | :-1")
	s.exchange(expiry, `BALANCE slow | LOOKUP slow | CAPTURE slow | RELEASE slow | HOLD slow slow b 5 EX 1 => [[:5 :0]] | [..."expired"...] | -SETTLED... | -SETTLED... | :0`)
	spurious := 0
	for range 20 {
		if c.do(cmd("WATCH calm"), cmd("SET other 1"), cmd("MULTI"), cmd("INCR calm"), cmd("EXEC")).Kind != '*' {
			spurious++
		}
	}
	s.check(watched, spurious <= 2, "%d of 20 EXECs failed without a conflict, which is not rare", spurious)
	massExpiry(s, c)
}

// massExpiry lets many holds fall due in the same instant.
func massExpiry(s *stage, c *conn) {
	const holds = 3000
	all := []command{cmd("OPEN many %d", holds)}
	for i := range holds {
		all = append(all, cmd("HOLD many:%d many b 1 EX 1", i))
	}
	granted := c.do(multi("", "", all...).wire()...)
	time.Sleep(2 * time.Second)
	got := c.do(cmd("BALANCE many"))
	s.check(expiry, granted.Kind == '*' && matches(got, fmt.Sprintf("[[:%d :0]]", holds)), "1 s after %d holds expired: %v", holds, got)
}

// pipelining allows a tenth of the time that a round trip for each command would take.
func pipelining(s *stage) {
	const pairs, roundTrip = 500, 40 * time.Millisecond
	c := s.open("lax")
	defer c.Close()
	for _, pair := range [][]command{{cmd("INCR pipe"), cmd("GET pipe")}, {cmd("GET pipe"), cmd("GET pipe")}} {
		began := time.Now()
		last := c.do(slices.Repeat(pair, pairs)...)
		took := time.Since(began)
		s.check(inOrder, last.number() == pairs && took < 2*pairs*roundTrip/10, "%d times %v took %v, and ended with %v", pairs, pair, took, last)
	}
}

func limits(s *stage) {
	kib, mib := strings.Repeat("k", 1<<10), strings.Repeat("v", 1<<20)
	repeated := func(head command, format string, n int) []command {
		for i := range n {
			head = append(head, strings.Fields(strings.ReplaceAll(format, "#", fmt.Sprint(i)))...)
		}
		return []command{head}
	}
	inMulti := func(c command, n int) []command { return multi("", "", slices.Repeat([]command{c}, n)...).wire() }
	for _, trial := range []struct {
		what, want string
		commands   []command
	}{
		{"a key of 1 KiB and a value of 1 MiB", ":1048576", []command{{"SET", kib, mib}, {"STRLEN", kib}}},
		{"a longer key", "-ERR...", []command{{"SET", kib + "k", "v"}}},
		{"a longer value", "-ERR...", []command{{"SET", "big", mib + "v"}}},
		{"an account and an id of 1 KiB", ":8", []command{{"OPEN", kib, "9"}, {"TRANSFER", kib, kib, "b", "1"}}},
		{"a longer account", "-ERR...", []command{{"OPEN", kib + "k", "9"}}},
		{"a longer id", "-ERR...", []command{{"RELEASE", kib + "k"}}},
		{"10,000 keys", "+OK", repeated(cmd("MSET"), "wide:# 1", 10000)},
		{"10,000 keys read", ":10000", repeated(cmd("EXISTS"), "wide:#", 10000)},
		{"10,000 keys of 1 KiB, which are too much for the log", "-ERR...", repeated(cmd("MSET"), kib[4:]+"# 1", 10000)},
		{"10,000 keys of 1 KiB read", ":0", repeated(cmd("EXISTS"), kib[4:]+"#", 10000)},
		{"3,800 keys of 1 KiB", "+OK", repeated(cmd("MSET"), kib[4:]+"# 1", 3800)},
		{"10,000 keys watched", "[]", append(repeated(cmd("WATCH"), "wide:#", 10000), cmd("MULTI"), cmd("EXEC"))},
		{"10,001 keys", "-ERR...", repeated(cmd("MGET"), "wide:#", 10001)},
		{"10,000 legs", ":0", append([]command{cmd("OPEN legs 10000")}, repeated(cmd("TRANSFER legs"), "legs b 1", 10000)...)},
		{"10,001 legs", "-ERR...", repeated(cmd("TRANSFER legs2"), "bank b 1", 10001)},
		{"10,000 keys in a MULTI", "[...:10000]", inMulti(cmd("INCR tally"), 10000)},
		{"10,000 legs in a MULTI", "[:...]", inMulti(cmd("TRANSFER again bank b 1"), 10000)},
		{"10,001 keys in a MULTI", "-E...", inMulti(cmd("INCR tally"), 10001)},
		{"8 values of 1 MiB, which are too much for the log", "-ERR...", repeated(cmd("MSET"), "big:# "+mib, 8)},
		{"none of those", ":0", repeated(cmd("EXISTS"), "big:#", 8)},
		{"3 values of 1 MiB", "+OK", repeated(cmd("MSET"), "big:# "+mib, 3)},
		{"3 more", "+OK", []command{{"MSET", "big:3", mib, "big:4", mib, "big:5", mib}}},
		{"2 more", "+OK", []command{{"MSET", "big:6", mib, "big:7", mib}}},
		{"8 values of 1 MiB read", `["v..."]`, repeated(cmd("MGET"), "big:#", 8)},
		{"nothing from the refused", `["10000" nil]`, []command{cmd("MGET tally big")}},
	} {
		c := s.open("den")
		got := c.do(trial.commands...)
		s.check(sizeLimits, matches(got, trial.want), "%s: got %.200s, want %s", trial.what, got, trial.want)
		c.Close()
	}
}

func garbage(s *stage) {
	for _, frame := range []string{
		"*x\r\n", "*1\r\n$x\r\n", "*1\r\n$-5\r\n", "*1\r\n:1\r\n", "*1\r\n*1\r\n", "*99999999999\r\n", "*1\r\n$99999999999\r\n",
		"*99999999999999999999999\r\n", "*1\r\n$4\r\nPINGxx\r\n", "\x00\xff\xfe\r\n", "SET \"open\r\n", "*1\r\n$0\r\n\r\n",
		strings.Repeat("a", 2<<20), "*1\r\n$" + strings.Repeat("1", 1<<17),
	} {
		c := s.open("nyc")
		c.send([]byte(frame))
		got := c.read()
		s.check(badInput, got.code() == "ERR", "%.40q got %v", frame, got)
		c.Close()
	}
	for _, unfinished := range []string{"*3\r\n$3\r\nSET\r\n$4\r\nhalf\r\n$5\r\nab", "MULTI\r\nSET half 1\r\n"} {
		c := s.open("nyc")
		c.Write([]byte(unfinished))
		c.Close()
	}
	noise := make([]byte, 4096)
	for port := s.port; port < s.port+500; port++ {
		if c, err := dial(fmt.Sprint("127.0.0.1:", port)); err == nil {
			for i := range noise {
				noise[i] = byte(s.Uint32())
			}
			c.Write(noise)
			c.Close()
		}
	}
	s.exchange(badInput, "GET half | SET alive 1 => nil | +OK")
	s.allRunning(badInput, "after noise on every port")
}

// neverRead has clients send without ever reading: large reads, and then writes while there is no leader.
func neverRead(s *stage) {
	const deafClients, memoryLimit = 64, 2 << 30
	for _, request := range []command{cmd("GET big:0"), {"SET", "flood", strings.Repeat("f", 64<<10)}} {
		if request[0] == "SET" {
			s.inflict("isolate nyc")
		}
		var deaf []*conn
		data := slices.Repeat(encode(request), 4000)
		for range deafClients {
			c := s.open("nyc")
			c.send(data)
			deaf = append(deaf, c)
		}
		for range 8 {
			time.Sleep(time.Second)
			for name, size := range s.memory() {
				s.check(badInput, size < memoryLimit, "%s holds %d MiB for clients that send %s and never read", name, size>>20, request[0])
			}
		}
		s.note("the gateway holds %d MiB for clients that send %s and never read", s.memory()["nyc/gateway"]>>20, request[0])
		if request[0] == "GET" {
			c := s.open("nyc")
			exchange(`GET alive | SET alive 1 => "1" | +OK`).play(s.verdict, badInput, c)
			c.Close()
		}
		for _, c := range deaf {
			c.Close()
		}
	}
	s.inflict("heal")
	s.check(badInput, eventually(30*time.Second, func() bool { return s.timeWrite("nyc").Reply.definite() }), "nyc did not recover from the flood")
	s.allRunning(badInput, "after the flood")
}

package main

import (
	"embed"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Each line of a transcript is one pipeline and its replies, written as `A | B => reply | reply`.
//
//go:embed testdata/transcripts
var transcriptFiles embed.FS

func transcripts(s *Story) {
	s.start()
	for _, transcript := range [][2]string{{"keys", "D28 D26"}, {"money", "D17 D18 D23"}, {"scripts", "D32 D33"}} {
		text, _ := transcriptFiles.ReadFile("testdata/transcripts/" + transcript[0] + ".txt")
		for line := range strings.Lines(string(text)) {
			if !strings.HasPrefix(line, "#") {
				s.playLine(transcript[1], strings.TrimSpace(line))
			}
		}
	}
	s.expiries()
	s.sizeLimits()
	s.mistypedFaults()
	s.malformedInput()
}

// playLine plays one line of a transcript on a new connection to any gateway.
func (s *Story) playLine(promises, line string) {
	p := s.connect(s.rnd.Intn(3))
	defer p.Close()
	sent, wanted, _ := strings.Cut(line, " => ")
	var commands [][]string
	for text := range strings.SplitSeq(sent, " | ") {
		words := w(text)
		for i, word := range words {
			if unquoted, err := strconv.Unquote(word); err == nil {
				words[i] = unquoted
			}
		}
		commands = append(commands, words)
	}
	replies := p.all(commands...)
	for i, want := range strings.Split(wanted, " | ") {
		got := replies[i]
		for commands[i][0] == "SCAN" && len(got.A) == 2 && got.A[0].S != "0" { // COUNT is only a hint, so the pages are joined
			found := got.A[1].A
			if got = p.ask(append(cmd("SCAN", got.A[0].S), commands[i][2:]...)...); len(got.A) == 2 {
				got.A[1].A = append(found, got.A[1].A...)
			}
		}
		s.seen(got.matches(want), promises, "%.60q gave %.150s, and not %s, in %.100s", commands[i], got.typed(), want, sent)
	}
}

// typed renders a reply as the transcripts do, so that its type shows.
func (r Reply) typed() string {
	switch r.T {
	case 0, '_':
		return r.String()
	case '$':
		return strconv.Quote(r.S)
	case '*', '%':
		var items []string
		for _, item := range r.A {
			items = append(items, item.typed())
		}
		return strings.TrimPrefix(string(r.T), "*") + "[" + strings.Join(items, " ") + "]"
	}
	return string(r.T) + r.String()
}

// matches compares a reply with a pattern in which ... stands for any text.
func (r Reply) matches(pattern string) bool {
	return regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\.\.\.`, ".*") + "$").MatchString(r.typed())
}

// expiries lets a watched key expire, and 3,000 holds fall due in the same instant.
func (s *Story) expiries() {
	p, watcher := s.connect(0), s.connect(1)
	holds := [][]string{w("OPEN many 3000")}
	for i := range 3000 {
		holds = append(holds, w(fmt.Sprintf("HOLD many:%d many b 1 EX 1", i)))
	}
	s.talk(watcher, "D26", "SET brief 1 PX 900 => OK", "WATCH brief => OK")
	s.seen(len(last(p.all(multi(holds...)...)).A) == len(holds), "D26", "a MULTI of 3,000 holds failed")
	sleep(2)
	s.talk(watcher, "D26", "MULTI => OK", "SET after 1 => QUEUED", "EXEC => nil")
	s.playLine("D24", `BALANCE many | LOOKUP many:0 | CAPTURE many:0 | RELEASE many:0 | HOLD many:0 many b 1 EX 1 => [[:3000 :0]] | [..."expired"...] | -SETTLED... | -SETTLED... | :2999`)
	s.playLine("D25", `SCAN 0 MATCH brief => ["0" []]`)
	s.playLine("D25", "GET brief | TTL brief | INCR brief | TTL brief => nil | :-2 | :1 | :-1")
	spurious := 0
	for range 20 {
		if last(p.all(append([][]string{w("WATCH calm"), w("SET other 1")}, multi(w("INCR calm"))...)...)).T != '*' {
			spurious++
		}
	}
	s.seen(spurious <= 2, "D26", "%d of 20 EXECs failed without a conflict, which is not rare", spurious)
}

func (s *Story) sizeLimits() {
	kib, mib := strings.Repeat("k", 1<<10), strings.Repeat("v", MiB)
	wide := func(head, each string, n int) []string {
		c := w(head)
		for i := range n {
			c = append(c, w(strings.ReplaceAll(each, "#", fmt.Sprint(i)))...)
		}
		return c
	}
	try := func(what, want string, commands ...[]string) {
		p := s.connect(1)
		defer p.Close()
		got := last(p.all(commands...))
		s.seen(got.matches(want), "D29", "%s gave %.200s, and not %s", what, got.typed(), want)
	}
	try("a key of 1 KiB and a value of 1 MiB", ":1048576", cmd("SET", kib, mib), cmd("STRLEN", kib))
	try("a longer key", "-ERR...", cmd("SET", kib+"k", "v"))
	try("a longer value", "-ERR...", cmd("SET", "big", mib+"v"))
	try("an account and an id of 1 KiB", ":8", cmd("OPEN", kib, "9"), cmd("TRANSFER", kib, kib, "b", "1"))
	try("a longer account", "-ERR...", cmd("OPEN", kib+"k", "9"))
	try("a longer id", "-ERR...", cmd("RELEASE", kib+"k"))
	try("10,000 keys", "+OK", wide("MSET", "wide:# 1", 10000))
	try("10,000 keys read", ":10000", wide("EXISTS", "wide:#", 10000))
	try("10,000 keys of 1 KiB, which are too much for the log", "-ERR...", wide("MSET", kib[4:]+"# 1", 10000))
	try("10,000 keys of 1 KiB read", ":0", wide("EXISTS", kib[4:]+"#", 10000))
	try("3,800 keys of 1 KiB", "+OK", wide("MSET", kib[4:]+"# 1", 3800))
	try("10,000 keys watched", "[]", wide("WATCH", "wide:#", 10000), cmd("MULTI"), cmd("EXEC"))
	try("10,001 keys", "-ERR...", wide("MGET", "wide:#", 10001))
	try("10,000 legs", ":0", w("OPEN legs 10000"), wide("TRANSFER legs", "legs b 1", 10000))
	try("10,001 legs", "-ERR...", wide("TRANSFER legs2", "bank b 1", 10001))
	try("10,000 keys in a MULTI", "[...:10000]", multi(times(10000, "INCR", "tally")...)...)
	try("10,000 legs in a MULTI", "[:...]", multi(times(10000, w("TRANSFER again bank b 1")...)...)...)
	try("10,001 keys in a MULTI", "-E...", multi(times(10001, "INCR", "tally")...)...)
	try("8 values of 1 MiB, which are too much for the log", "-ERR...", wide("MSET", "big:# "+mib, 8))
	try("none of those", ":0", wide("EXISTS", "big:#", 8))
	try("3 values of 1 MiB", "+OK", wide("MSET", "big:# "+mib, 3))
	try("5 more, in two commands", "+OK", cmd("MSET", "big:3", mib, "big:4", mib, "big:5", mib), cmd("MSET", "big:6", mib, "big:7", mib))
	try("8 values of 1 MiB read", `["v..."]`, wide("MGET", "big:#", 8))
	try("nothing from the refused", `["10000" nil]`, w("MGET tally big"))

	// The cost of these shows only once their values have been read.
	for _, command := range []string{"GET big:#", "GETDEL big:#", "SET big:# 1 GET", "EXPIRE big:# 9999"} {
		commands := [][]string{w("INCR costly"), w("TRANSFER costly bank b 1")}
		for i := range 5 {
			commands = append(commands, w(strings.ReplaceAll(command, "#", fmt.Sprint(i))))
		}
		try("five times "+command+" in a MULTI that writes", "-ERR...", multi(commands...)...)
		s.playLine("D29 D19", "GET costly | LOOKUP costly | STRLEN big:4 | TTL big:0 => nil | nil | :1048576 | :-1")
	}
	try("a reply of 65 MiB", "-ERR...", wide("MGET", "big:0", 65))
}

func (s *Story) mistypedFaults() {
	for _, fault := range []string{
		"kill", "kill mars", "kill chi/store-9", "explode chi", "cut chi chi", "cut chi/log ash", "isolate chi/log", "flap ash chi 0s", "flap ash chi x",
		"throttle ash chi -1", "throttle ash chi NaN", "delay ash chi -5ms", "heal mars", "clock chi --rate=-1", "clock chi --rate=NaN", "clock chi --step=x",
	} {
		out, ok := run(20*time.Second, "", append(cmd("fault", "--dir", s.dir), w(fault)...)...)
		s.seen(!ok && out != "" && !strings.Contains(out, "goroutine "), "D49", "`holdout fault %s` was not refused with a message: %s", fault, out)
	}
}

func (s *Story) malformedInput() {
	for _, frame := range []string{
		"*x\r\n", "*1\r\n$x\r\n", "*1\r\n$-5\r\n", "*1\r\n:1\r\n", "*1\r\n*1\r\n", "*99999999999\r\n", "*1\r\n$99999999999\r\n",
		"*99999999999999999999999\r\n", "*1\r\n$4\r\nPINGxx\r\n", "\x00\xff\xfe\r\n", "SET \"open\r\n", "*1\r\n$0\r\n\r\n",
		strings.Repeat("a", 2*MiB), "*1\r\n$" + strings.Repeat("1", 1<<17),
	} {
		p := s.connect(0)
		p.SetDeadline(time.Now().Add(patient))
		go p.Write([]byte(frame))
		r := p.next()
		s.seen(r.code() == "ERR", "D29", "%.40q gave %v", frame, r)
		p.Close()
	}
	for _, unfinished := range []string{"*3\r\n$3\r\nSET\r\n$4\r\nhalf\r\n$5\r\nab", "MULTI\r\nSET half 1\r\n"} {
		p := s.connect(0)
		p.Write([]byte(unfinished))
		p.Close()
	}
	// Every address of the cluster gets noise. A process that ends of it is noticed when the story ends.
	file, _ := os.ReadFile(s.dir + "/cluster.toml")
	noise := make([]byte, 4096)
	for _, address := range slices.Compact(regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(string(file), -1)) {
		if c, err := net.Dial("tcp", address); err == nil {
			s.rnd.Read(noise)
			c.Write(noise)
			c.Close()
		}
	}
	s.playLine("D30 D49", "GET half | SET alive 1 => nil | +OK")
}

package main

// The stories of this file send the unusual requests behind bugs that were found after release 1.0.0.

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const MiB = 1 << 20

// idle starts the cluster without the load, for what needs to know every key.
func (s *Story) idle(settings ...string) {
	s.start(settings...)
	sleep(5)
	s.settle(5)
}

// all sends the commands at once, and reads one reply for each, as any library does.
func (p *Plain) all(cmds ...[]string) []Reply {
	p.SetDeadline(time.Now().Add(40 * time.Second))
	go p.Write(encode(cmds...))
	return p.some(len(cmds))
}

func (p *Plain) some(n int) (rs []Reply) {
	for range n {
		rs = append(rs, p.next())
	}
	return rs
}

func times(n int, c ...string) [][]string { return slices.Repeat([][]string{c}, n) }

func multi(cmds ...[]string) [][]string {
	return slices.Concat(times(1, "MULTI"), cmds, times(1, "EXEC"))
}

func last(rs []Reply) Reply { return rs[len(rs)-1] }

// set gives a command that belongs to the scene, and so must not fail.
func (s *Story) set(p *Plain, c ...string) Reply {
	r := p.ask(c...)
	if r.T == 0 || r.T == '-' {
		s.abandon("`%s` gave %v", clip(strings.Join(c, " "), 60), r)
	}
	return r
}

func (s *Story) until(t int64) { sleep(float64(t-s.rec.now()) / 1e6) }

func (s *Story) process(name string) process {
	all := s.processes()
	i := slices.IndexFunc(all, func(p process) bool { return p.Name == name })
	if i < 0 {
		s.abandon("the demo has no %s", name)
	}
	return all[i]
}

// limit kills any of these processes that grows by more than so much, as a machine without more memory would, until the function that it returns is called.
func (s *Story) limit(headroom int64, what, promises string, names ...string) func() {
	var done atomic.Bool
	var wg sync.WaitGroup
	for _, name := range names {
		pid := s.process(name).Pid
		resident := func() int64 {
			text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
			return atoi(append(w(string(text)), "", "")[1]) * int64(os.Getpagesize())
		}
		before := resident()
		wg.Add(1)
		go func() {
			defer wg.Done()
			within := true
			for ; within && !done.Load() && !s.ended.Load(); sleep(.01) {
				if within = resident()-before <= headroom; !within {
					if gw := slices.Index(entries, strings.TrimSuffix(name, "/gateway")); gw >= 0 {
						s.mark(Mark{Kind: "gateway", Text: "kill", GWs: []int{gw}, To: s.rec.now() + sec})
					}
					syscall.Kill(pid, syscall.SIGKILL)
				}
			}
			s.seen(within, promises, "%s made %s grow by over %d MiB", what, name, headroom/MiB)
		}()
	}
	return func() { done.Store(true); wg.Wait() }
}

func greedy(s *Story) {
	s.begin()
	s.mark(Mark{Kind: "other-keys"})
	var logs []string
	for _, site := range sites {
		logs = append(logs, site+"/log")
	}
	again := func(done func()) {
		sleep(2)
		done()
		s.mend()
		s.resume(2, "")
	}

	done := s.limit(400*MiB, "1 MiB of scripts full of empty functions", "D31 D49", append(logs, "nyc/gateway")...)
	p := s.connect(0)
	for n := range 63 {
		p.ask("EVAL", fmt.Sprintf("--%d\nlocal t={%s}", n, strings.Repeat("{"+strings.Repeat("function()end,", 230)+"},", 5)), "0")
	}
	again(done)

	done = s.limit(2560*MiB, "six transactions of 9,900 COMMAND", "D31 D49", "nyc/gateway")
	var queued, ended sync.WaitGroup
	queued.Add(6)
	for _, p := range []*Plain{s.connect(0), s.connect(0), s.connect(0), s.connect(0), s.connect(0), s.connect(0)} {
		ended.Add(1)
		go func() {
			defer ended.Done()
			defer p.Close()
			p.ask("MULTI")
			for range 99 {
				p.all(times(100, "COMMAND")...)
			}
			queued.Done()
			queued.Wait()
			p.SetDeadline(time.Now().Add(time.Minute))
			p.Write(encode(cmd("EXEC")))
			p.r.ReadString('\n')
		}()
	}
	ended.Wait()
	again(done)

	big := strings.Repeat("x", MiB)
	getex := func(n int) Reply {
		return last(s.connect(0).all(multi(append(times(1, "SET", "big", big), times(n, "GETEX", "big", "EX", "1000")...)...)...))
	}
	r := getex(1)
	s.seen(len(r.A) == 2 && r.A[1].S == big || r.code() == "UNAVAILABLE", "D26", "a MULTI of a SET of 1 MiB and one GETEX gave %v", r)
	done = s.limit(1024*MiB, "one MULTI of 3,000 GETEX of 1 MiB", "D29 D31 D49", logs...)
	r = getex(3000)
	s.seen(r.T == '-' && r.code() != "UNKNOWN", "D29", "a MULTI of 3,000 GETEX of 1 MiB was not refused: %v", r)
	again(done)
	s.finish("B14")
}

// fullGateway fills nyc's memory for waiting commands with legal transactions. Beside the load, the gateway would take them in too slowly for that.
func fullGateway(s *Story) {
	s.idle()
	p := s.connect(0)
	s.set(p, "OPEN", "alice", "100")
	s.set(p, "OPEN", "bob", "7")
	sha := s.set(p, "SCRIPT", "LOAD", "return 1 --"+strings.Repeat("x", 16000)).S
	var full atomic.Bool
	defer full.Store(true)
	fillers := make(chan *Plain, 900)
	assemble := func(n int) *Plain { // 4 MiB in the gateway
		from := &net.TCPAddr{IP: net.IPv4(127, 0, 0, map[bool]byte{true: 2, false: 1}[n%5 == 0])}
		c, err := (&net.Dialer{LocalAddr: from}).Dial("tcp", s.gateway(0))
		if err != nil {
			return nil
		}
		f := plain(c)
		fillers <- f
		f.all(append(times(1, "MULTI"), times(240, "EVALSHA", sha, "0")...)...)
		return f
	}
	execute := func(f *Plain) {
		if f != nil {
			f.Write(encode(cmd("EXEC")))
		}
	}
	var first []*Plain
	for n := range 56 {
		first = append(first, assemble(n))
	}
	for _, f := range first {
		execute(f)
	}
	for i := range 4 {
		go func() {
			for n := 56 + i; n < cap(fillers) && !full.Load(); n += 4 {
				execute(assemble(n))
			}
		}()
	}
	burst := func(more ...[]string) bool {
		return slices.ContainsFunc(p.all(append(times(50, "BALANCE", "bob"), more...)...), func(r Reply) bool {
			return r.T == '-' && strings.Contains(r.S, "memory")
		})
	}
	hits := 0
	for end := s.rec.now() + 90*sec; hits < 3 && s.rec.now() < end; sleep(.1) {
		if burst() && burst(cmd("INFO")) {
			hits++
		}
	}
	full.Store(true)
	sleep(1)
	for len(fillers) > 0 {
		(<-fillers).Close()
	}
	if hits == 0 {
		s.abandon("the gateway's memory did not fill")
	}
	sleep(12)
	s.talk(p, "D16 D15 B2", "ECHO after => after", "BALANCE bob => [[7 0]]", "BALANCE alice => [[100 0]]")
	s.talk(s.connect(0), "D31", "SET k v => OK")
}

func awkwardClients(s *Story) {
	s.begin()
	s.mark(Mark{Kind: "other-keys"})
	other := s.connect(1)

	// A long inline command, and behind it a SET whose value looks like a command. They come in three pieces.
	for _, length := range []int{4096, 16000, 16383, 16384, 16385, 32768} {
		p, n := s.connect(0), itoa(int64(length))
		s.set(p, "ECHO", strings.Repeat("x", 600))
		s.set(p, "PING")
		inline, value := "ECHO "+strings.Repeat("y", length-7)+"\r\n", "SET injected"+n+" 1\r\n"
		second := string(encode(cmd("SET", "note"+n, value)))
		cut := strings.Index(second, value)
		for _, piece := range cmd(inline[:length-300], inline[length-300:]+second[:cut], second[cut:]) {
			p.Write([]byte(piece))
			sleep(.3)
		}
		rs, got := p.some(2), s.set(other, "MGET", "note"+n, "injected"+n).A
		s.seen(len(rs[0].S) == length-7 && rs[1].S == "OK" && got[0].S == value && got[1].T == '_', "D16 B14",
			"behind an inline command of %d bytes, a SET got %v, its key is %v, and the key that its value names is %v", length, rs[1], got[0], got[1])
		p.Close()
	}

	for _, n := range []int64{10000, 20000, 30000} {
		var args []string
		for i := range n {
			args = append(args, itoa(i+1))
		}
		for _, source := range cmd("return #ARGV", "return tonumber(table.remove(ARGV))") {
			r := other.ask(append(cmd("EVAL", source, "0"), args...)...)
			s.seen(r.N == n || r.code() == "UNAVAILABLE" || n > 10000 && r.code() == "ERR", "D29 D33", "with the arguments 1 to %d, `%s` gave %v", n, source, r)
		}
	}

	// A client is some seconds behind with reading when its gateway gets SIGTERM. A reset promises nothing.
	s.set(other, "SET", "big", strings.Repeat("x", 100000))
	slow, err := (&net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 64<<10) })
	}}).Dial("tcp", s.gateway(0))
	if err != nil {
		s.abandon("%v", err)
	}
	slow.SetDeadline(time.Now().Add(time.Minute))
	slow.Write(slices.Repeat(encode(w("GET big"), w("INCR slow")), 200))
	if sleep(5); atoi(s.set(other, "GET", "slow").S) == 0 {
		s.abandon("no INCR of the slow reader ran")
	}
	s.fault("stop nyc/gateway")
	replies := int64(-1)
	for r := bufio.NewReader(slow); err == nil; replies++ {
		err = readRaw(r, &strings.Builder{})
	}
	ran := atoi(s.set(other, "GET", "slow").S)
	s.seen(err != io.EOF || ran <= replies/2, "D36", "at SIGTERM, a slow reader's connection was closed in good order after the replies to %d INCRs, but %d had run", replies/2, ran)
	s.fault("start nyc/gateway")
	s.serve(2, "D36")
	s.finish("B14")
}

// behindInOutage pipelines a TRANSFER behind commands for which a gateway must wait, while nothing can leave that gateway.
func behindInOutage(s *Story) {
	s.begin()
	s.mark(Mark{Kind: "other-keys"})
	other := s.connect(1)
	s.set(other, "OPEN", "bank", "0", "UNLIMITED")
	s.set(other, "OPEN", "shop", "0")
	pay := func(id string) []string { return cmd("TRANSFER", id, "bank", "shop", "1") }
	ran := func(id string) bool { return s.set(other, "LOOKUP", id).T != '_' }
	firsts := map[string][][]string{
		"GET": {w("GET k")}, "SCAN": {w("SCAN 0")}, "DBSIZE": {w("DBSIZE")}, "INFO": {w("INFO")},
		"EXEC": append(times(1, "WATCH", "k"), multi(w("SET k 1"))...),
	}
	gateway := s.process("nyc/gateway").Pid

	// These give up after a second. That one closes its side 10 ms behind its command, and the gateway is held up just then.
	quitters, script := map[string]*Plain{"within-EXEC": s.connect(0)}, s.connect(0)
	for name := range firsts {
		quitters["behind-"+name] = s.connect(0)
	}
	s.fault("isolate nyc")
	sleep(4)
	for name, first := range firsts {
		quitters["behind-"+name].Write(append(encode(first...), encode(pay("behind-"+name))...))
	}
	quitters["within-EXEC"].Write(encode(append(times(1, "WATCH", "k"), multi(pay("within-EXEC"))...)...))
	sleep(1)
	for _, p := range quitters {
		p.Close()
	}
	sleep(.3)
	sent := s.rec.now()
	script.Write(encode(pay("script")))
	sleep(.01)
	syscall.Kill(gateway, syscall.SIGSTOP)
	sleep(.002)
	script.Conn.(*net.TCPConn).CloseWrite()
	prompt := s.rec.now()-sent < 40*ms
	sleep(.2)
	syscall.Kill(gateway, syscall.SIGCONT)
	sleep(1)
	s.fault("heal")
	s.serve(11, "B12")
	for id := range quitters {
		s.seen(!ran(id), "D30", "the TRANSFER %s ran, though its client had closed 1.5 s before its gateway's links came back", id)
	}
	if script.SetDeadline(time.Now().Add(time.Second)); prompt {
		s.seen(ran("script"), "D30", "a client that closed its side right behind its TRANSFER got %v", script.next())
	}

	// These wait for their answers, through an outage that is longer than the deadline.
	s.fault("isolate nyc")
	sleep(4)
	var wg sync.WaitGroup
	refusals := make(chan string, len(firsts))
	for name, first := range firsts {
		p := s.connect(0)
		wg.Add(1)
		go func() {
			defer wg.Done()
			p.SetDeadline(time.Now().Add(40 * time.Second))
			p.Write(encode(first...))
			sleep(.5)
			sent := s.rec.now()
			p.Write(encode(pay("after-" + name)))
			r := last(p.some(len(first) + 1))
			s.seen(s.rec.now()-sent <= 11*sec, "D22", "in an outage, a TRANSFER behind %s was answered after %s: %v", name, at(s.rec.now()-sent), r)
			if r.code() == "UNAVAILABLE" {
				refusals <- "after-" + name
			}
		}()
	}
	sleep(15)
	s.fault("heal")
	wg.Wait()
	s.serve(3, "B12")
	for len(refusals) > 0 {
		id := <-refusals
		s.seen(!ran(id), "D19", "the TRANSFER %s was refused, and ran", id)
	}
	s.finish("B14")
}

// lateAttempt is the safe retry, to the letter. The first attempt waits in a frozen gateway until the id is forgotten.
func lateAttempt(s *Story) {
	s.idle("id_retention=20s")
	other, first := s.connect(1), s.connect(0)
	s.set(other, "OPEN", "alice", "100")
	s.set(other, "OPEN", "bob", "0")
	s.set(first, "PING")
	s.fault("pause nyc/gateway")
	for _, p := range []*Plain{first, s.connect(0)} { // on a connection that the gateway knows, and on one that it has yet to accept
		p.Write(encode(w("TRANSFER order alice bob 30")))
		sleep(1)
		p.Close()
	}
	s.talk(other, "D18", "TRANSFER order alice bob 30 => 70")
	for end := s.rec.now() + 90*sec; other.ask("LOOKUP", "order").T != '_' && s.rec.now() < end; {
		sleep(1)
	}
	s.fault("resume nyc/gateway")
	sleep(5)
	s.talk(s.connect(0), "B12", "SET k v => OK")
	s.talk(other, "B12 D18 D30", "BALANCE alice bob => [[70 0] [30 0]]")
}

// walk is a whole SCAN, or nil.
func (p *Plain) walk(count string) map[string]bool {
	found := map[string]bool{}
	for cursor := "0"; ; {
		r := p.ask("SCAN", cursor, "COUNT", count)
		if len(r.A) != 2 {
			return nil
		}
		for _, k := range r.A[1].A {
			found[k.S] = true
		}
		if cursor = r.A[0].S; cursor == "0" {
			return found
		}
	}
}

func nearDeadlines(s *Story) {
	s.idle()
	s.renewedKey()
	s.holdInScript()
	s.largeRead()
	s.massDeletes()
}

// renewedKey renews the only key just before its deadline, again and again, while SCAN and DBSIZE run.
func (s *Story) renewedKey() {
	type look struct {
		what     string
		from, to int64
		found    bool
	}
	var done atomic.Bool
	var wg sync.WaitGroup
	defer done.Store(true)
	looks := make([][]look, 12)
	for i := range looks {
		p := s.connect(0)
		wg.Add(1)
		go func() {
			defer wg.Done()
			for sleep(.007 * float64(i)); !done.Load(); sleep(.001) {
				if from := s.rec.now(); i%3 > 0 {
					if found := p.walk("100"); found != nil {
						looks[i] = append(looks[i], look{"a whole SCAN", from, s.rec.now(), found["lease"]})
					}
				} else if r := p.ask("DBSIZE"); r.T == ':' {
					looks[i] = append(looks[i], look{"DBSIZE", from, s.rec.now(), r.N == 1})
				}
			}
		}()
	}
	var lives [][2]int64 // the stretches in which the key existed without a break
	for p, end := s.connect(0), s.rec.now()+25*sec; s.rec.now() < end; {
		sent := s.rec.now()
		s.set(p, w("SET lease mine PX 300")...)
		born := s.rec.now()
		if s.until(sent + 290*ms); p.ask(w("PEXPIRE lease 5000")...).N == 1 {
			sleep(.25)
			if ended := s.rec.now(); p.ask("GET", "lease").S == "mine" {
				lives = append(lives, [2]int64{born, ended})
			}
		}
	}
	done.Store(true)
	wg.Wait()
	for _, l := range slices.Concat(looks...) {
		if slices.ContainsFunc(lives, func(life [2]int64) bool { return life[0] < l.from && l.to < life[1] }) {
			s.seen(l.found, "D27", "%s, from %s to %s, missed a key that existed throughout, and was renewed near its deadline", l.what, at(l.from), at(l.to))
		}
	}
	if len(lives) == 0 {
		s.abandon("no renewal came in time")
	}
}

// holdInScript asks again and again around a hold's deadline. Once a CAPTURE has said "expired", the commands behind it must agree.
func (s *Story) holdInScript() {
	p := s.connect(0)
	s.set(p, "OPEN", "shop", "0")
	for n := range int64(8) {
		id := "h" + itoa(n)
		capture := cmd("EVAL", "return redis.call('CAPTURE', KEYS[1], 1000)", "1", id) // of too much, so that it moves nothing
		if n < 2 {
			capture = cmd("CAPTURE", id, "1000")
		}
		s.set(p, "OPEN", id, "100")
		p.ask(capture...)
		s.set(p, "HOLD", id, id, "shop", "100", "EX", "1")
		sleep(.7)
		rounds := 0
		for end := s.rec.now() + 500*ms; s.rec.now() < end; sleep(.004) {
			p.Write(encode(capture, cmd("LOOKUP", id), cmd("BALANCE", id)))
			rounds++
		}
		for range rounds {
			if rs := p.some(3); strings.Contains(rs[0].S, "SETTLED") {
				s.seen(rs[1].field("state") != "held" && rs[2].String() != "[[0 100]]", "B2 D15 D23", "`%v`, and behind it LOOKUP said %v, and BALANCE %v", rs[0], rs[1], rs[2])
			}
		}
	}
}

// largeRead sends a read that is too large for the log after a key's deadline, while one large write holds the log up.
func (s *Story) largeRead() {
	p, writer, large := s.connect(0), s.connect(1), s.connect(0)
	names := cmd("MGET", "lease")
	for n := range 4500 {
		names = append(names, fmt.Sprintf("%01000d", n))
	}
	mget, value := encode(names), make([]byte, MiB)
	s.rnd.Read(value)
	for range 2 {
		l := s.leader()
		var links []string
		for _, site := range without(sites, l) {
			links = append(links, "throttle "+l+" "+site+" 2")
		}
		s.fault(links...)
		large.SetDeadline(time.Now().Add(time.Minute))
		large.Write(mget[:len(mget)-1]) // it is no command until its last byte has come
		sleep(2)
		s.set(p, w("SET lease mine PX 1500")...)
		due := s.rec.now() + 1500*ms // the deadline is no later than this
		s.until(due - 700*ms)
		writer.SetDeadline(time.Now().Add(time.Minute))
		writer.Write(encode(cmd("SET", "big", string(value))))
		s.until(due + 300*ms)
		large.Write(mget[len(mget)-1:])
		s.seen(p.ask("GET", "lease").S != "mine", "D25", "a GET that was sent 0.3 s after a key's deadline returned its value")
		r := large.next()
		s.seen(len(r.A) == 0 || r.A[0].S != "mine", "D25", "an MGET of 4,500 long names that was sent 0.3 s after a key's deadline returned its value")
		writer.next()
		s.fault("heal")
		sleep(5)
	}
	s.set(p, w("SET lease mine")...)
	r := large.ask(names...)
	s.seen(len(r.A) > 0 && r.A[0].S == "mine", "D28", "an MGET of 4,500 long names missed a living key: %v", r)
	s.set(p, w("DEL lease big")...)
}

func (s *Story) massDeletes() {
	p := s.connect(0)
	change := func(verb string, from, to int64, value ...string) {
		for ; from < to; from += 2000 {
			c := cmd(verb)
			for n := from; n < min(from+2000, to); n++ {
				c = append(append(c, "k"+itoa(n)), value...)
			}
			s.set(p, c...)
		}
	}
	have := int64(50000)
	change("MSET", 0, have, "1")
	for _, keep := range []int64{3001, 7, 1} {
		change("DEL", keep, have)
		have = keep
		if found := p.walk("10000"); found != nil {
			s.seen(len(found) == int(keep), "D27", "of 50,000 keys %d are left, and SCAN finds %d", keep, len(found))
		}
		s.seen(s.set(p, "DBSIZE").N == keep, "D27", "of 50,000 keys %d are left, and DBSIZE gives another number", keep)
	}
}

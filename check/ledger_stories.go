package main

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// withWallets plays a story with the ledger's clients and the feed's readers beside the usual load.
func withWallets(play func(*Story)) func(*Story) {
	return func(s *Story) {
		s.wallets = true
		play(s)
	}
}

// ledgerSelftestScene makes a small record for ledgerLies: the wallets alone, for a few seconds.
func ledgerSelftestScene(s *Story) {
	s.start()
	s.load = &Load{s: s, prefix: "e0:"}
	s.load.startWallets()
	sleep(12)
	s.load.stop()
	s.seen(s.load.auditFeed(), "D55", "the feed could not be read")
}

// postSome makes postings that a later restore or recovery keeps or gives up, and returns the whole feed.
func (s *Story) postSome(label string, count int) []Posting {
	p := s.connect(0)
	defer p.Close()
	p.ask(w("OPEN bank 0 UNLIMITED")...)
	p.ask(w("OPEN shop 0")...)
	for i, end := 0, time.Now().Add(30*time.Second); i < count; {
		if r := p.ask("POST", label+itoa(int64(i)), "MEMO", label, "LEGS", "bank", "shop", "7"); r.field("cursor") != "" {
			i++
		} else if sleep(.1); time.Now().After(end) {
			s.abandon("POST gave %v", r)
		}
	}
	return postingsIn(p.ask(w("XRANGE postings - +")...).A)
}

// checkFork holds the cluster to a feed of which it has kept a first part. The cursors of the rest must never be taken for new ones.
func (s *Story) checkFork(what string, old []Posting, kept int) {
	check := func(now []Posting) {
		s.seen(len(now) >= kept && slices.EqualFunc(now[:kept], old[:kept], Posting.equal), "D55 D58", "after %s the feed is %v", what, now)
		for gw := range entries {
			p := s.connect(gw)
			for i := kept - 1; i < len(old); i += max(1, (len(old)-kept)/4) {
				for _, c := range [][]string{cmd("XREAD", "STREAMS", "postings", old[i].cursor), cmd("XRANGE", "postings", "("+old[i].cursor, "+")} {
					r := p.ask(c...)
					s.seen((r.code() == "FORKED") == (i >= kept) && (i >= kept || r.T != '-'), "D58", "%s kept %d postings, and %v gave %v", what, kept, c, r)
				}
				r := p.ask("ACCOUNT", "shop", "AT", old[i].cursor)
				right := i >= kept && r.code() == "FORKED" || i < kept && r.field("available") == old[i].fields["to_available"]
				s.seen(right, "D57 D58", "%s kept %d postings, and the shop at %v had %v", what, kept, old[i], r)
			}
			statement := postingsIn(p.ask(w("STATEMENT shop COUNT 1000")...).A)
			slices.Reverse(statement)
			s.seen(slices.EqualFunc(statement, now[min(1, len(now)):], Posting.equal), "D57", "after %s the statement is %v", what, statement)
			p.Close()
		}
	}
	s.must("D58", "resume-expiry")
	check(s.postSome("", 0))
	check(s.postSome("after-"+what, len(old)-kept+5)) // so that the numbers of the lost postings are used again
}

func ledgerForks(s *Story) {
	s.start()
	kept := len(s.postSome("first", 12))
	s.must("D38", "backup --plain "+s.work+"/monday")
	old := s.postSome("second", 12)
	s.down()
	s.mu.Lock()
	s.dir = s.work + "/second"
	s.mu.Unlock()
	s.up("--restore", s.work+"/monday", "--stores", "3")
	s.settle(5)
	s.checkFork("the restore", old, kept)

	kept = len(s.postSome("third", 12))
	sleep(2) // for sea to have them all
	s.shrink("sea")
	old = s.postSome("fourth", 12)
	s.fault(each("kill", without(sites, "sea")...)...)
	s.fault("start sea")
	sleep(5)
	s.force()
	s.settle(1)
	s.checkFork("the forced recovery", old, kept)
}

// ledgerRoundTrip goes down to one site, refills the others from it on empty disks, and leaves one of those as the only source.
func ledgerRoundTrip(s *Story) {
	s.begin("log_size=2MiB")
	for i := range 4 {
		s.fault(w("kill isolate pause kill")[i] + " " + s.leader())
		s.serve(15, "B5 B6")
	}
	last := s.leader()
	others := without(sites, last)
	s.fault(append(each("resume", others...), "heal")...)
	s.comeBack("empty", others...)
	s.rejoin(5, "D4 D7")
	s.scrub("B13 D4")
	for _, site := range append(cmd(last), others[1:]...) {
		s.fault("kill " + site)
		s.serve(15, "B5 B6")
	}
	s.finish("B1")
}

// ledgerCatchUp has a site catch up by difference through a failover, and then leaves it as the only copy that clients can read.
func ledgerCatchUp(s *Story) {
	s.begin("log_size=2MiB")
	s.fault("stop sea") // in good order, so that its stores have all their data on disk
	s.serve(3, "B5")
	checkPump := s.pump(1_000_000) // so that every log is trimmed past it
	s.spaced()
	leader := s.leader()
	s.fault("start sea")
	sleep(s.rnd.Float64())
	s.fault("kill " + leader)
	s.serve(5, "B5")
	s.rejoin(4, "D4 D70")
	for _, name := range w("sea/store-0 sea/store-1") {
		text, _ := os.ReadFile(s.process(name).Log)
		if !strings.Contains(string(text), "catching up by difference") {
			s.mark(Mark{Kind: "incomplete", Text: name + " did not catch up by difference"})
		}
	}
	s.scrub("D70")
	for _, site := range without(sites, "sea", leader) {
		s.spaced()
		s.fault("kill " + site)
		s.serve(15, "B5 B6")
	}
	checkPump("D70")
	s.finish("B1 D70")
}

// ledgerHistory races for the refunds of payments while their ids are forgotten and leaders die. Then their postings lapse too.
func ledgerHistory(s *Story) {
	const payments, price = 300, 400
	s.idle("id_retention=10s", "posting_retention=60s")
	commands, readings := times(1, w("OPEN shop 0 UNLIMITED")...), [][]string(nil)
	for i := range int64(payments) {
		readings = append(readings, cmd("ACCOUNT", "buyer"+itoa(i)))
		commands = append(commands, cmd("OPEN", "buyer"+itoa(i), itoa(price)), cmd("POST", "order"+itoa(i), "LEGS", "buyer"+itoa(i), "shop", itoa(price)))
	}
	receipts, paidAt := s.connect(0).all(commands...), s.rec.now()
	cursor := func(i int64) string { return receipts[2+2*i].field("cursor") }
	seal, _ := s.operate("", "seal --quiet")

	var refunded, unsure, smallestExcess [payments]atomic.Int64
	var forgotten atomic.Int64
	s.load = &Load{s: s}
	for n := range 60 {
		s.load.spawn("refund", n%3, patient, func(c *Client) {
			i, amount := c.rnd.Int63n(payments), 1+c.rnd.Int63n(40)
			refund := slices.Concat(cmd("POST", c.l.unique("back"), "REFUND", "order"+itoa(i)), oneOf(c, nil, cmd("AT", cursor(i)), cmd("AT", cursor(i))))
			o := c.do("", append(refund, "LEGS", "shop", "buyer"+itoa(i), itoa(amount)))
			switch code := o.reply().code(); {
			case o.outcome() == unknown:
				unsure[i].Add(amount)
			case code == "":
				refunded[i].Add(amount)
			case code == "EXCEEDS" && (smallestExcess[i].Load() == 0 || amount < smallestExcess[i].Load()):
				smallestExcess[i].Store(amount)
			case code == "NOORIGINAL":
				forgotten.Add(1)
				s.seen(!slices.Contains(refund, "AT") && o.Ret > paidAt+9*sec, "D79", "%v", o)
			}
		})
	}
	s.killLeaders(6)
	s.load.stop()
	p, exhausted := s.connect(1), 0
	for i, r := range p.all(readings...) {
		back, least, excess := atoi(r.field("available")), refunded[i].Load(), smallestExcess[i].Load()
		s.seen(back <= price && least <= back && back <= least+unsure[i].Load() && (excess == 0 || back+excess > price), "D75 D79",
			"buyer%d paid %d and has %v. Refunds of %d were acknowledged, %d are unknown, and one of %d got EXCEEDS", i, price, r, least, unsure[i].Load(), excess)
		if excess > 0 {
			exhausted++
		}
	}
	if exhausted == 0 || forgotten.Load() == 0 {
		s.abandon("%d payments were refunded in full, and %d refunds met a forgotten id", exhausted, forgotten.Load())
	}
	s.talk(p, "D79", "LOOKUP order0 => nil", "OPEN other 5 => 1", "TRANSFER order0 other shop 5 => 0",
		"POST late REFUND order0 AT "+cursor(0)+" LEGS shop buyer0 "+itoa(price)+" => EXCEEDS", "POST crossed REFUND order1 AT "+cursor(2)+" LEGS shop buyer1 1 => NOORIGINAL")
	s.must("D83", "seal --quiet --check "+seal)

	for end := s.rec.now() + 120*sec; p.ask("XREAD", "COUNT", "1", "STREAMS", "postings", cursor(0)).code() != "TRIMMED"; sleep(1) {
		if s.rec.now() > end {
			s.abandon("no posting lapsed")
		}
	}
	s.seen(s.rec.now() > paidAt+59*sec, "D63 D79", "a posting lapsed after %s, and not 60 s", at(s.rec.now()-paidAt))
	s.talk(p, "D63 D77 D79", "STATEMENT buyer0 AFTER "+cursor(0)+" => TRIMMED", "FIND any AFTER "+cursor(0)+" => TRIMMED", "ACCOUNT buyer0 AT "+cursor(0)+" => TRIMMED",
		"POST lapsed REFUND order0 AT "+cursor(0)+" LEGS shop buyer0 1 => NOORIGINAL")
	out, ok := s.operate("", "seal --quiet --check "+seal)
	s.seen(!ok, "D83", "a seal was confirmed without its postings: %s", out)
}

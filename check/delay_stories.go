package main

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// In the stories of this file, time passes while messages are late or nothing is served.

// slowLinks would let a leader that took late answers for the time fall behind, and then leap past the deadlines of holds and keys.
func slowLinks(s *Story) {
	s.begin()
	for i := range 60 {
		s.load.spawn("group", i%3, patient, (*Client).expiringHold)
	}
	for _, lost := range [][]string{nil, w("sea sjc dal"), w("ash")} {
		s.shrink(lost...)
		voters := len(s.status().Voters)
		for i, delay := range w("600ms 1s 1500ms") {
			st := s.settle(voters)
			var faults []string
			for _, far := range without(slices.Concat(st.Voters, entries), st.Leader, entries[i]) {
				faults = append(faults, "delay "+st.Leader+" "+far+" "+delay)
			}
			s.fault(faults...)
			sleep(4)
			s.fault("heal")
			s.resume(2, "")
		}
		s.rejoin(voters, "D4")
	}
	s.finish("B14")
}

func thinEntry(s *Story) {
	s.begin()
	for range 100 {
		s.load.pipeline(2, 12, 0, 500e6)
	}
	var faults []string
	for _, site := range sites {
		faults = append(faults, "throttle lax "+site+" 0.2")
	}
	s.fault(faults...)
	s.expect(15, 10*sec, "D31", []int{0, 1})
	s.fault("kill " + s.leader())
	s.expect(8, 10*sec, "B5 D31", []int{0, 1})
	s.mend()
	s.resume(10, "D31")
	s.rejoin(5, "D4")
	s.finish("B14")
}

// idsOutlastOutages repeats a payment after each outage. An id ages only while the cluster is writable.
func idsOutlastOutages(s *Story) {
	const retention = 12
	s.idle(fmt.Sprintf("id_retention=%ds", retention))
	s.talk(s.connect(1), "D17", "OPEN a 100 => 1", "OPEN b 0 => 1")
	pay := func(id int, when string) {
		var r Reply
		for end := s.rec.now() + 60*sec; r.T != ':' && s.rec.now() < end; sleep(.1) {
			if c, err := s.dial(1); err == nil {
				r = plain(c).ask("TRANSFER", fmt.Sprint(id), "a", "b", "1")
				c.Close()
			}
		}
		s.seen(r.N == int64(99-id), "D18", "%s, payment %d gave %v, and not %d", when, id, r, 99-id)
	}
	named := func(role string) (names []string) {
		for _, p := range s.processes() {
			if strings.Contains(p.Name, role) {
				names = append(names, p.Name)
			}
		}
		return names
	}
	outages := [][]string{
		each("kill", sites[:3]...), each("pause", sites...), each("isolate", sites...),
		each("isolate", entries...), each("kill", named("/gateway")...), each("kill", named("/store")...),
	}
	for id, faults := range outages {
		s.rejoin(5, "D4")
		pay(id, "before an outage")
		s.fault(faults...)
		sleep(retention + 3)
		s.mend()
		pay(id, fmt.Sprint("after ", faults))
	}

	// With one site and one entry point, no majority of clocks can outvote the site's.
	s.rejoin(5, "D4")
	s.shrink(without(sites, "chi")...)
	for _, entry := range w("nyc lax") {
		s.fault("kill " + entry)
		sleep(8)
	}
	s.fault("clock den --step=10m")
	sleep(3)
	s.fault("clock chi --rate=3")
	p := s.connect(1)
	for began := s.rec.now(); s.rec.now() < began+(retention-2)*sec; sleep(1) {
		r := p.ask(w("TRANSFER raced a b 1")...)
		s.seen(r.code() == "UNAVAILABLE" || r.N == int64(99-len(outages)), "D3 D18", "%s after its first attempt, a payment gave %v", at(s.rec.now()-began), r)
	}
	s.talk(p, "D3 D18", fmt.Sprintf("BALANCE b => [[%d 0]]", len(outages)+1))
}

// slowLeader makes the leader's links thin, and then lets its store and its log run only now and then. The last is done at two sites.
func slowLeader(s *Story) {
	s.begin()
	s.mark(Mark{Kind: "other-keys"})
	var bulky atomic.Bool
	bulky.Store(true)
	for gw := range entries { // together about 8 Mbit/s
		s.load.spawn("setup", gw, patient, func(c *Client) {
			if sleep(.05); bulky.Load() {
				value := make([]byte, 40_000)
				c.rnd.Read(value)
				s.answers(times(1, "SET", "bulky", string(value)), patient)
			}
		})
	}
	losesLead := func(leader, why string) {
		s.lastFault, s.lastText = s.rec.now(), why
		_, moved := s.await(10, func(st *Status) bool { return st.Writable && st.Leader != leader })
		s.seen(moved, "D87", "%s still leads after 10 s of %s", leader, why)
		s.note("%s: status showed the lead's move within %s", why, at(s.rec.now()-s.lastFault))
		s.serve(8, "B5 D87")
	}
	sleep(4)
	leader := s.leader()
	var links []string
	for _, site := range without(sites, leader) {
		links = append(links, "throttle "+leader+" "+site+" 3")
	}
	s.fault(links...)
	losesLead(leader, "links of 3 Mbit/s")
	s.fault("heal")
	bulky.Store(false)
	s.rejoin(5, "D4")

	resume := s.stutter(s.leader()+"/store-0", .9, .1)
	s.serve(15, "B5 D87")
	resume()
	s.rejoin(5, "D4")

	s.shrink("sea", "sjc", "dal")
	s.spaced()
	leader = s.leader()
	resume = s.stutter(leader+"/log", .09, .01)
	losesLead(leader, "a log that runs for a tenth of the time")
	resume()
	s.finish("B14")
}

// stutter stops a process and lets it run in turn, for so many seconds each, until the function that it returns is called.
func (s *Story) stutter(name string, stopped, running float64) (resume func()) {
	var done atomic.Bool
	pid := s.process(name).Pid
	s.lastFault, s.lastText = s.rec.now(), name+" began to stutter"
	go func() {
		for ; !done.Load() && !s.ended.Load(); sleep(running) {
			syscall.Kill(pid, syscall.SIGSTOP)
			sleep(stopped)
			syscall.Kill(pid, syscall.SIGCONT)
		}
	}()
	return func() { done.Store(true) }
}

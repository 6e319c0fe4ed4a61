package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// These stories force a recovery, and then have those that were given up come back.
// An operator's commands do not pass through the demo's links, so what must be out of their reach is paused or killed.

var (
	lostAfter   = regexp.MustCompile(`acknowledged after (\S+ \S+) UTC`)
	lostAtLeast = regexp.MustCompile(`AT LEAST ([\d,]+) WRITE`)
	unfenced    = regexp.MustCompile(`through the gateways? at ([a-z, ]+) until`)
)

// leaveBehind isolates some sites in the middle of moves, lets the others write on and give their last orders, and then takes those away with verb.
// The stranded entry point, if any, goes with them. It returns the transfers of the ledger.
func (s *stage) leaveBehind(survivors, voters []string, verb string, lastOrders func(), stranded ...string) []op {
	clerks := s.startLedger()
	s.wait(3, 3)
	s.refuse(recovered, "recover --dry-run")
	s.demand(reshaped, "store rate 1MiB --yes")
	s.reshape(survivors[len(survivors)-1], 2)
	for i, site := range survivors {
		s.fillLog()
		s.wait(2, 3)
		if s.IntN(3) == 0 {
			s.demand(staysOut, "drain %s --yes", site)
		}
		s.inflict("isolate %s", site)
		s.await(4 - i)
	}
	s.reshape(voters[len(voters)-1], 2)
	if slices.Contains(stranded, "bos") { // which the survivors never hear of
		defer s.keepClusterFile()()
		s.demand(reshaped, "entry add bos --yes --no-wait")
	}
	if lastOrders != nil {
		lastOrders()
	}
	s.wait(2, 4)
	gone := slices.Concat(voters, stranded)
	left := s.shuffled(slices.Concat(survivors, entries), gone...)
	s.split(gone, left)
	for _, place := range gone {
		s.inflict("%s %s", verb, place)
	}
	for _, a := range survivors {
		for _, b := range s.shuffled(left, a) {
			must(s.fault("heal " + a + " " + b))
		}
	}
	clerks.sendHome()
	return clerks.history.Ops
}

const fillers = 20

// fillLog writes more than a small log keeps.
func (s *stage) fillLog() {
	c := s.open("den")
	defer c.Close()
	for i := range fillers {
		c.do(command{"MSET", fmt.Sprint("filler:", i%4), strings.Repeat("f", 1<<20), "filler", strings.Repeat("g", 1<<20)})
	}
}

// recovery has the old voters come back with more writes than were kept: first among themselves, and then for all to hear.
// One of them ends as the only copy. What was given up must never be seen again.
func recovery(s *stage) {
	s.boot("")
	order, count := s.shuffled(sites), 2+s.IntN(3)
	survivors, voters := order[:count], order[count:]
	verb, stranded := pick(s.Rand, "kill", "pause"), pick(s.Rand, nil, []string{"lax"}, []string{"bos"})
	transfers := s.leaveBehind(survivors, voters, verb, nil, stranded...)
	for _, site := range survivors {
		s.photograph(site)
	}
	founder := pick(s.Rand, survivors...)
	s.inflict("clock %s --step=%s", founder, pick(s.Rand, "25h", "-450ms"))
	warning, kept := s.forceRecovery(transfers, "--from "+founder+" --destroyed "+strings.Join(voters, ",")) // which is untrue
	for _, place := range slices.Concat(voters, stranded) {
		s.fault(undo[verb] + " " + place) // bos is no longer in the layout
	}
	for _, gateway := range stranded {
		s.wait(3, 3)
		if c, err := s.dial(gateway); err == nil {
			got := c.do(cmd("SET fenced 1"))
			s.check(recovered, !got.definite() || strings.Contains(unfenced.FindString(warning), gateway), "the old voters took a write at %s, despite this:\n%s", gateway, warning)
			c.Close()
		}
	}
	if stranded != nil {
		s.inflict("heal") // or its clients would rightly see the old history
		s.wait(5, 5)
	}
	s.endure(func(s *stage) {
		s.inflict("heal")
		s.wait(0, 2)
		s.jolt(s.leader())
		s.undrainAll()
		s.settle()
		s.demand(reshaped, "store add %s --yes", order[4]) // whose name the old voters may have given out too
		s.demand(reshaped, "entry add bos --yes")
		s.judgeTermMetric()
		s.inflict("kill %s", founder)
		s.restore(founder, "old") // from before the recovery
		s.startAll(founder)
		s.wait(3, 3)
		s.leaveOnly(recovered, order[4], kept)
	})
}

// hearsay restarts the survivors with a cluster file that is ahead of their logs: the voters have since ordered
// new stores for the survivors' own sites, and a new entry point.
func hearsay(s *stage) {
	s.boot("")
	order := s.shuffled(sites)
	survivors, voters := order[:2], order[2:]
	transfers := s.leaveBehind(survivors, voters, "kill", func() {
		s.demand(reshaped, "entry add bos --yes --no-wait")
		for _, site := range survivors {
			s.reshape(site, 2)
		}
		s.wait(2, 2)
		s.inflict("kill bos")
	})
	for _, place := range slices.Concat(survivors, entries[:s.IntN(4)]) {
		s.inflict("kill %s", place)
		s.startAll(place)
	}
	s.wait(3, 3)
	_, kept := s.forceRecovery(transfers, "--from "+pick(s.Rand, survivors...))
	s.endure(func(s *stage) {
		s.inflict("heal")
		s.startAll(slices.Concat(sites, s.places("gateway"))...)
		s.leaveOnly(recovered, pick(s.Rand, sites...), kept)
	})
}

// leaveOnly makes one site the only copy, which must have what was kept, and no more.
func (s *stage) leaveOnly(p promise, site string, kept cut) {
	s.undrainAll()
	s.settle()
	s.wait(15, 15)
	for _, other := range s.shuffled(sites, site) {
		s.lose("kill", other)
	}
	again := s.readCut(kept.transfers)
	s.check(p, slices.Equal(again.has, kept.has) && again.balances.String() == kept.balances.String(), "%s has another history", site)
	s.startAll(sites...)
}

// hollow orders a recovery from a site that has lost a store, which the other survivor has only from a later time.
// That may be refused, but must not use up the other survivor.
func hollow(s *stage) {
	s.boot(smallLog)
	order := s.shuffled(sites)
	transfers := s.leaveBehind(order[:2], order[2:], "kill", nil)
	pair := order[:2]
	victim := pick(s.Rand, s.processes(pair[0], "store")...)
	s.inflict("kill %s", victim)
	s.empty(victim)
	s.startAll(pair[0])
	s.wait(3, 3)
	if _, err := s.operate("recover --dry-run --from %s", pair[0]); err != nil {
		pair = pair[1:]
	}
	s.forceRecovery(transfers, "--from "+pair[0])
}

// reprieve has the voters come back, and write on, while the operator reads the warning.
func reprieve(s *stage) {
	s.boot("")
	order := s.shuffled(sites)
	s.leaveBehind(order[:2], order[2:], "kill", nil)
	_, outcome := s.confirm("recover", func(warning string) string {
		s.split(order[:2], slices.Concat(order[2:], entries))
		for _, site := range order[2:] {
			for _, entry := range entries {
				must(s.fault("heal " + site + " " + entry))
			}
		}
		s.startAll(order[2:]...)
		s.exchange(recovered, "SET reprieved 1 => +OK")
		s.wait(2, 2)
		return asked(warning)
	})
	s.check(recovered, outcome() != nil, "it went ahead, though every gateway knew of a leader")
	s.inflict("heal")
	s.undrainAll()
	s.settle()
	s.exchange(recovered, `GET reprieved => "1"`)
}

// forceRecovery holds what is kept against the warning. The founder is struck just as it gets the order.
func (s *stage) forceRecovery(transfers []op, flags string) (string, cut) {
	_, outcome := s.confirm("recover "+flags, func(string) string { return "yes" })
	s.check(recovered, outcome() != nil, "a plain yes was enough")
	warning, outcome := s.confirm("recover "+flags, asked)
	s.say("%s", warning)
	after := lostAfter.FindStringSubmatch(warning)
	if after == nil {
		must(fmt.Errorf("the warning names no time: %w", outcome()))
	}
	s.wait(0, pick(s.Rand, 0.05, 0.5, 2))
	s.jolt(strings.TrimPrefix(asked(warning), "recover from "))
	if outcome() != nil && !s.writesResume() {
		_, outcome = s.confirm("recover "+flags, asked)
		s.check(recovered, outcome() == nil, "the second try failed too")
	}
	s.check(recovered, eventually(time.Minute, s.writesResume), "no write after the recovery: %s", s.headline())
	s.demand(recovered, "resume-expiry")
	kept := s.readCut(transfers)
	instant, err := time.Parse(time.DateTime, after[1])
	must(err)
	lost := kept.judge(s.verdict, recovered, instant.Sub(s.began), s.now())
	s.note("the recovery lost %d acknowledged transfers", lost)
	if least := lostAtLeast.FindStringSubmatch(warning); least != nil {
		doubtful := len(slices.DeleteFunc(slices.Clone(transfers), func(o op) bool { return !o.Reply.inDoubt() }))
		s.check(recovered, int(atoi(strings.ReplaceAll(least[1], ",", ""))) <= lost+doubtful+(len(sites)-1)*fillers, "at least %s were to be lost, but %d were, and %d are in doubt", least[1], lost, doubtful)
	}
	return warning, kept
}

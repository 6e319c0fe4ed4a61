package main

// jumps sets the leader's clock a day ahead, which the documents say changes nothing while most clocks are right.
func jumps(s *stage) {
	must(s.start())
	s.wait(8, 8) // for the lead to settle
	leader := s.await(5).Leader
	s.exchange(wrongClock, "OPEN a 100 | OPEN b 0 | TRANSFER t a b 10 | HOLD long a b 5 EX 600 => :1 | :1 | :90 | :85")
	s.inflict("clock %s --step=25h", leader)
	s.wait(5, 5)
	s.await(5)
	s.exchange(wrongClock, `LOOKUP long | TRANSFER t a b 10 | BALANCE b => [..."held"...] | :90 | [[:10 :0]]`)
	s.inflict("kill %s", leader)
	s.await(4)
	s.exchange(wrongClock, "HOLD short a b 5 EX 1 | SET short 1 PX 500 => :... | +OK")
	s.wait(2, 2)
	s.exchange(wrongClock, `LOOKUP short | GET short => [..."expired"...] | nil`)
	lastSiteAhead(s, leader)
}

// lastSiteAhead leaves the site with the wrong clock as the only one, and then has it lose touch with the right clocks.
func lastSiteAhead(s *stage, site string) {
	unharmed := func() {
		s.await(1)
		s.wait(2, 2)
		s.exchange(wrongClock, `LOOKUP long | TRANSFER t a b 10 | BALANCE b => [..."held"...] | :90 | [[:10 :0]]`)
	}
	s.startAll(site)
	s.await(5)
	for i, other := range s.shuffled(sites, site) {
		s.inflict("kill %s", other)
		s.await(4 - i)
		s.wait(2, 2)
	}
	unharmed()
	s.inflict("kill %s", site)
	s.startAll(site)
	unharmed()
	s.inflict("isolate %s", site)
	s.wait(4, 4)
	s.inflict("heal")
	unharmed()
	for _, entry := range entries {
		s.inflict("kill %s/gateway", entry)
	}
	s.wait(4, 4)
	s.startAll(entries...)
	unharmed()
}

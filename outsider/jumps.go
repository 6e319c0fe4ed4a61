package main

// jumps sets the leader's clock a day ahead, and then right again. The documents allow a stale read for that, and no more.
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
}

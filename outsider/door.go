package main

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
)

// These stories are about the gateways: several at an entry point, and more clients than they can serve.

// gatewayName is what the history calls a gateway's process.
func gatewayName(process string) string { return strings.TrimSuffix(process, "/gateway") }

// named asks a gateway, as a Sentinel, which gateway to use.
func (s *stage) named(asked string) string {
	c := s.open(asked)
	defer c.Close()
	r := c.do(cmd("SENTINEL GET-MASTER-ADDR-BY-NAME holdout"))
	for name, address := range s.manifest().Gateways {
		if len(r.Items) == 2 && address == net.JoinHostPort(r.Items[0].Text, r.Items[1].Text) {
			return name
		}
	}
	return r.String()
}

// siblings has every workload at each of nyc's three gateways. The one that Sentinel names is lost, at times with the leader.
func siblings(s *stage) {
	own := []string{"nyc", "nyc/gateway-1", "nyc/gateway-2"}
	s.crowd.join(own[1], own[2])
	s.crowd.join(own[2], own[0])
	for round, verb := range s.shuffled([]string{"kill", "pause", "stop", "kill", "pause", "kill"}) {
		s.wait(4, 6)
		victim := s.named(own[0])
		if !s.check(sentinel, slices.Contains(own, victim) && s.named(own[1]) == victim, "nyc names %s", victim) {
			continue
		}
		rest, process := s.shuffled(own, victim), victim
		if victim == "nyc" {
			process += "/gateway"
		}
		listener := s.open(rest[0])
		listener.do(cmd("SUBSCRIBE +switch-master"))
		s.inflict("%s %s", verb, process)
		if verb == "pause" {
			listener.SetDeadline(time.Now().Add(3 * time.Second))
			heard := listener.read()
			s.check(sentinel, strings.Contains(heard.String(), "+switch-master"), "a subscriber heard %v of the silence of %s", heard, victim)
		}
		listener.Close()
		leader := s.leader()
		if round%2 == 1 {
			s.inflict("kill %s", leader)
		}
		s.wait(1, 1)
		for _, asked := range rest {
			got := s.named(asked)
			s.check(sentinel, slices.Contains(rest, got), "without %s, %s names %s", victim, asked, got)
		}
		s.wait(1, 4)
		s.inflict("resume %s", process)
		s.startAll(process, leader)
		s.await(5)
	}
	s.calmly("gateways come and go", func() {
		s.demand(reshaped, "gateway add den --yes")
		s.demand(reshaped, "gateway remove den/gateway-3 --yes")
	})
}

// stepper is a burst without the pipeline, as most clients send it.
func stepper(c *client) func() {
	count := 0
	return func() {
		count++
		key := fmt.Sprintf("burst:%s:%d", c.name, count)
		for i := 0; i < burstLength && c.do(single(key, "", cmd("INCRBY %s %d", key, 1<<(2*i)))).Kind != 0; i++ {
			if c.IntN(2) == 0 && c.do(single(key, "", cmd("GET %s", key))).Kind == 0 {
				return
			}
		}
		c.rest(100)
	}
}

// mob adds many clients of all kinds at some gateways, until it is sent home.
func (s *stage) mob(size int, gateways ...string) *crowd {
	mob := &crowd{history: s.history, dial: s.dial, count: uint64(s.now().Milliseconds()) << 24}
	for i := range size {
		gateway := pick(s.Rand, gateways...)
		switch n := s.IntN(10); {
		case i < 3:
			mob.spawn("sizes", gateway, sizer)
		case n < 6:
			mob.spawn("burst", gateway, stepper)
		case n < 8:
			mob.spawn("burst", gateway, burster)
		default:
			mob.spawn("retry", gateway, retrier(gateways))
		}
	}
	return mob
}

// crush overloads an entry point by making all its links thin, with a failover on top.
// Then clients give up on a gateway that is cut off, before their commands can have left it.
func crush(s *stage) {
	for _, mbit := range []string{"2", "0.5"} {
		gate := pick(s.Rand, entries...)
		s.atOnce("throttle "+gate+" %s "+mbit, sites)
		mob, began := s.mob(600, gate), s.now()
		s.wait(12, 12)
		s.jolt(s.leader())
		s.wait(10, 10)
		mob.sendHome()
		s.inflict("heal")
		refused := 0
		for _, ops := range s.groups("burst") {
			for _, o := range ops {
				if o.Call > began && o.Reply.refused() {
					refused++
				}
			}
		}
		s.note("%d commands were refused at %s Mbit/s", refused, mbit)
		s.check(shedding, refused > 0, "nothing was refused at %s Mbit/s", mbit)
		s.wait(10, 10)
		o := s.timeWrite(gate)
		s.check(shedding, o.Reply.definite() && o.Return-o.Call < time.Second, "10 s after the overload: %v", o)
		s.await(5)
	}
	s.inflict("isolate lax")
	s.wait(4, 4)
	now, _ := s.status()
	s.check(readiness, now.Health != "healthy", "lax gets no writes, but: %s", s.headline())
	for i := range 10 {
		c := s.open("lax")
		c.send(encode(cmd("SET abandoned %d", i)))
		s.wait(0.3, 0.3)
		c.Close()
	}
	script := s.open("lax") // it closes its side right behind its last command, and so has not given up
	defer script.Close()
	script.SetDeadline(time.Now().Add(patience))
	script.Write(encode(cmd("INCR scripted"), cmd("INCR scripted")))
	must(script.Conn.(interface{ CloseWrite() error }).CloseWrite())
	s.wait(1, 1)
	s.inflict("heal")
	first, second := script.read(), script.read()
	s.check(departed, first.number() == 1 && second.number() == 2, "a script got %v and %v", first, second)
	s.wait(5, 5)
	s.exchange(departed, "GET abandoned => nil")
}

// stampede is short enough for the peak: a crowd that does not pipeline, through a frozen leader, a lasting cut and a death.
func stampede(s *stage) {
	mob := s.mob(300, entries...)
	defer mob.sendHome()
	s.wait(5, 5)
	leader := s.leader()
	s.warp(map[string]float64{leader: standstill}, func() {
		s.inflict("pause %s", leader)
		s.wait(3, 3)
		s.inflict("resume %s", leader)
		s.wait(1, 1)
	})
	leader = s.await(5).Leader
	s.inflict("cut %s %s", leader, s.shuffled(sites, leader)[0])
	s.wait(15, 15)
	leader = s.leader()
	s.lose("kill", leader)
	s.inflict("heal")
	s.startAll(leader)
}

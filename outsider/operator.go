package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// operator goes through the demo's flags, faults, status and settings, and an operator's mistakes.
func operator(s *stage) {
	s.secure, s.flags = false, []string{"--stores", "3", "--no-delay"}
	must(s.start())
	s.check(demoWorks, s.now() < 10*time.Second, "writable only after %v", s.now())
	s.exchange(demoWorks, "SET kept 1 | OPEN a 9 | OPEN b 0 | HOLD open a b 1 => +OK | :1 | :1 | :8")
	layout(s)
	processFaults(s)
	linkFaults(s)
	mistakes(s)
	endings(s)
	settings(s)
}

func (s *stage) timeWrite(gateway string) op {
	c := s.open(gateway)
	defer c.Close()
	o := single("", "", cmd("SET timed 1"))
	o.Gateway, o.Call = gateway, s.now()
	o.Reply = c.do(o.wire()...)
	o.Return = s.now()
	return o
}

func layout(s *stage) {
	m, now := s.manifest(), s.await(5)
	s.check(demoWorks, len(m.Processes) == 5*4+3*2 && len(m.Gateways) == 3, "demo.json with --stores 3: %+v", m)
	for _, p := range m.Processes {
		s.check(demoWorks, p.Dir == filepath.Join(s.dir, p.Name), "%s is in %s", p.Name, p.Dir)
	}
	s.allRunning(demoWorks, "at the start")
	for i, gateway := range entries {
		s.check(demoWorks, m.Gateways[gateway] == fmt.Sprint("127.0.0.1:", s.port+1+i), "gateways: %v", m.Gateways)
	}
	page, err := http.Get(m.Dashboard)
	must(err)
	page.Body.Close()
	s.check(demoWorks, page.StatusCode == http.StatusOK, "the dashboard says %s", page.Status)
	if c, err := dial(fmt.Sprint("127.0.0.2:", s.port+1)); !s.check(demoWorks, err != nil, "the gateway listens on every address") {
		c.Close()
	}
	text, _ := s.holdout("status", "--dir", s.dir, "--json")
	var fields map[string]any
	must(json.Unmarshal([]byte(text), &fields))
	for _, name := range []string{"writable", "leader", "term", "voters", "panel", "voting_set_changes", "sites"} {
		s.check(statusTrue, fields[name] != nil, "status lacks %s", name)
	}
	s.check(statusTrue, now.Changes == 0 && len(now.Panel) == 3, "a new cluster has %+v", now)
}

func processFaults(s *stage) {
	old := s.pid("sea/log")
	s.inflict("pause sea/log")
	s.check(demoWorks, procField(old, "State") == "T", "sea/log is not stopped")
	s.inflict("kill sea")
	s.inflict("kill sea")
	s.check(demoWorks, !running(old), "sea/log still runs")
	s.await(4)
	s.exchange(demoWorks, "SET x 1 | SET x 2 => +OK | +OK")
	s.wait(1, 1)
	now := s.await(4)
	s.check(statusTrue, now.Changes == 1 && now.Sites["sea"].State == "down" && now.Sites["sea"].Lag >= 2, "without sea: %+v", now)
	s.startAll("sea/store-2", "sea", "sea")
	s.allRunning(demoWorks, "after start")
	s.await(5)
	s.inflict("kill den/witness")
	s.check(statusTrue, eventually(apart, func() bool {
		now, _ = s.status()
		return slices.Equal(slices.Sorted(slices.Values(now.Panel)), []string{"ash", "lax", "nyc"}) && now.Changes == 2
	}), "with two witnesses: %+v", now)
	s.startAll("den")
	for _, places := range [][]string{entries, sites, slices.Concat(entries, sites)} {
		for _, place := range places {
			s.inflict("pause %s", place)
		}
		s.wait(1, 1)
		asked := s.now()
		now, err := s.status()
		s.check(statusTrue, err == nil && !now.Writable && s.now()-asked <= 2*time.Second, "with %v paused, after %v: %+v %v", places, s.now()-asked, now, err)
		for _, place := range places {
			s.inflict("resume %s", place)
		}
		s.await(5)
	}
	for _, site := range sites { // the data must be in reach while any one copy of it is
		if site != "sea" {
			s.inflict("kill %s/store-0", site)
		}
	}
	s.exchange(demoWorks, `MGET kept k1 k2 k3 k4 k5 k6 k7 k8 k9 | BALANCE a b => ["1" nil...] | [[:8 :1] [:0 :0]]`)
	s.startAll(sites...)
	s.await(5)
}

func linkFaults(s *stage) {
	toAllSites := func(format string) {
		for _, site := range sites {
			s.inflict(format, site)
		}
	}
	toAllSites("delay nyc %s 200ms")
	o := s.timeWrite("nyc")
	s.check(demoWorks, o.Reply.definite() && o.Return-o.Call >= 200*time.Millisecond, "with 200 ms to every site: %v", o)
	s.inflict("heal nyc")
	toAllSites("throttle nyc %s 0.5")
	c, began := s.open("nyc"), s.now()
	defer c.Close()
	noise := make([]byte, 125_000)
	for i := range noise {
		noise[i] = byte(s.Uint32())
	}
	got := c.do(command{"SET", "slow", string(noise)})
	s.check(demoWorks, got.definite() && s.now()-began > 1500*time.Millisecond, "a megabit at 0.5 Mbit/s got %v after %v", got, s.now()-began)
	s.inflict("heal")
	toAllSites("cut %s nyc --one-way")
	o = s.timeWrite("nyc")
	s.check(deadline, o.Reply.Kind == '-' && !o.Reply.definite() && o.Return-o.Call <= commandDeadline+schedulingSlack, "with no way back: %v", o)
	s.inflict("heal")
	s.check(demoWorks, s.timeWrite("nyc").Reply.definite(), "no write after heal")
	clockFaults(s)
}

// clockFaults sets all clocks over an hour ahead, twice. That moves no deadline, unless they count an outage that no clock ran through.
func clockFaults(s *stage) {
	places := slices.Concat(sites, entries)
	setAhead := func() {
		for _, place := range places {
			s.inflict("clock %s --step=31m", place)
			s.inflict("clock %s --step=31m", place)
		}
	}
	s.exchange(demoWorks, "SET hour 1 EX 3600 => +OK")
	setAhead()
	s.await(5)
	s.wait(1, 1)
	s.exchange(wrongClock, `GET hour => "1"`)
	s.killAtOnce(places...)
	setAhead()
	s.startAll(places...)
	s.await(5)
	s.wait(1, 1)
	s.exchange(demoWorks, "GET hour => nil")
}

func mistakes(s *stage) {
	file, spare := filepath.Join(s.dir, "cluster.toml"), s.dir+"-spare"
	defer os.RemoveAll(spare)
	text, err := os.ReadFile(file)
	must(err)
	must(os.WriteFile(file+".garbled", []byte("[[site"), 0o644))
	must(os.WriteFile(file+".foreign", []byte(strings.Replace(string(text), "\nid = '", "\nid = 'X", 1)), 0o644))
	refuses := func(format string, args ...any) {
		words := cmd(format, args...)
		out, err := s.holdout(words...)
		s.check(badInput, err != nil && !errors.Is(err, errHung) && out != "" && !strings.Contains(out, "goroutine "), "holdout %v: %v: %.300s", words, err, out)
		s.say("%.200s", strings.TrimSpace(out))
	}
	for _, words := range []string{"kill", "kill mars", "kill chi/store-9", "explode chi", "cut chi chi", "cut chi/log ash", "isolate chi/log",
		"flap ash chi 0s", "flap ash chi x", "throttle ash chi -1", "throttle ash chi NaN", "delay ash chi -5ms", "heal mars",
		"clock chi --rate=-1", "clock chi --rate=NaN", "clock chi --step=x"} {
		refuses("fault --dir %s %s", s.dir, words)
	}
	refuses("fault --dir %s kill chi", spare)
	refuses("demo --dir %s --base-port %d", s.dir, s.port+250)
	refuses("demo --dir %s --base-port %d", spare, s.port)
	refuses("demo --dir %s --base-port 65500", spare)
	refuses("demo --dir %s --base-port %d --stores -1", spare, s.port+250)
	refuses("serve sea/log --cluster %s --dir %s/sea/log", file, s.dir)
	refuses("serve sea/log --cluster %s --dir %s/port-in-use", file, spare)
	s.inflict("kill sea")
	refuses("serve sea/log --cluster %s --dir %s/ash/log", file, s.dir)
	refuses("serve sea/store-1 --cluster %s --dir %s/sea/store-0", file, s.dir)
	refuses("serve sea/log --cluster %s.garbled --dir %s/sea/log", file, s.dir)
	refuses("serve sea/log --cluster %s.foreign --dir %s/sea/log", file, s.dir)
	refuses("format sea/log --cluster %s --dir %s/sea/log", file, s.dir)
	s.startAll("sea")
	s.await(5)
	s.allRunning(badInput, "after the mistakes")
}

func endings(s *stage) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
		before := s.manifest()
		s.inflict("pause dal")
		must(s.stop(signal))
		for _, p := range before.Processes {
			s.check(demoWorks, eventually(2*time.Second, func() bool { return !running(p.Pid) }), "%s outlived the demo's %v", p.Name, signal)
		}
		if signal == syscall.SIGINT {
			busy, err := net.Listen("tcp", before.Gateways["den"])
			must(err)
			out, err := s.holdout(cmd("demo --dir %s --base-port %d", s.dir, s.port)...)
			s.check(badInput, err != nil && !errors.Is(err, errHung), "with a gateway's port in use: %v: %s", err, out)
			busy.Close()
		}
		s.flags = nil
		must(s.start())
		s.exchange(durable, `GET kept | BALANCE a | GET hour => "1" | [[:8 :1]] | nil`)
	}
}

// settings shortens the deadline and the memory of ids. The log's time is an hour ahead of the clocks by now.
func settings(s *stage) {
	must(s.configure("id_retention = \"5s\"\ncommand_deadline = \"3s\""))
	s.exchange(expiry, "HOLD brief a b 1 EX 1 | TRANSFER forget a b 1 => :7 | :6")
	s.wait(3, 3)
	s.exchange(wrongClock, `LOOKUP brief => [..."expired"...]`)
	s.exchange(decidedOnce, "TRANSFER forget a b 1 => :6")
	s.wait(8, 8)
	s.exchange(decidedOnce, "CAPTURE open => :1")
	s.inflict("isolate lax")
	s.wait(3, 3)
	o := s.timeWrite("lax")
	s.check(deadline, o.Reply.Kind == '-' && o.Return-o.Call <= 3*time.Second+schedulingSlack, "with a deadline of 3 s: %v", o)
}

package main

// The stories of this file are about who may do what, the trail of what was done, and moving a ledger to another cluster.

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// login connects as a user, or gives nil while that gateway is down or refuses.
func (s *Story) login(gw int, user string) *Plain {
	c, err := tls.Dial("tcp", s.gateway(gw), s.trust())
	if err != nil {
		return nil
	}
	p := plain(c)
	if p.ask("AUTH", user, s.secretOf(user)).S != "OK" {
		p.Close()
		return nil
	}
	return p
}

func (s *Story) secretOf(user string) string {
	text, _ := os.ReadFile(s.dir + "/private/" + user + ".secret")
	return strings.TrimSpace(string(text))
}

// talkAs is talk on a new connection of a user.
func (s *Story) talkAs(gw int, user, promises string, lines ...string) {
	p := s.login(gw, user)
	if p == nil {
		s.abandon("%s could not log in", user)
	}
	defer p.Close()
	s.talk(p, promises, lines...)
}

// killLeaders kills the leader so many times, and starts it again 2 s later.
func (s *Story) killLeaders(times int) {
	for range times {
		sleep(2 + 2*s.rnd.Float64())
		leader := s.leader()
		s.fault("kill " + leader)
		sleep(2)
		s.fault("start " + leader)
	}
}

// rights has users try what their rights forbid: first in turn, and then in races with an admin while leaders die.
func rights(s *Story) {
	s.flags = cmd("--secure")
	s.idle()
	for _, user := range cmd("app --role payments", "shop --role payments --debit shop:* --read open:*", "support --role payments --allow restrict",
		"disputes --role payments --allow force", "replay --role payments --allow resend --debit shop:*", "viewer --role read-only --read shop:*") {
		s.must("D84", "user add "+user)
	}
	sleep(2.5)
	const hidden = "7654321" // what the account rich has, which no reply to a limited user may show
	s.talk(s.connect(0), "D84", "OPEN shop:a 1000000 => 1", "OPEN shop:b 0 => 1", "OPEN open:a 1000000 => 1", "OPEN rich 7654320 CEILING "+hidden+" => 1", "OPEN bank 0 UNLIMITED => 1",
		"OPEN bound 100 FLOOR 10 DAILY 50 CEILING 500 => 1", "TRANSFER gift shop:a rich 1 => 999999", "TRANSFER theirs open:a shop:b 5 => 999995",
		"HOLD lien open:a shop:b 5 => 999990", "TRANSFER private bank bound 1 => -1")
	for gw := range entries {
		s.forbidden(gw, hidden)
		s.killLeaders(1)
	}
	s.talk(s.connect(0), "D84", "LOOKUP x => nil", "BALANCE rich open:a => [["+hidden+" 0] [999990 5]]")
	s.talkAs(0, "disputes", "D84", "EVAL|redis.call('POST',KEYS[1],'FORCE','LEGS',KEYS[2],KEYS[3],9) return 1|3|forced|shop:b|shop:a => 1")
	s.talkAs(1, "replay", "D84", "MULTI => OK", "RESEND => QUEUED", "TRANSFER again shop:b shop:a 1 => QUEUED", "EXEC => [OK -5]")
	s.raceForRights()
}

// forbidden sends commands with the id x, which must stay unspent.
func (s *Story) forbidden(gw int, hidden string) {
	refused := func(user string, commands ...string) {
		p := s.login(gw, user)
		if p == nil {
			s.abandon("%s could not log in", user)
		}
		defer p.Close()
		for _, text := range commands {
			c := w(text)
			// As a script, the command may name anything that it has declared.
			script := slices.Concat(cmd("EVAL", "return redis.call(unpack(ARGV))", itoa(int64(len(c)))), c, c)
			for way, r := range cmd(p.ask(c...).String(), p.ask(script...).String(), fmt.Sprint(p.all(multi(c)...))) {
				s.seen(strings.Contains(r, "NOPERM") || way > 0 && strings.Contains(r, "ERR"), "D73 D84", "%s sent `%s` %s, and got %s", user, text, cmd("alone", "in a script", "in a MULTI")[way], r)
			}
		}
	}
	refused("app", "OPEN x 5", "OPEN x 0 UNLIMITED", "OPEN x 0 FLOOR -1", "ALTER x bound STATE frozen", "POST x FORCE LEGS shop:b shop:a 9", "TRANSFER x bank shop:a 1", "HOLD x bank shop:a UPTO 1")
	refused("shop", "OPEN x 0", "TRANSFER x open:a shop:a 1", "TRANSFER x shop:a shop:b 1 open:a shop:a 1", "POST x LEGS shop:a shop:b 1 rich shop:a 0", "HOLD x open:a shop:a 1",
		"CAPTURE lien", "RELEASE lien", "ADJUST x lien 1", "ADJUST x lien BY -1", "POST x HOLD lien LEGS open:a shop:b 1", "POST x REFUND gift LEGS rich shop:a 1",
		"TRANSFER theirs open:a shop:b 5", "HOLD lien open:a shop:b 5")
	for _, user := range w("shop viewer") {
		refused(user, "BALANCE rich", "BALANCE shop:a rich", "ACCOUNT rich", "ACCOUNT rich AT 1", "STATEMENT rich", "HOLDS rich", "LOOKUP private", "FIND any", "ACCOUNTS 0",
			"XRANGE postings - +", "XREVRANGE postings + -", "XREAD STREAMS postings 0", "XINFO STREAM postings")
		p := s.login(gw, user)
		for _, text := range cmd("STATEMENT shop:a", "LOOKUP gift", "TRANSFER over"+itoa(int64(gw))+" shop:a rich 1", "READONLY", "STATEMENT shop:a ASC", "BALANCE rich", "ACCOUNT rich") {
			r := p.ask(w(text)...)
			s.seen(!strings.Contains(r.String(), hidden) && (!strings.HasPrefix(text, "STATEMENT") || len(r.A) == 2), "D84", "%s sent `%s`, and got %v", user, text, r)
		}
		p.Close()
	}
	refused("support", "ALTER x bound FLOOR 9", "ALTER x bound FLOOR NONE", "ALTER x bound DAILY 51", "ALTER x bound DAILY NONE", "ALTER x bound CEILING 501", "ALTER x bound ZONE +01:00",
		"ALTER x bound STATE frozen DAILY 51", "POST x FORCE LEGS shop:b shop:a 9")
	for _, user := range w("app disputes replay") {
		r := fmt.Sprint(s.login(gw, user).all(multi(cmd("RESEND"), w("TRANSFER x open:a shop:a 1"))...))
		s.seen(strings.Contains(r, "NOPERM"), "D84", "%s resent another's payment, and got %s", user, r)
	}
}

// raceForRights has an admin make holds and change a limit, just as limited users try to change them. The feed shows who did what.
func (s *Story) raceForRights() {
	var stop atomic.Bool
	var serial, refusals atomic.Int64
	var wg sync.WaitGroup
	for i := range 18 {
		user := w("admin shop support")[i/3%3]
		wg.Add(1)
		go func() {
			defer wg.Done()
			p := s.login(i%3, user)
			for n := int64(i); p != nil && !stop.Load(); n++ {
				id, hold := fmt.Sprint(user, i, "-", n), "race"+itoa(serial.Load()+n%2)
				choices := map[string][]string{
					"admin":   {"HOLD race" + itoa(serial.Load()+1) + cmd(" open:a", " shop:a")[n/2%2] + " shop:b 9", "ALTER " + id + " bound DAILY " + itoa(n*37%100)},
					"shop":    {"CAPTURE " + hold, "ADJUST " + id + " " + hold + " BY -1", "CAPTURE " + hold + " 1"},
					"support": {"ALTER " + id + " bound DAILY " + itoa(n*53%100)},
				}[user]
				if p.ask(w(choices[int(n)%len(choices)])...).code() == "NOPERM" {
					refusals.Add(1)
				} else if user == "admin" && n%2 == 0 {
					serial.Add(1)
				}
			}
		}()
	}
	s.killLeaders(4)
	stop.Store(true)
	wg.Wait()
	daily, made := int64(0), map[string]int{}
	for _, p := range s.wholeFeed() {
		user := p.fields["user"]
		made[user]++
		s.seen(user != "shop" || strings.HasPrefix(p.fields["from"], "shop:"), "D84", "the shop made %v", p)
		if p.fields["to"] == "bound" && p.fields["daily"] != "" {
			s.seen(user != "support" || atoi(p.fields["daily"]) <= daily, "D84", "the limit was %d before %v", daily, p)
			daily = atoi(p.fields["daily"])
		}
	}
	if s.note("in the races, %d commands got NOPERM, and the postings by user are %v", refusals.Load(), made); made["shop"] == 0 || made["support"] == 0 || refusals.Load() == 0 {
		s.abandon("the users did not race")
	}
}

// trail acts and is refused amid faults, also while nothing is writable. Each must then be in the trail exactly once.
func trail(s *Story) {
	s.flags = cmd("--secure")
	s.begin()
	s.must("D85", "user add viewer --role read-only")
	sleep(2.5)
	const stranger, wrongSecret = "no-such-user", "not-the-secret"
	want := map[string]int{}
	refuse := func(gw int) {
		s.talkAs(gw, "viewer", "D85", "DEL k => NOPERM", "AUTH "+stranger+" "+wrongSecret+" => WRONGPASS")
		want["NOPERM"]++
	}
	for round, verb := range w("kill pause isolate kill") {
		leader, site := s.leader(), s.follower()
		s.must("D85", "drain --yes "+site)
		s.must("D85", "undrain "+site)
		want["drain"], want["undrain"] = want["drain"]+1, want["undrain"]+1
		refuse(round % 3)
		s.fault(verb + " " + leader) // before it can have forwarded much
		s.serve(5, "B5")
		s.mend()
		s.rejoin(5, "D4")
	}
	s.fault(each("kill", sites...)...)
	refuse(1)
	sleep(1)
	s.fault("kill den/gateway")
	s.mend()
	s.resume(6, "")
	s.finish("D85")
	s.must("D85", "export trail --quiet "+s.work+"/trail.csv")
	got := map[string]int{}
	for _, row := range readCSV(s.work + "/trail.csv") {
		if strings.HasPrefix(row["outcome"], "NOPERM") && row["user"] == "viewer" {
			got["NOPERM"]++
		} else if want[row["action"]] > 0 && row["user"] == "admin" && (row["outcome"] == "ok" || row["outcome"] == "unknown") {
			got[row["action"]]++
		}
	}
	s.seen(maps.Equal(got, want), "D85", "the trail has %v, and not %v", got, want)
	text, _ := os.ReadFile(s.work + "/trail.csv")
	for _, secret := range cmd(stranger, wrongSecret, s.secretOf("admin"), s.secretOf("viewer")) {
		s.seen(!strings.Contains(string(text), secret), "D85", "the trail shows a secret, or the name of an unknown user")
	}
	out, ok := s.operate("", "export trail --user viewer "+s.work+"/peek.csv")
	s.seen(!ok, "D85", "a user that is no admin exported the trail: %s", out)
}

// moveLedger exports the wallets amid their load and a failover, and imports them into a new cluster amid more failovers.
func moveLedger(s *Story) {
	s.begin()
	s.newHoard(20_000)
	s.talk(s.connect(0), "D86", "OPEN saver 900 DAILY 800 => 1", "HOLD lasting saver hoard:0 300 EX 3600 REF kept => 600")
	exported, again := s.work+"/ledger.csv", s.work+"/again.csv"
	s.insistAmidFailover("D86", "export ledger --quiet "+exported)
	s.finish("B14")
	rows := readCSV(exported)
	s.seen(isOnePosition(rows, s.finalFeed()), "D86", "the %d exported rows are the ledger at no position of the feed", len(rows))

	s.mark(Mark{Kind: "rollback"})
	s.replaceDemo("second", "--import")
	s.talk(s.connect(0), "D86", "OPEN early 5 => UNAVAILABLE")
	s.insistAmidFailover("D86", "import "+exported)
	s.must("D86", "import "+exported)
	s.must("D86", "export ledger --quiet "+again)
	key := func(row map[string]string) string { return row["kind"] + row["account"] + row["id"] }
	copies := map[string]map[string]string{}
	for _, row := range readCSV(again) {
		copies[key(row)] = row
	}
	s.seen(len(copies) == len(rows), "D86", "%d rows were imported, and %d exported again", len(rows), len(copies))
	for _, row := range rows {
		same := copies[key(row)]
		delete(row, "deadline")
		delete(same, "deadline")
		s.seen(maps.Equal(row, same), "D86", "%v was imported, and is exported as %v", row, same)
	}
	resendAt := func(at, reply string) {
		s.talk(s.connect(1), "D86", "MULTI => OK", "RESEND AT "+at+" => QUEUED", "TRANSFER dated"+at+" saver hoard:0 1 => QUEUED", "EXEC => "+reply)
	}
	now := s.connect(1).ask("TIME").A[0].S
	resendAt("1500000000000", "ERR")
	resendAt(itoa(atoi(now)*1000+60_000), "ERR")
	s.must("D86", "resume-expiry")
	s.killLeaders(1)
	resendAt(s.connect(1).ask("TIME").A[0].S+"000", "ERR")
	s.must("D86", "audit --quiet --work "+s.work+"/audit.partial")
	s.talk(s.connect(2), "D86", "TRANSFER over saver hoard:0 501 => LIMIT", "CAPTURE lasting 100 => 100", "BALANCE saver => [[800 0]]")
}

// insistAmidFailover kills the leader just after a command has begun. The command may fail for that, but must succeed when it is run again.
func (s *Story) insistAmidFailover(promises, command string) {
	leader, succeeded := s.leader(), make(chan bool)
	go func() { _, ok := s.operate("", command); succeeded <- ok }()
	sleep(.3 + .3*s.rnd.Float64())
	s.fault("kill " + leader)
	sleep(2)
	if s.fault("start " + leader); !<-succeeded {
		s.note("`holdout %s` failed in a failover", command)
		s.insist(promises, command)
	}
}

// isOnePosition tells whether some first part of the feed gives exactly the exported accounts, and what the exported holds still hold.
func isOnePosition(rows []map[string]string, feed []Posting) bool {
	type balances [2]int64
	exported, replayed, differing := map[string]balances{}, map[string]balances{}, map[string]bool{}
	for _, row := range rows {
		name := row["kind"] + " " + row["account"] + row["id"]
		exported[name], differing[name] = balances{atoi(row["available"]), atoi(row["held"])}, true
	}
	change := func(name string, by balances) {
		now := balances{replayed[name][0] + by[0], replayed[name][1] + by[1]}
		want, listed := exported[name]
		if replayed[name], differing[name] = now, true; now == want && (listed || strings.HasPrefix(name, "hold ")) {
			delete(differing, name)
		}
	}
	return slices.ContainsFunc(feed, func(p Posting) bool {
		for _, e := range effectsOf(p.fields["kind"], atoi(p.fields["amount"])) {
			if change("account "+p.fields[e.side], balances{e.available, e.held}); e.held != 0 {
				change("hold "+cmp.Or(p.fields["hold"], p.fields["id"]), balances{0, e.held})
			}
		}
		return len(differing) == 0
	})
}

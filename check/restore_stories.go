package main

import (
	"fmt"
	"time"
)

// In the stories of this file, a backup is taken or restored under further strain.

// retryAfterLateRestore: an id ages only while a cluster is writable, and so not while it lies in a backup.
func retryAfterLateRestore(s *Story) {
	const retention, payments = 40, 50
	s.idle(fmt.Sprintf("id_retention=%ds", retention))
	s.talk(s.connect(0), "D17", "OPEN a 100 => 1", "OPEN b 0 => 1")
	var transfers [][]string
	for id := range payments {
		transfers = append(transfers, cmd("TRANSFER", fmt.Sprint(id), "a", "b", "1"))
	}
	pay := func(gw int, when string) {
		p := s.connect(gw)
		defer p.Close()
		replies := p.all(transfers...)
		s.seen(len(replies) == payments, "D18", "%s, only %d payments were answered", when, len(replies))
		for id, r := range replies {
			s.seen(r.T == ':' && r.N == int64(99-id), "D18 D39", "%s, payment %d gave %v, and not %d", when, id, r, 99-id)
		}
		s.talk(p, "D18 D39", fmt.Sprintf("BALANCE b => [[%d 0]]", payments))
	}
	pay(0, "before the backup")
	folder := s.work + "/monday"
	s.must("D38", "backup --plain "+folder)
	s.crashes()
	s.down()
	sleep(retention + 5)
	s.mark(Mark{Kind: "rollback"}) // A restored cluster counts its terms afresh.
	s.replaceDemo("second", "--restore", folder)
	s.down()
	s.configure(fmt.Sprintf("id_retention=%ds", retention))
	s.up()
	s.settle(5)
	s.must("D39", "resume-expiry")
	sleep(3) // for ids to be forgotten, if they had aged
	pay(1, "after a late restore")
}

// backupAtPeak backs up the leader's site while it makes second copies, beside `holdout bench`. Then every site dies at once.
func backupAtPeak(s *Story) {
	s.begin()
	s.mark(Mark{Kind: "other-keys"})
	writes, benched := atoi(env("PEAK", "5000")), make(chan struct{})
	go func() {
		defer close(benched)
		flags := fmt.Sprintf("bench --quiet --pipeline --duration 70s --writes %d --reads %d --dir", writes, 4*writes)
		out, ok := run(5*time.Minute, "", append(w(flags), s.dir)...)
		s.seen(ok, "B2 B14", "`holdout bench` failed: %s", out[max(0, len(out)-300):])
	}()
	sleep(10)
	site, folder := s.leader(), s.work+"/monday"
	s.must("D44", "store add --yes --no-wait "+site)
	s.must("D44", "store copies "+site+" 2 --yes --no-wait")
	began := s.rec.now()
	s.must("D38", "backup --plain "+folder+" --from "+site)
	out, ok := run(time.Minute, "", "backup", "verify", folder)
	s.seen(ok, "D38", "the backup does not verify: %s", out)
	s.must("D44", "layout follow")
	s.scrub("D44")
	s.swap("empty", site+"/store-1")
	s.serve(11, "B5 B15")
	s.fault("start " + site)
	sleep(1 + s.rnd.Float64())
	s.fault(each("kill", sites...)...)
	s.refuse(3, "B4")
	s.mend()
	s.resume(5, "")
	s.rejoin(5, "D4")
	<-benched
	s.finish("B14")
	s.replaceDemo("second", "--restore", folder)
	s.afterCut(began, "the restore", "D38 D39")
	s.finish("D39")
}

// stormAfterRestore empties a site of a restored cluster and gives it new stores amid random faults. It is then left alone.
func stormAfterRestore(s *Story) {
	s.begin()
	folder, began := s.work+"/monday", s.rec.now()
	s.must("D38", "backup --plain "+folder)
	s.finish("D38")
	s.replaceDemo("second", "--restore", folder)
	s.afterCut(began, "the restore", "D38 D39")
	s.rejoin(5, "D39")
	site := s.leader()
	s.comeBack("empty", site+cmd("", "/store-0")[s.rnd.Intn(2)])
	s.insist("D44", "store add --count 2 --no-wait "+site)
	s.storm(25)
	s.finishAlone(site, "D39 D7")
}

// resendAfterRestore sends lost writes backwards: first as they were, and then with RESEND, before and after a failover.
func resendAfterRestore(s *Story) {
	s.idle()
	s.talk(s.connect(0), "D17", "OPEN a 100 => 1", "OPEN b 0 => 1", "HOLD order a b 60 EX 3600 => 40")
	folder := s.work + "/monday"
	s.must("D38", "backup --plain "+folder)
	s.talk(s.connect(0), "D17", "CAPTURE order 10 => 10", "TRANSFER rent a b 90 => 0", "OPEN c 0 => 1", "TRANSFER gift b c 100 => 0")
	s.crashes()
	s.down()
	s.mark(Mark{Kind: "rollback"})
	s.replaceDemo("second", "--restore", folder)
	resend := func(p *Plain, write, reply string) {
		s.talk(p, "D39", "MULTI => OK", "RESEND => QUEUED", write+" => QUEUED", "EXEC => "+reply)
	}
	p := s.connect(0)
	s.talk(p, "D39", "TRANSFER gift b c 100 => UNAVAILABLE", "TRANSFER rent a b 90 => UNAVAILABLE", "LOOKUP rent => nil")
	resend(p, "TRANSFER gift b c 100", "UNAVAILABLE")
	resend(p, "OPEN c 0", "[OK 1]")
	resend(p, "TRANSFER gift b c 100", "[OK -100]")
	s.fault("kill " + s.leader())
	p = s.connect(1)
	resend(p, "TRANSFER rent a b 90", "[OK -50]")
	resend(p, "TRANSFER gift b c 100", "[OK -100]")
	resend(p, "CAPTURE order", "ERR")
	resend(p, "CAPTURE order 10", "[OK 10]")
	s.must("D39", "resume-expiry")
	s.talk(p, "D18 D39", "TRANSFER rent a b 90 => -50", "BALANCE a b c => [[0 0] [0 0] [100 0]]", "TRANSFER new a b 1 => NOFUNDS")
}

package main

import (
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
)

// A closing is what XINFO BOUNDS said just before a fault, and the files that were exported through that fault.
type closing struct {
	until, newest, closedUntil int64 // until is the time of the newest posting, so the period before it has ended
	postings, balances, totals string
	seal                       *string // as it was printed
}

// books exports and audits under load, each time through the loss of the leader. The files are compared with the final feed.
func books(s *Story) {
	s.begin()
	var closings []closing
	for i, verb := range w("kill pause isolate") {
		leader := s.leader()
		p := s.connect(i)
		bounds := p.ask(w("XINFO BOUNDS postings")...)
		p.Close()
		c := closing{closedUntil: atoi(bounds.field("closed_until")), postings: fmt.Sprint(s.work, "/postings", i, ".csv"), balances: fmt.Sprint(s.work, "/balances", i, ".csv")}
		if c.until, c.newest = parseCursor(bounds.field("newest")); c.newest == 0 || c.closedUntil == 0 {
			s.abandon("XINFO BOUNDS gave %v", bounds)
		}
		c.totals, c.seal = fmt.Sprint(s.work, "/totals", i, ".csv"), new(string)
		closings = append(closings, c)
		var jobs sync.WaitGroup
		for promise, command := range map[string]string{
			"D66": "export postings " + c.postings + " --until " + itoa(c.until),
			"D67": "export balances " + c.balances + " --at " + itoa(c.until),
			"D69": "audit --work " + s.work + "/audit.partial",
			"D77": "export totals " + c.totals + " --by-prefix : --until " + itoa(c.until),
			"D83": "seal",
		} {
			jobs.Add(1)
			go func() {
				defer jobs.Done()
				out, ok := s.operate("", command+" --quiet")
				s.seen(ok, promise, "`holdout %s` failed: %s", command, out)
				if command == "seal" {
					*c.seal = strings.TrimSpace(out)
				}
			}()
		}
		sleep(.1 * s.rnd.Float64())
		s.fault(verb + " " + leader)
		s.serve(15, "B5 B6")
		jobs.Wait()
	}
	out, ok := s.operate("", "export postings "+s.work+"/early.csv --until "+itoa(closings[0].until+3_600_000))
	s.seen(!ok && !exists(s.work+"/early.csv"), "D65", "a period that has not ended was exported: %s", out)
	s.finish("B1")
	feed := s.finalFeed()
	for _, c := range closings {
		s.checkClosing(c, feed)
		s.checkSeal(*c.seal)
	}
	s.reconcile()
}

// finalFeed gives the postings that finish has read back. The judge compares those with what the clients saw.
func (s *Story) finalFeed() (feed []Posting) {
	s.rec.mu.Lock()
	defer s.rec.mu.Unlock()
	for _, l := range s.rec.lines {
		if l.Op != nil && l.Op.Kind == "feed" && l.Op.Phase == "audit" {
			feed = append(feed, postingsOf(l.Op)...)
		}
	}
	return feed
}

func (s *Story) checkClosing(c closing, feed []Posting) {
	end := slices.IndexFunc(feed, func(p Posting) bool { return p.time >= c.until })
	if end <= 0 {
		s.abandon("the feed of %d postings has no period before %d", len(feed), c.until)
	}
	late := slices.IndexFunc(feed, func(p Posting) bool { return p.number > c.newest && p.time < c.closedUntil })
	s.seen(late < 0, "D65", "the time before %d was closed at posting %d, and then gained %v", c.closedUntil, c.newest, feed[max(0, late)])

	var exported []Posting
	for _, row := range readCSV(c.postings) {
		p := Posting{cursor: row["cursor"], fields: row}
		maps.DeleteFunc(row, func(column, _ string) bool { return slices.Contains(w("cursor number time"), column) })
		exported = append(exported, p)
	}
	s.seen(slices.EqualFunc(exported, feed[:end], Posting.equal), "D66", "the %d exported postings before %d are not the feed's %d", len(exported), c.until, end)

	want := map[string]map[string]string{}
	for _, p := range feed[:end] {
		for _, e := range effectsOf(p.fields["kind"], 0) {
			name := p.fields[e.side]
			want[name] = map[string]string{"account": name, "available": p.fields[e.side+"_available"], "held": p.fields[e.side+"_held"]}
			if asset := p.fields["asset"]; asset != "" {
				want[name]["asset"] = asset
			}
		}
	}
	s.checkTotals(readCSV(c.totals), feed[:end])
	for _, row := range readCSV(c.balances) {
		if !s.seen(maps.Equal(row, want[row["account"]]), "D67", "the balances at %d have %v, and the feed gives %v", c.until, row, want[row["account"]]) {
			return
		}
		delete(want, row["account"])
	}
	s.seen(len(want) == 0, "D67", "the balances at %d lack %d accounts", c.until, len(want))
}

// checkTotals compares the totals of a period from the first posting with that period's postings.
func (s *Story) checkTotals(rows []map[string]string, period []Posting) {
	want := map[string]int64{}
	for _, p := range period {
		add := func(side, column string, sign int64) {
			group, _, _ := strings.Cut(p.fields[side], ":")
			want[p.fields["asset"]+" "+group+" "+column] += atoi(p.fields["amount"])
			want[p.fields["asset"]+" "+group+" closing"] += sign * atoi(p.fields["amount"])
		}
		switch p.fields["kind"] {
		case "open":
			add("to", "opened", 1)
		case "transfer", "capture":
			add("to", "credits", 1)
			add("from", "debits", -1)
		}
	}
	got := map[string]int64{}
	for _, row := range rows {
		for _, column := range w("opening opened credits debits closing") {
			got[row["asset"]+" "+row["group"]+" "+column] += atoi(row[column])
		}
	}
	for _, totals := range []map[string]int64{got, want} {
		maps.DeleteFunc(totals, func(_ string, n int64) bool { return n == 0 })
	}
	s.seen(maps.Equal(got, want), "D77", "the totals are %v, and the feed gives %v", got, want)
}

// checkSeal computes a seal from the bytes that XRANGE gives, and has the command check it and a false one.
func (s *Story) checkSeal(seal string) {
	cursor, printed, _ := strings.Cut(seal, ":")
	var hash [sha256.Size]byte
	p := s.connect(0)
	defer p.Close()
	for from := "-"; from != "("+cursor; {
		page := p.ask("XRANGE", "postings", from, cursor, "COUNT", "5000").A
		if len(page) == 0 {
			s.abandon("the seal %q names no posting", seal)
		}
		for _, item := range page {
			var fields []string
			for _, field := range item.A[1].A {
				fields = append(fields, field.S)
			}
			hash, from = sha256.Sum256(fmt.Appendf(hash[:], "*2\r\n%s%s", bulk(item.A[0].S)[0], encode(fields))), "("+item.A[0].S
		}
	}
	s.seen(printed == fmt.Sprintf("%x", hash), "D83", "the seal is %s, and the feed gives %x", seal, hash)
	s.must("D83", "seal --quiet --check "+seal)
	hash[0]++
	out, ok := s.operate("", fmt.Sprintf("seal --quiet --check %s:%x", cursor, hash))
	s.seen(!ok, "D83", "a false seal was confirmed: %s", out)
}

// readCSV gives each row's cells by the names of their columns. Empty cells are left out, and a file that cannot be read has no rows.
func readCSV(file string) (rows []map[string]string) {
	text, _ := os.ReadFile(file)
	lines, _ := csv.NewReader(strings.NewReader(strings.TrimPrefix(string(text), "\ufeff"))).ReadAll()
	for i := 1; i < len(lines); i++ {
		row := map[string]string{}
		for column, cell := range lines[i] {
			if cell != "" {
				row[lines[0][column]] = strings.TrimPrefix(cell, "'")
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// reconcile makes four payments of 7, and compares them with a file that agrees and with one that has each kind of difference.
func (s *Story) reconcile() {
	s.postSome("sale", 4)
	compare := func(rows string) (string, bool) {
		os.WriteFile(s.work+"/shop.csv", []byte("id,amount\n"+rows), 0o644)
		return s.operate("", "reconcile "+s.work+"/shop.csv --account shop --direction in --quiet --work "+s.work+"/shop.partial")
	}
	out, ok := compare("sale0,7\nsale1,7\nsale2,7\nsale3,7\n")
	s.seen(ok, "D68", "a file that agrees with the ledger was not accepted: %s", out)
	out, ok = compare("sale0,7\nsale0,7\nsale1,8\nsale2,7\nsale9,7\n")
	for _, difference := range w("repeated,sale0, different,sale1, extra,sale3, missing,sale9,") {
		s.seen(!ok && strings.Contains(out, difference), "D68", "the difference %s was not reported: %s", difference, out)
	}
	s.seen(!strings.Contains(out, "sale2"), "D68", "a payment that agrees was reported: %s", out)
}

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// replaceDemo destroys the cluster, and starts another with these flags.
func (s *Story) replaceDemo(folder string, flags ...string) {
	s.crashes()
	s.down()
	for _, place := range slices.Concat(sites, entries) {
		os.RemoveAll(filepath.Join(s.dir, place))
	}
	s.mu.Lock()
	s.dir, s.flags = filepath.Join(s.work, folder), nil
	s.mu.Unlock()
	s.up(flags...)
}

func (s *Story) wholeFeed() (feed []Posting) {
	p := s.connect(0)
	defer p.Close()
	for from := "-"; ; from = "(" + feed[len(feed)-1].cursor {
		page := postingsIn(s.set(p, "XRANGE", "postings", from, "+", "COUNT", "5000").A)
		if feed = append(feed, page...); len(page) == 0 {
			return feed
		}
	}
}

var restoredMoment = regexp.MustCompile(`as of (\S+): .* up to the cursor ([\d-]+)\.`)

// committedAfter reports whether the last postings before a time are of a commit that ended after it. A restore to each one's cursor
// then either has a later time, or stops before the commit, at the posting that was kept.
func (s *Story) committedAfter(until time.Time, postings []Posting, kept Posting, restore []string) bool {
	for _, p := range postings {
		out, _ := run(time.Minute, "", append(cmd("init", s.work+"/cursor-"+p.cursor, "--site", "ash=127.0.0.1", "--entry", "nyc=127.0.0.1", "--until", p.cursor), restore...)...)
		printed := restoredMoment.FindStringSubmatch(out)
		if printed == nil {
			return false
		}
		at, err := time.Parse(time.RFC3339Nano, printed[1])
		if err != nil || !at.After(until) && printed[2] != kept.cursor {
			return false
		}
	}
	return true
}

func continuousBackup(s *Story) {
	repository, key := s.work+"/repository", s.work+"/backup.key"
	recipient, _ := run(time.Minute, "", "backup", "keygen", key)
	s.flags = cmd("--backup-to", repository, "--recipient", strings.TrimSpace(recipient))
	s.begin()
	s.must("D38 R6", "backup")
	s.shrink(s.leader())
	s.must("D38", "backup")
	s.shrink(s.follower())
	s.shrink(s.leader())
	moment := s.rec.now()
	sleep(2)
	s.shrink(s.follower())
	s.serve(3, "R3")
	out, ok := run(time.Minute, "", "backup", "prune", repository, "--keep", "1s")
	s.seen(ok, "R4 R6", "prune failed: %s", out)
	s.finish("R3")
	feed := s.wholeFeed()
	archived := regexp.MustCompile(` to ` + feed[len(feed)-1].cursor + `\b`)
	for end := s.rec.now() + 30*sec; s.rec.now() < end && !archived.MatchString(out); sleep(1) {
		out, _ = run(time.Minute, "", "backup", "list", repository)
	}
	s.seen(archived.MatchString(out) && !strings.Contains(out, "GAP"), "R3 R6", "the last site did not archive everything: %s", out)
	out, ok = run(time.Minute, "", "backup", "verify", repository, "--identity", key)
	s.seen(ok, "R2 R4", "the repository does not verify: %s", out)

	restore := cmd("--restore", repository, "--identity", key)
	s.replaceDemo("newest", append(restore, "--stores", "1")...)
	got := s.wholeFeed()
	s.seen(slices.EqualFunc(got, feed, Posting.equal), "R1 R2 R3", "the newest moment has %d postings, which are not the %d of the old feed", len(got), len(feed))

	until := s.rec.began.Add(time.Duration(moment) * time.Microsecond).Truncate(time.Millisecond)
	s.replaceDemo("earlier", append(restore, "--stores", "3", "--until", until.Format(time.RFC3339Nano))...)
	want := slices.DeleteFunc(feed, func(p Posting) bool {
		millis, _, _ := strings.Cut(p.cursor, "-")
		return atoi(millis) > until.UnixMilli()
	})
	got = s.wholeFeed()
	if len(got) > 0 && len(got) < len(want) && s.committedAfter(until, want[len(got):], got[len(got)-1], restore) {
		want = want[:len(got)]
	}
	s.seen(slices.EqualFunc(got, want, Posting.equal), "R1 R2 R4", "the restore to %v has %d postings, which are not the %d up to then", until, len(got), len(want))
	s.afterCut(moment-150*ms, "the restore to a time", "R1 D39") // the log's time is not ours
	s.serve(3, "D39")
	s.finish("R1")
	s.down()

	var newest string
	filepath.Walk(repository+"/log", func(path string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() && !strings.HasPrefix(info.Name(), ".") {
			newest = path
		}
		return err
	})
	text, err := os.ReadFile(newest)
	if err != nil {
		s.abandon("%v", err)
	}
	text[len(text)-1] ^= 4
	os.WriteFile(newest, text, 0o600)
	out, ok = run(time.Minute, "", "backup", "verify", repository, "--identity", key)
	s.seen(!ok && strings.Contains(out, filepath.Base(newest)), "R5", "verify does not name an altered object: %s", out)
	out, _ = run(time.Minute, "", append(cmd("demo", "--dir", s.work+"/bad", "--base-port", itoa(int64(s.base))), restore...)...)
	s.seen(!exists(s.work+"/bad/demo.json") && strings.Contains(out, filepath.Base(newest)), "R5", "the restore does not name an altered object: %s", out)
}

// backupAmidFaults lets a backup fail, but one that succeeds must be whole.
func backupAmidFaults(s *Story) {
	s.begin("log_size=2MiB")
	var good string
	var began int64
	for i, fault := range []string{"", "pause chi/store-0", "kill dal/store-1", "isolate sjc"} {
		site, folder := sites[i], s.work+"/backup-"+sites[i]
		s.must("D44", "store add --no-wait "+site)
		from, done := s.rec.now(), make(chan bool)
		go func() {
			_, ok := s.operate("", "backup --plain "+folder+" --rate 1 --from "+site)
			done <- ok
		}()
		if sleep(.2); fault != "" {
			s.fault(fault)
			sleep(1)
			s.mend()
		}
		ok := <-done
		out, sound := run(time.Minute, "", "backup", "verify", folder)
		if s.seen(ok == sound, "D38", "the backup succeeded: %v, but verify says: %s", ok, out); ok {
			good, began = folder, from
		}
		s.rejoin(5, "D4")
	}
	if s.finish("D38"); !s.seen(good != "", "D38", "no backup succeeded") {
		return
	}
	s.note("it restores %s", filepath.Base(good))
	s.replaceDemo("second", "--restore", good, "--copies", "2")
	s.afterCut(began, "the restore", "D38 D39")
	s.comeBack("empty", "chi")
	s.finishAlone("chi", "D39 D7")
}

// restoreByHand follows the steps for real machines. The sites b and c have only what they copied from a.
func restoreByHand(s *Story) {
	s.start()
	feed, folder := s.postSome("kept", 30), s.work+"/monday"
	s.must("D38", "backup --plain "+folder)
	s.down()
	dir := s.work + "/by-hand"
	byHand := func(format string, a ...any) string {
		out, ok := run(time.Minute, "", w(fmt.Sprintf(format, a...))...)
		if !s.seen(ok, "D39", "`holdout %s` failed: %s", fmt.Sprintf(format, a...), out) {
			s.abandon("a documented step failed")
		}
		return out
	}
	byHand("init %s --restore %s --first-port %d --client-port %d --site a=127.0.1.1,127.0.1.2,127.0.1.3,127.0.1.4 --site b=127.0.2.1 "+
		"--site c=127.0.3.1,127.0.3.2,127.0.3.3 --entry nyc=127.0.0.1 --entry den=127.0.4.1", dir, folder, s.base+10, s.base+1)
	s.mu.Lock()
	s.dir, s.flags = dir, cmd("--secure")
	s.mu.Unlock()
	running := map[string][]*exec.Cmd{}
	kill := func(place string) {
		for _, c := range running[place] {
			c.Process.Kill()
			c.Wait()
		}
	}
	for _, name := range w("a/store-0 a/store-1 a/store-2 a/log b/log b/store-0 c/log c/store-0 c/store-1 nyc/gateway nyc/witness den/gateway den/witness") {
		place, role, _ := strings.Cut(name, "/")
		where := fmt.Sprintf("%s --cluster %s/cluster.toml --dir %[2]s/%[1]s", name, dir)
		if role == "log" || role == "witness" {
			byHand("format %s", where)
		} else if place == "a" {
			byHand("restore %s --from %s", where, folder)
		}
		c := exec.Command(holdout, w("serve "+where)...)
		c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := c.Start(); err != nil {
			s.abandon("%v", err)
		}
		running[place] = append(running[place], c)
		defer kill(place)
	}
	var status string
	for end := s.rec.now() + 60*sec; s.rec.now() < end && !strings.HasPrefix(status, "HEALTHY") && !strings.Contains(status, "3 of 3 sites voting"); sleep(1) {
		status = byHand("status --cluster %s/cluster.toml", dir)
	}
	for _, site := range w("a b") {
		sleep(15)
		kill(site)
		s.seen(slices.EqualFunc(s.wholeFeed(), feed, Posting.equal), "D39", "without %s the feed is another", site)
		s.talk(s.connect(0), "D39", "BALANCE shop bank => [[210 0] [-210 0]]", "SET without "+site+" => OK")
	}
}

package main

// The stories of this file change what lies under the processes: disks that fill or go back, and the binary.

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// force runs a recovery to its end. It gives the time before which all must be kept, and what the command said.
func (s *Story) force(flags ...string) (kept int64, said string) {
	command := strings.Join(append([]string{"recover"}, flags...), " ")
	var phrase []string
	out, _ := s.despiteStalls(func() (string, bool) {
		out, _ := s.operate("", command)
		phrase = regexp.MustCompile(`Type "(.*)"`).FindStringSubmatch(out)
		return out, phrase != nil
	})
	shown := regexp.MustCompile(`acknowledged after (\S+ \S+) UTC`).FindStringSubmatch(out)
	if phrase == nil || shown == nil {
		s.abandon("recover asked for no phrase, or showed no time: %s", clip(out, 300))
	}
	t, _ := time.Parse("2006-01-02 15:04:05.9", shown[1])
	out, ok := s.despiteStalls(func() (string, bool) { return s.operate(phrase[1], command) })
	if !s.seen(ok, "D42", "recover failed: %s", out[max(0, len(out)-300):]) {
		s.abandon("recover failed")
	}
	return t.Sub(s.rec.began).Microseconds() - 100*ms, out // it shows tenths of a second
}

// oldAfterRecovery brings hosts back on disks from before a recovery, one at a time, while all are in touch.
func oldAfterRecovery(s *Story) {
	s.begin()
	s.snapshot("old", "nyc")
	s.snapshot("old", "chi")
	s.settle(5)
	s.fault(each("kill", "ash", "chi", "dal")...)
	s.refuse(8, "B4 D42")
	s.load.stop()
	s.snapshot("old", "sjc", "sea")
	kept, _ := s.force()
	founder := s.leader()
	s.afterCut(kept, "the forced recovery", "D42")
	s.mend()
	s.rejoin(5, "D43")
	for _, target := range cmd("chi", "nyc", founder) {
		s.spaced()
		s.comeBack("old", target)
		s.serve(8, "B5 D6 D43")
		s.rejoin(5, "B13 D6 D43")
	}
	s.finish("D43")
	s.scrub("B13 D43")
}

// revived: chi is the last voter, and is down with lax while a recovery fences it through the other two witnesses.
// Then nyc's witness goes back to a disk from before the recovery, where it reaches only chi and lax.
func revived(gatewayKnows bool) func(*Story) {
	return func(s *Story) {
		s.begin()
		s.shrink("sjc", "dal", "ash", "sea")
		sleep(3)
		s.fault(cuts(w("chi lax"), w("sea nyc den"))...)
		s.fault("start sea")
		s.refuse(8, "B4 D42", 0, 1)
		s.load.stop()
		s.fault("kill chi", "kill lax")
		s.snapshot("old", "nyc/witness")
		s.shell("cp", s.dir+"/cluster.toml", s.work+"/old.toml")
		kept, said := s.force()
		s.afterCut(kept, "the forced recovery", "D42")
		s.serve(3, "D42")
		s.load.stop()
		s.mu.Lock()
		s.watching = false // the operator does not reach them either
		s.mu.Unlock()

		// The demo would give them the newest cluster file, which a machine that was away or restored does not have.
		var old []*exec.Cmd
		defer func() {
			for _, c := range old {
				c.Process.Kill()
				c.Wait()
			}
		}()
		takes := func(seconds int64, names ...string) bool {
			for _, name := range names {
				c := exec.Command(holdout, "serve", name, "--cluster", s.work+"/old.toml", "--dir", s.dir+"/"+name)
				c.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
				if err := c.Start(); err != nil {
					s.abandon("%v", err)
				}
				old = append(old, c)
			}
			var r Reply
			for end := s.rec.now() + seconds*sec; r.S != "OK" && s.rec.now() < end; sleep(.3) {
				if c, err := net.Dial("tcp", s.gateway(2)); err == nil {
					r = plain(c).ask("SET", "k", "v")
					c.Close()
				}
			}
			s.note("with %s started, lax said: %s", strings.Join(names, " "), clip(r.String(), 200))
			return r.S == "OK"
		}
		s.seen(!takes(6, w("chi/log chi/store-0 chi/store-1 lax/witness lax/gateway")...), "B3 D43", "the old voter acknowledged a write after a forced recovery")
		if !gatewayKnows {
			s.fault("kill nyc/gateway")
		}
		s.swap("old", "nyc/witness")
		s.fault(append(cuts(w("nyc"), w("sea den")), "heal nyc chi", "heal nyc lax")...)
		took := takes(20, "nyc/witness")
		s.seen(!took, "B3 B13", "one witness went back to a disk from before a forced recovery, and the old voter acknowledged a write again (L7)")
		s.seen(!took || !strings.Contains(said, "are fenced") || regexp.MustCompile(`(?i)are off|them off|switch.* off`).MatchString(said),
			"D43", "recover called the old voter fenced, with no condition, and it acknowledged a write")
	}
}

// lastWitness: the last site goes on with one witness, and comes back by itself whenever that one is there.
func lastWitness(s *Story) {
	s.begin()
	s.shrink("sea", "sjc", "dal", "chi")
	for _, e := range entries[1:] {
		s.spaced()
		s.fault("kill " + e + "/witness")
		s.serve(12, "B8")
	}
	for _, target := range w("ash nyc/witness") {
		s.spaced()
		s.fault("kill " + target)
		sleep(3)
		s.fault("start " + target)
		s.resume(5, "B8")
	}
	s.spaced()
	s.comeBack("empty", "nyc/witness")
	s.resume(5, "D7")
	s.finish("B14")
}

// noWitness: nobody can vouch for the last site's disk. It may wait for an operator, if it says so.
func noWitness(s *Story) {
	s.begin()
	s.loseWitnesses(0)
	s.shrink("sea", "sjc", "dal", "chi")
	s.serve(5, "B6")
	s.fault("kill ash")
	s.fault("start ash")
	if st, ok := s.await(10, func(st *Status) bool { return st.Writable }); !ok {
		s.seen(strings.Contains(st.Reason+st.Remedy, "holdout vouch"), "D14", "the last site restarted with no witness, and status does not name `holdout vouch`: %+v", *st)
		s.note("it waited for `holdout vouch`")
		s.must("D41", "vouch ash --yes")
		s.lastFault = s.rec.now()
	}
	s.resume(5, "D41")
	s.finish("B14")
}

// damagedLast harms only what the last site can do without, or what is then put back. Its copy is the only one.
func damagedLast(s *Story) {
	s.begin("log_size=32MiB")
	s.mark(Mark{Kind: "other-keys"})
	s.shrink("sea", "sjc", "dal", "ash")
	p, value := s.connect(0), make([]byte, 100000)
	fill := func(megabytes int64) {
		for n := range megabytes * 10 {
			s.rnd.Read(value)
			p.ask("SET", "fill"+itoa(n%10), string(value))
		}
	}
	fill(8)
	s.fault("stop chi") // so that the stores have saved all that is in the oldest segment
	s.fault("start chi")
	s.resume(15, "")
	s.fault("stop chi/log")
	segments, _ := filepath.Glob(s.dir + "/chi/log/wal/*.log")
	if len(segments) < 3 {
		s.abandon("the log has only %d segments", len(segments))
	}
	text, _ := os.ReadFile(segments[0])
	text[4096+18] ^= 1 // in the first record after the header
	os.WriteFile(segments[0], text, 0o600)
	s.fault("start chi/log")
	s.lastText = "one bit changed in the oldest segment of the last log"
	if !s.expect(5, 20*sec, "B14 B15", s.working()) {
		s.abandon("the last site did not come back")
	}

	// Copying tools and cleaners skip empty files, such as the one that names a store's current manifest.
	fill(40)
	data, kept := s.dir+"/chi/store-0/data", s.work+"/kept"
	s.fault("stop chi/store-0")
	s.shell("bash", "-ec", `mkdir "$2"; cp "$1"/MANIFEST-* "$2"; mv "$1"/marker.manifest.* "$2"`, "keep", data, kept)
	s.fault("start chi/store-0")
	if sleep(10); !s.status().Writable {
		s.fault("kill chi/store-0")
		s.shell("bash", "-ec", `rm -f "$1"/marker.manifest.* "$1"/MANIFEST-*; cp "$2"/* "$1"`, "back", data, kept)
		s.fault("start chi/store-0")
	}
	s.lastText = "a start of the last store without an empty file"
	s.resume(3, "B14")
	s.finish("B14")
}

// fullDisks gives each log and store a disk of its own in memory, and takes its room away. A process may stop then (D49), but nothing may be lost.
func fullDisks(s *Story) {
	s.up()
	var logs, stores []string
	for _, p := range s.processes() {
		if strings.HasSuffix(p.Name, "/log") {
			logs = append(logs, p.Name)
		} else if strings.Contains(p.Name, "/store") {
			stores = append(stores, p.Name)
		}
	}
	s.down()
	for _, name := range slices.Concat(logs, stores) {
		dir := filepath.Join(s.dir, name)
		s.shell("mv", dir, s.work+"/moved")
		os.Mkdir(dir, 0o700)
		if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1g,mode=0700"); err != nil {
			s.abandon("no disk could be mounted: %v", err)
		}
		s.mounts = append(s.mounts, dir)
		s.shell("cp", "-a", s.work+"/moved/.", dir)
		os.RemoveAll(s.work + "/moved")
	}
	s.begin()
	s.mark(Mark{Kind: "other-keys"})
	resize := func(name string, size uint64) error {
		return syscall.Mount("tmpfs", filepath.Join(s.dir, name), "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", size))
	}
	values := map[string]string{}
	// fill leaves the disks no room, and writes enough to use up what the processes had set aside.
	fill := func(names ...string) {
		for _, name := range names {
			for slack := uint64(0); ; slack += 4096 {
				var fs syscall.Statfs_t
				syscall.Statfs(filepath.Join(s.dir, name), &fs)
				if err := resize(name, (fs.Blocks-fs.Bfree)*uint64(fs.Bsize)+slack); err == nil {
					break
				} else if slack > MiB {
					s.abandon("%s's disk could not be made full: %v", name, err)
				}
			}
		}
		s.lastFault, s.lastText = s.rec.now(), "full disks at "+strings.Join(names, " ")
		p, value := s.connect(1), make([]byte, 200<<10)
		defer p.Close()
		for end := s.rec.now() + 12*sec; s.rec.now() < end; sleep(.05) {
			s.rnd.Read(value)
			if k := s.load.unique("fill"); p.ask("SET", k, string(value)).S == "OK" {
				values[k] = string(value)
			}
		}
		s.note("%s: %d of them stopped", s.lastText, len(slices.DeleteFunc(s.processes(), func(p process) bool { return p.Running || !slices.Contains(names, p.Name) })))
	}
	room := func(names ...string) {
		for _, name := range names {
			resize(name, 1<<30)
		}
		sleep(2) // for one that is just stopping
		s.fault(each("start", names...)...)
		s.resume(3, "")
		s.rejoin(5, "D4")
	}
	for _, part := range w("/store-0 /log") {
		s.spaced()
		name := s.leader() + part
		fill(name)
		s.serve(0, "B5 D12")
		room(name)
	}
	for _, names := range [][]string{stores, logs} {
		fill(names...)
		room(names...)
	}
	p := s.connect(2)
	for k, value := range values {
		r := p.ask("GET", k)
		s.seen(r.S == value, "B14", "%s was acknowledged beside a full disk, and is now %q", k, clip(r.String(), 80))
	}
	s.finish("B14")
	s.scrub("B13 B14")
}

// The commit of release 1.3.0.
const release = "7970acd"

// buildRelease gives the binary of 1.3.0 that OLD names, or builds one in the folder.
func buildRelease(folder string) (string, error) {
	if old := os.Getenv("OLD"); old != "" {
		return filepath.Abs(old)
	}
	out, err := exec.Command("bash", "-ec", `set -o pipefail; mkdir "$2/source"; git -C "$1" archive "$3" | tar -xC "$2/source"
		go build -C "$2/source" -buildvcs=false -o "$2/holdout-1.3.0" ./cmd/holdout`, "build", root, folder, release).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("1.3.0 could not be built; name a binary of it in OLD: %s", out)
	}
	return folder + "/holdout-1.3.0", nil
}

// install chooses the binary for the processes that start from now on. Its first call comes before the demo starts.
func (s *Story) install(binary string) {
	os.Remove(s.work + "/installed")
	os.Symlink(binary, s.work+"/installed")
	if s.demo == nil {
		s.flags = cmd("--binary", s.work+"/installed")
	}
}

// installBesideConverted installs the old release, except for the stores whose folders the new one has converted.
func (s *Story) installBesideConverted(old string) {
	const choose = `#!/bin/sh
for word; do
	[ "$last" = --dir ] && grep -qs active_format "$word/identity.json" && exec '%s' "$@"
	last=$word
done
exec '%s' "$@"
`
	path := s.work + "/by-folder"
	if err := os.WriteFile(path, fmt.Appendf(nil, choose, holdout, old), 0o755); err != nil {
		s.abandon("%v", err)
	}
	s.install(path)
}

// restartEmptied is a store's way back to the old release. Clients must not notice it.
func (s *Story) restartEmptied(store, ignore string) {
	done := s.calm("D46")
	s.must("D46", "safe-to-stop --wait 80s "+store+ignore)
	s.fault("stop " + store)
	os.RemoveAll(filepath.Join(s.dir, store))
	s.fault("start " + store)
	s.serve(.3, "D46")
	done()
}

// upgrade rolls a loaded cluster of 1.3.0 forward, back and forward, and raises its format. Then the sites that missed it all return.
func upgrade(voters int) func(*Story) {
	return func(s *Story) {
		old, err := buildRelease(s.work)
		if err != nil {
			s.abandon("%v", err)
		}
		s.install(old)
		s.begin()
		gone, ignore := w("sea sjc dal ash")[:5-voters], ""
		if s.shrink(gone...); voters < 5 {
			ignore = " --ignore " + strings.Join(gone, ",")
			s.spaced()
		}
		var names []string
		for _, p := range s.processes() {
			if p.Running {
				names = append(names, p.Name)
			}
		}
		restart := func(name string) {
			if voters == 1 && strings.HasPrefix(name, "chi/") { // an outage, as the documents say
				s.fault("stop " + name)
				s.fault("start " + name)
				s.resume(1, "D46")
				return
			}
			done := s.calm("D46")
			s.must("D46", "safe-to-stop --wait 80s "+name+ignore)
			s.fault("stop " + name)
			s.fault("start " + name)
			s.serve(.3, "D46")
			done()
		}
		for _, binary := range cmd(holdout, old, holdout) {
			s.install(binary)
			s.rnd.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			for _, name := range names {
				if binary != old || !strings.Contains(name, "/store-") {
					restart(name)
				} else if voters > 1 { // a converted store goes back only on an empty folder, so one at the last site cannot
					s.restartEmptied(name, ignore)
				}
			}
		}
		s.rejoin(voters, "D46")
		done := s.calm("D46")
		s.must("D46", "finish-upgrade --yes"+ignore)
		s.serve(2, "D46")
		done()
		restart(s.leader() + "/log")
		restart("nyc/witness")

		was, _ := exec.Command(old, "--version").Output()
		is, _ := run(10*time.Second, "", "--version")
		if newest := regexp.MustCompile(`\d+, go`); newest.FindString(is) != string(newest.Find(was)) {
			s.must("D46", "safe-to-stop --wait 80s den/witness"+ignore)
			s.fault("stop den/witness")
			s.install(old)
			s.fault("start den/witness")
			sleep(2)
			p := s.process("den/witness")
			text, _ := os.ReadFile(p.Log)
			s.seen(!p.Running && strings.Contains(string(text), "unsupported format"), "D46", "after the raise, 1.3.0 did not refuse by name to run a witness: %s", text[max(0, len(text)-250):])
			s.install(holdout)
		}
		s.mend()
		s.serve(3, "D46")
		s.rejoin(5, "D46 D4")
		s.finish("D46")
		s.scrub("D46")
	}
}

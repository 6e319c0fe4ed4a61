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

	"golang.org/x/sys/unix"
)

// In these stories each site and entry point has a file system of its own: ext4, in a file. So the kernel itself
// makes it full, hang or fail, and drops what was not synced. That takes root.

// Requests to a file system, from linux/fs.h.
const (
	freeze   = 0xc0045877
	thaw     = 0xc0045878
	shutDown = 0x8004587d
	// withoutFlush has shutDown write neither data nor journal, as in a power cut.
	withoutFlush = 2
)

// driveStories are those that are played onDrives.
var driveStories = []string{"brimful", "seizure", "blackout"}

// keepMountsPrivate starts this program afresh in a mount namespace of its own. Otherwise any program that
// makes a namespace meanwhile gets a copy of the drives' mounts, and a failed drive is still the failed one when it is mounted again.
func keepMountsPrivate() {
	const marker = "OUTSIDER_MOUNTS_ARE_PRIVATE"
	if os.Geteuid() != 0 || os.Getenv(marker) != "" {
		return
	}
	self, err := os.Executable()
	if err == nil {
		os.Setenv(marker, "1")
		var unshare string
		if unshare, err = exec.LookPath("unshare"); err == nil {
			err = syscall.Exec(unshare, append([]string{unshare, "--mount", self}, os.Args[1:]...), os.Environ())
		}
	}
	fmt.Fprintln(os.Stderr, "the stories on drives need a mount namespace:", err)
	os.Exit(2)
}

func onDrives(faults func(*stage)) func(*stage) {
	return func(s *stage) {
		if os.Geteuid() != 0 {
			s.note("left out: only root may mount a disk")
			return
		}
		s.boot(smallLog)
		must(s.stop(syscall.SIGTERM))
		defer s.removeDrives()
		for _, place := range slices.Concat(sites, entries) {
			s.fitDrive(place)
		}
		must(s.start())
		s.await(5)
		s.endure(faults)
	}
}

func (s *stage) drive(place string) string { return filepath.Join(s.dir, place) }

func (s *stage) fitDrive(place string) {
	at := s.drive(place)
	must(tool("mkfs.ext4", "-q", "-m", "0", "-d", at, at+".ext4", "2G"))
	s.mount(place)
}

func (s *stage) mount(place string) {
	must(tool("mount", "-o", "loop", s.drive(place)+".ext4", s.drive(place)))
}

func (s *stage) removeDrives() {
	for _, place := range slices.Concat(sites, entries) {
		s.tell(place, thaw, 0)
	}
	s.stop(syscall.SIGTERM)
	for _, place := range slices.Concat(sites, entries) {
		unix.Unmount(s.drive(place), unix.MNT_DETACH)
	}
}

func (s *stage) tell(place string, request uint, argument int) error {
	root, err := os.Open(s.drive(place))
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), request, argument)
}

// failDrives has every later read and write fail, and loses all that was not synced.
func (s *stage) failDrives(places ...string) {
	s.note("the disks of %v fail", places)
	for _, place := range places {
		must(s.tell(place, shutDown, withoutFlush))
	}
}

// remount brings back the failed disks of places that are down.
func (s *stage) remount(places ...string) {
	for _, place := range places {
		var err error
		eventually(apart, func() bool { err = unix.Unmount(s.drive(place), 0); return err == nil })
		must(err)
		s.mount(place)
	}
}

// fill takes every free block of a disk, and any that are freed later.
func (s *stage) fill(place string) (free func()) {
	s.note("the disk of %s is full", place)
	hog, err := os.Create(filepath.Join(s.drive(place), "hog"))
	must(err)
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for size := int64(0); ; {
			for bite := int64(64 << 20); bite >= 4096; bite /= 4 {
				for unix.Fallocate(int(hog.Fd()), 0, size, bite) == nil {
					size += bite
				}
			}
			select {
			case <-stop:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return func() {
		close(stop)
		<-stopped
		hog.Close()
		must(os.Remove(hog.Name()))
		must(tool("sync", "-f", s.drive(place)))
	}
}

var diskTrouble = regexp.MustCompile(`no space left on device|input/output error|read-only file system`)

// judgeStop demands that those processes of a site have ended, and that whatever has ended blamed the disk in its last line.
func (s *stage) judgeStop(site, prefix string) {
	for _, name := range s.processes(site, prefix) {
		s.check(failStop, eventually(apart, func() bool { return !running(s.pid(name)) || s.saysFull(name) }), "%s runs on without a disk", name)
	}
	for _, p := range s.manifest().Processes {
		if strings.HasPrefix(p.Name, site+"/") && !running(p.Pid) {
			text, _ := os.ReadFile(p.Log)
			s.check(failStop, diskTrouble.MatchString(lastLine(string(text))), "%s ended with: %s", p.Name, lastLine(string(text)))
		}
	}
}

// saysFull reports a store that has found its disk full before any write failed. It may serve on from memory.
func (s *stage) saysFull(name string) bool {
	for _, p := range s.manifest().Processes {
		if p.Name == name && strings.Contains(name, "/store-") {
			text, _ := os.ReadFile(p.Log)
			return strings.LastIndex(string(text), " full=true") > strings.LastIndex(string(text), " full=false")
		}
	}
	return false
}

// brimful fills the disks of four sites in turn, with a restart on each. Then it fills the last one's, and gives room back.
func brimful(s *stage) {
	var full []string
	var frees []func()
	for range sites {
		site := s.leader()
		if others := s.shuffled(sites, append(slices.Clone(full), site)...); len(others) > 0 && s.IntN(3) == 0 {
			site = others[0]
		}
		full, frees = append(full, site), append(frees, s.fill(site))
		if len(full) < len(sites) {
			s.expect(siteLost, "a full disk at "+site, apart+5*time.Second)
		}
		s.judgeStop(site, "store") // a log that has reached its size may need no more room
		s.fault("start " + site)   // which may fail, but must harm nothing
		s.wait(5, 5)
	}
	for _, free := range frees {
		free()
	}
	s.killAtOnce(sites...)
	s.startAll(sites...)
	s.await(5)
}

// seizure goes from five sites to one by disks that hang or fail under running processes. A witness's hangs on the way.
func seizure(s *stage) {
	var gone, failed []string
	for i, harm := range s.shuffled([]string{"hangs", "hangs", "hangs", "fails"}) {
		site := s.leader()
		if i == 1 {
			site = s.shuffled(sites, append(slices.Clone(gone), site)...)[0]
		}
		if gone = append(gone, site); harm == "fails" {
			failed = append(failed, site)
			s.failDrives(site)
		} else {
			s.note("the disk of %s hangs", site)
			must(s.tell(site, freeze, 0))
		}
		s.expect(siteLost, "the disk of "+site+" "+harm, apart)
		s.await(4 - i)
		if harm == "fails" {
			s.judgeStop(site, "log")
		}
	}
	entry := pick(s.Rand, entries...)
	must(s.tell(entry, freeze, 0))
	s.expect(siteLost, "the disk of "+entry+" hangs", apart)
	for _, place := range append(s.shuffled(gone, failed...), entry) {
		must(s.tell(place, thaw, 0))
	}
	s.killAtOnce(failed...)
	s.remount(failed...)
	s.startAll(sites...)
}

// blackout cuts the power of every place at once, with ever fewer voters and amid moves. At the last site it does so again and again.
func blackout(s *stage) {
	s.demand(reshaped, "store rate 2MiB --yes")
	order := s.shuffled(sites)
	for _, voters := range []int{5, 3, 2, 1, 1, 1, 1} {
		for i := 5; i > voters; i-- {
			if running(s.pid(order[i-1] + "/log")) {
				s.inflict("kill %s", order[i-1])
				s.await(i - 1)
				s.wait(3, 3)
			}
		}
		s.reshape(order[0], 1, 2)
		s.wait(0, 6)
		dark := slices.Concat(order[:voters], entries)
		s.failDrives(dark...)
		for _, place := range dark {
			s.inflict("kill %s", place)
		}
		s.remount(dark...)
		s.startAll(s.shuffled(dark)...)
		s.await(voters)
		s.wait(5, 8)
	}
	s.startAll(sites...)
}

package main

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"unsafe"
)

// Requests to a mounted ext4 file system.
const (
	shutDown = 0x8004587d // EXT4_IOC_SHUTDOWN
	freeze   = 0xc0045877 // FIFREEZE
	thaw     = 0xc0045878 // FITHAW
)

// beginOnExt4 is begin, with each place on an ext4 file system in a file. It needs root.
func (s *Story) beginOnExt4(settings ...string) {
	s.up()
	s.down()
	for _, place := range slices.Concat(sites, entries) {
		dir := filepath.Join(s.dir, place)
		s.shell("mkfs.ext4", "-q", "-m", "0", "-d", dir, dir+".ext4", "2G")
		s.shell("mount", "-o", "loop", dir+".ext4", dir)
		s.mounts = append(s.mounts, dir)
	}
	s.begin(append(settings, "log_size=16MiB")...)
}

func (s *Story) remount(place string) {
	dir := filepath.Join(s.dir, place)
	s.shell("umount", dir)
	s.shell("mount", "-o", "loop", dir+".ext4", dir)
}

// powerCutOnExt4 has the kernel itself drop what was not synced.
func powerCutOnExt4(s *Story) {
	s.beginOnExt4()
	for _, lost := range [][]string{nil, w("sea sjc"), w("dal"), w("ash"), nil} {
		s.shrink(lost...)
		voters := s.status().Voters
		s.must("D44", "store add chi --no-wait")
		sleep(1 + 3*s.rnd.Float64())
		s.cutPower(slices.Concat(voters, entries)...)
		s.resume(3, "")
		s.rejoin(len(voters), "D9")
	}
	s.finish("B14")
}

// dropUnsynced shuts down a place's file system, without writing its data or its journal.
func (s *Story) dropUnsynced(place string) {
	const withoutFlush = 2 // EXT4_GOING_FLAGS_NOLOGFLUSH
	s.tellDisk(place, shutDown, withoutFlush)
}

func (s *Story) tellDisk(place string, request uintptr, argument uint32) {
	mounted := s.openMount(place)
	defer mounted.Close()
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, mounted.Fd(), request, uintptr(unsafe.Pointer(&argument))); errno != 0 {
		s.abandon("%s's disk refused the request %#x: %v", place, request, errno)
	}
}

// openMount opens a place's folder only if something is mounted there. Otherwise a fault would strike the machine's own disk.
func (s *Story) openMount(place string) *os.File {
	dir := filepath.Join(s.dir, place)
	mounted, err := os.Open(dir)
	if err != nil {
		s.abandon("%v", err)
	}
	var own, parent syscall.Stat_t
	if syscall.Fstat(int(mounted.Fd()), &own) != nil || syscall.Stat(s.dir, &parent) != nil || own.Dev == parent.Dev {
		mounted.Close()
		s.abandon("%s is not a file system of its own", dir)
	}
	return mounted
}

// fullExt4 fills the disks of four sites in turn, with a restart on each. Then it fills the last one's, and gives room back.
func fullExt4(s *Story) {
	s.beginOnExt4()
	s.allowExits()
	s.mark(Mark{Kind: "other-keys"})
	for roomy := sites; len(roomy) > 0; {
		site := s.status().Leader
		if !slices.Contains(roomy, site) || s.rnd.Intn(3) == 0 {
			site = roomy[s.rnd.Intn(len(roomy))]
		}
		s.fillDisk(site)
		if roomy = without(roomy, site); len(roomy) > 0 {
			s.fillLog()
			s.serve(20, "B5 D12")
		}
		s.fault("kill " + site)
		s.fault("start " + site) // which may fail, but must harm nothing
		sleep(5)
	}
	for _, site := range sites {
		os.Remove(filepath.Join(s.dir, site, "filler"))
	}
	s.fault(each("kill", sites...)...)
	s.mend()
	s.resume(3, "")
	s.rejoin(5, "D4")
	s.finish("B14")
	s.scrub("B13 B14")
}

func (s *Story) fillDisk(place string) {
	s.openMount(place).Close()
	filler, err := os.Create(filepath.Join(s.dir, place, "filler"))
	if err != nil {
		s.abandon("%v", err)
	}
	defer filler.Close()
	for size, step := int64(0), int64(256<<20); step >= 4096; {
		if err := syscall.Fallocate(int(filler.Fd()), 0, size, step); err == nil {
			size += step
		} else if err == syscall.ENOSPC {
			step /= 2
		} else if err != syscall.EINTR {
			s.abandon("%s's disk could not be filled: %v", place, err)
		}
	}
	s.lastFault, s.lastText = s.rec.now(), "a full disk at "+place
}

// failingExt4 goes from five sites to one by disks that hang or fail under running processes. Then a witness's hangs.
func failingExt4(s *Story) {
	s.beginOnExt4()
	s.allowExits()
	var hung []string
	hang := func(place string) {
		s.tellDisk(place, freeze, 0)
		hung = append(hung, place)
		s.lastFault, s.lastText = s.rec.now(), "a hung disk at "+place
	}
	release := func() {
		for ; len(hung) > 0; hung = hung[1:] {
			s.tellDisk(hung[0], thaw, 0)
		}
	}
	defer release() // A process that waits for a frozen file system cannot even be killed.
	failsAt, failed := s.rnd.Intn(4), ""
	for i := range 4 {
		site := s.leader()
		if i == 1 {
			site = s.follower()
		}
		if i == failsAt {
			s.dropUnsynced(site)
			failed, s.lastFault, s.lastText = site, s.rec.now(), "a failed disk at "+site
		} else {
			hang(site)
		}
		s.serve(15, "B5 D12")
		s.settle(4 - i)
	}
	s.seen(!s.process(failed+"/log").Running, "D49", "%s's log runs on a disk that has failed", failed)
	hang(entries[s.rnd.Intn(len(entries))])
	s.serve(15, "B5 B8")
	release()
	s.fault("kill " + failed)
	s.remount(failed)
	s.mend()
	s.rejoin(5, "D4")
	s.finish("B14")
	s.scrub("B13 B14")
}

// slowPartsExt4 gives the leader a slow disk. Then, at three sites and at two, a disk hangs while a huge write crosses a link far under min_link_rate.
func slowPartsExt4(s *Story) {
	s.beginOnExt4()
	s.mark(Mark{Kind: "other-keys"})
	slow := s.leader()
	s.lastFault, s.lastText = s.rec.now(), "a disk whose syncs take up to 0.6 s at "+slow
	for range 16 {
		s.whileHung(slow, func() { sleep(.6) })
		sleep(.02)
	}
	st := s.status()
	s.seen(st.Leader != slow, "D87", "%s still leads after 10 s with a slow disk", slow)
	s.serve(0, "B5 D87")
	s.rejoin(5, "D4")

	for round, lost := range [][]string{w("sea sjc"), nil, w("dal"), nil} {
		s.shrink(lost...)
		st := s.settle(len(s.status().Voters))
		followers, hung := without(st.Voters, st.Leader), st.Leader
		if len(followers) == 2 {
			hung = followers[1]
		}
		for _, other := range without(st.Voters, followers[0]) {
			s.fault("throttle " + followers[0] + " " + other + " 2")
		}
		p, huge := s.connect(0), cmd("MSET")
		for _, key := range w("a b c d") {
			value := make([]byte, 900_000)
			s.rnd.Read(value)
			huge = append(huge, "huge-"+key, string(value))
		}
		answer := make(chan Reply, 1)
		go func() { answer <- p.ask(huge...) }()
		sleep([]float64{.3, 4}[round%2])
		s.whileHung(hung, func() {
			s.lastFault, s.lastText = s.rec.now(), "a hung disk at "+hung+", while a huge write crossed the thin links of "+followers[0]
			s.expect(3, 90*sec, "D87", s.working())
			waited := s.rec.now() - s.lastFault
			s.note("%s: writes went on within %s, and that one got %s", s.lastText, at(waited), clip((<-answer).String(), 60))
		})
		s.fault("heal")
		s.rejoin(len(st.Voters), "D4")
	}
	s.finish("B14")
}

func (s *Story) whileHung(place string, meanwhile func()) {
	s.tellDisk(place, freeze, 0)
	defer s.tellDisk(place, thaw, 0)
	meanwhile()
}

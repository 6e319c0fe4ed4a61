package main

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"unsafe"
)

// powerCutOnExt4 gives each place an ext4 file system in a file, so that the kernel itself drops what was not synced. It needs root.
func powerCutOnExt4(s *Story) {
	places := slices.Concat(sites, entries)
	mount := func(place string) {
		dir := filepath.Join(s.dir, place)
		s.shell("mount", "-o", "loop", dir+".ext4", dir)
	}
	s.up()
	s.down()
	for _, place := range places {
		dir := filepath.Join(s.dir, place)
		s.shell("mkfs.ext4", "-q", "-m", "0", "-d", dir, dir+".ext4", "2G")
		mount(place)
		s.mounts = append(s.mounts, dir)
	}
	s.begin("log_size=16MiB")
	for _, lost := range [][]string{nil, w("sea sjc"), w("dal"), w("ash"), nil} {
		s.shrink(lost...)
		voters := s.status().Voters
		s.must("D44", "store add chi --no-wait")
		sleep(1 + 3*s.rnd.Float64())
		dark := slices.Concat(voters, entries)
		for _, place := range dark {
			s.dropUnsynced(filepath.Join(s.dir, place))
		}
		s.fault(each("kill", dark...)...)
		for _, place := range dark {
			s.shell("umount", filepath.Join(s.dir, place))
			mount(place)
		}
		s.fault(each("start", dark...)...)
		s.resume(3, "")
		s.rejoin(len(voters), "D9")
	}
	s.finish("B14")
}

// dropUnsynced shuts down the file system that is mounted at dir, without writing its data or its journal.
func (s *Story) dropUnsynced(dir string) {
	const shutDown = 0x8004587d // EXT4_IOC_SHUTDOWN
	withoutFlush := uint32(2)   // EXT4_GOING_FLAGS_NOLOGFLUSH
	mounted, err := os.Open(dir)
	if err != nil {
		s.abandon("%v", err)
	}
	defer mounted.Close()
	// If nothing were mounted there, the request would shut down the machine's own disk.
	var own, parent syscall.Stat_t
	if syscall.Fstat(int(mounted.Fd()), &own) != nil || syscall.Stat(filepath.Dir(dir), &parent) != nil || own.Dev == parent.Dev {
		s.abandon("%s is not a file system of its own", dir)
	}
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, mounted.Fd(), shutDown, uintptr(unsafe.Pointer(&withoutFlush))); errno != 0 {
		s.abandon("%s could not be shut down: %v", dir, errno)
	}
}

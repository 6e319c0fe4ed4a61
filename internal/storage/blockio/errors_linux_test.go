package blockio

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestEachErrorNumberIsBlamedOnWhatItComesFrom(t *testing.T) {
	lost := []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.EBADMSG, syscall.EUCLEAN}
	full := []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT}
	unreachable := []syscall.Errno{syscall.ENODEV, syscall.ENXIO, syscall.ENOLINK, syscall.ETIMEDOUT, syscall.ESTALE}
	for number := syscall.Errno(1); number < 134; number++ {
		err := &fs.PathError{Op: "read", Path: "file", Err: number}
		cause, remedy := Diagnose(err)
		if Unreadable(err) != slices.Contains(lost, number) || Full(err) != slices.Contains(full, number) {
			t.Errorf("%v: unreadable is %v, and full is %v", number, Unreadable(err), Full(err))
		}
		if strings.Contains(cause, "disk") != slices.Contains(slices.Concat(lost, full, unreachable), number) || strings.Contains(remedy, "space") != Full(err) {
			t.Errorf("%v: %s; %s", number, cause, remedy)
		}
	}
	if cause, remedy := Diagnose(syscall.EMFILE); !strings.Contains(cause, "open files") || !strings.Contains(remedy, "ulimit -n") {
		t.Errorf("%s; %s", cause, remedy)
	}
}

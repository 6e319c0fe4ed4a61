package blockio

import "syscall"

var lostBytes = []syscall.Errno{syscall.EIO, syscall.EBADMSG}

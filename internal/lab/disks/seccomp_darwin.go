package disks

import "golang.org/x/sys/unix"

// Attach fails, since macOS has no seccomp.
func (*Disk) Attach() (detach func(), err error) { return nil, ErrUnsupported }

// call never occurs.
type call struct{ thread, listener int }

func (call) syncs() bool      { return false }
func (call) flushes() bool    { return false }
func (call) reads() bool      { return false }
func (call) written() *extent { return nil }
func (call) proceed()         {}
func (call) fail(unix.Errno)  {}
func (call) measures() bool   { return false }
func (call) reportNoSpace()   {}

package blockio

import "syscall"

// lostBytes are the errors by which Linux reports them. A read through the page cache turns every error
// of the drive into EIO, but a direct read passes it on: see blk_errors in the kernel's block/blk-core.c.
// Those of the way to the drive, such as ENOLINK and ETIMEDOUT, say nothing about what it holds.
var lostBytes = []syscall.Errno{
	syscall.EIO,
	syscall.ENODATA,   // a bad sector
	syscall.EILSEQ,    // a sector that fails its protection information
	syscall.EREMOTEIO, // a critical error of the drive itself
	syscall.EBADMSG,   // a failed checksum of the file system
	syscall.EUCLEAN,   // a corrupt structure of the file system, such as a file's extents
}

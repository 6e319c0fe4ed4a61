# A bad sector stopped a store, and the machine's limits went unread

A model found these by trying other systems' public reports on the real programs, and by reading.

| what happened | cause | now |
|---|---|---|
| A bad sector that the checksum scan met stopped the store after every start | The scan reads directly. The page cache turns every error of a drive into EIO, but a direct read passes on ENODATA or EILSEQ, and only EIO and EBADMSG counted as damage | `blockio.Unreadable` has the whole list, for logs, witnesses and stores |
| A quota stopped a log that a full disk would only have held up | Four places tested for ENOSPC | `blockio.Full` |
| A store without descriptors advised freeing space | Any error number was the disk's, and Pebble was allowed 4,096 files whatever the limit | `blockio.Diagnose` names the cause and the remedy. Pebble gets half of the limit at most, and a limit below 256 is refused |
| A gateway under `MemoryMax` sized itself by the machine | It read `memory.max` at the top of the tree | automemlimit follows `/proc/self/cgroup` |
| "Nothing to inherit" was logged as an error of unknown cause | It passed through the classifier of faults | It is an ordinary outcome |

**Which errors are damage.** A wrong "yes" costs a rebuild, which deletes nothing unproved. A wrong "no" leaves a store down for good. So EREMOTEIO, a drive's critical error, counts, as it does through the page cache. ENOLINK and ETIMEDOUT do not, since they speak of the way to the drive. The list comes from reading, and no failing drive was at hand.

**Two fixes that would not have been enough.** Adding EDQUOT to the test of a full disk still stops the log: it takes a disk that refuses writes while it reports free space for a failing one, and a quota looks just so. And reading the right cgroup still left a gateway's heap limit at 3,400 MiB, because that floor was applied last.

**A setting that does not fit.** Refusing to start would turn an upgrade into an outage for a small cluster that never fills its caches. A warning alone leaves the process to be killed once it does, at every site alike. So it takes what fits and warns. The limit is read once, at the start. A gateway's budgets for its clients are constants, so below 4 GiB it only collects in time and warns.

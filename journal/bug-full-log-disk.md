# A log stops when another program fills its disk

**This bug is open.**

**How it showed.** An independent review filled the disks of all five logs to the last byte from outside. Four stopped, and reads stopped with them. They started again once there was room, with nothing lost.
A store in that state [serves on](bug-full-stores.md). So does a log that has only reached its own limit, which leaves room on the disk, though it then refuses deletions as well as writes.

**The cause.** A failed write is final for a log. And it cannot merely stop writing: even an idle leader appends entries that carry the time, and an election must be written down too.
A log that has reached `log_size` writes into segments that it has trimmed, and so, by our reading, needs no new room. One that is still growing does.

**The test.** `TestReadsGoOnWhenAnotherProgramFillsTheLastLogsDisk` is expected to fail.

**No fix was built.** A file to delete, as a store has, does not do: the other program can take that room too, and idle entries soon use it up.
The log would need a ring of segments that are written beforehand, and to trim early so as to stay within it. It can trim only what its stores have flushed, which they cannot if they share the disk.
So reads would have to go on without new entries, and thus without the log's time, on which expiry rests. Give the log a disk of its own, and heed `HoldoutDiskFilling`.

# Failing the disk of a running process

The drills need a sync that fails, a disk that is full, one that hangs and a torn write, under servers that have no hook for it,
and without root.

| option | why not |
|---|---|
| `RLIMIT_FSIZE` | It gives one error, EFBIG, and can neither fail a sync nor stall. |
| a small tmpfs, device-mapper | They need root, or a user namespace. |
| FUSE | It needs `/dev/fuse` and a mount, and puts a file system of ours under every byte. |
| ptrace | It would fight with SIGSTOP, and with the demo's wait for its children. |

None of these was tried. Seccomp's user notification needs no privilege. The thread that starts a server installs a filter, which the
server inherits, and the kernel then asks the drill before each `pread`, `pwrite`, sync, `fallocate` and creation of a file. The drill
lets the call go ahead, fails it, or does not answer yet.

It also makes an honest torn write. Damaging the end of a log after a kill may destroy something that was acknowledged, which is
another fault. Here the drill sees a write go by, holds up its sync, kills the process and then ruins exactly those bytes.

What it leaves out: plain `write`, which sockets use too. So Pebble meets a full disk when it creates or syncs a table, and never
in the middle of one; the store's own tests cover that. The cost of asking was not measured; only drills that need it pay.

## Caps

A cloud's volume runs out of bytes or operations a second, while each small sync stays short. Asking about every `write` would slow the sockets, and a `pread` does not say whether it will miss the cache.
So [the caps](../internal/lab/disks/caps.go) take the kernel's own counts of a process's bytes, put them in one queue, and hold each sync or `sync_file_range` until the queue has passed them. A sync thus also waits for the dirty pages of other files, which a real disk might write later.

Index: how it is tested | failing the disk of a running process without root

# One false word keeps a restarted host out

**Open.** It came with the defences against old disks, and was found by reading them with a stolen key in mind.

**How it shows.** A witness that has just started ignores the leader for as long as any peer claims to know of a forced recovery. So does a log, on a store's or a witness's word; on a gateway's it serves no client.
A log also believes a witness, gateway or store that names a committed entry which it lacks, and then does not lead until it has restarted. It does so until that process has once named an entry that it has.
A thief with one such key can say either. Hosts that have heard the honest process since they started are not affected, as was seen with a gateway's key on a running demo.
But with enough restarts, after a power cut, or with the key of a process that has been down since the logs started, writes stop. No answer is wrong.

**The cause.** These words are heeded on purpose. When disks have gone back, a single process may be the only one that knows.

**What was considered.** Asking for two who agree would stop a thief with one key. But a host that has just started sees the same in both cases: its own disk, peers that agree with it, and one voice against.
To outvote that voice is to lose acknowledged writes when it is honest, which takes no thief. Refusing is the lesser harm. What could be narrowed was: a log stops heeding a process once that has named an entry of its own,
and a host that a leader has cleared minds a claimed recovery only from a process that it has never heard agree.

**The cure.** [Replace the authority](../docs/security.md#replacing-the-authority), and restart the hosts that are out. Status names whose word keeps a log out. Do not run `holdout recover` on one voice that you cannot account for.

**The test.** `TestOneFalseWordKeepsARestartedWitnessOut` in `witness`, an expected failure. The two cases of a log are from the code alone.

# One false word keeps a restarted host out

**Open.** It came with the defences against old disks, and was found by reading them with a stolen key in mind.

**How it shows.** A witness that has just started ignores the leader for as long as any peer claims to know of a forced recovery. So does a log, on a store's or a witness's word; on a gateway's it serves no client.
A log also believes a witness, gateway or store that names a committed entry which it lacks, and then does not lead until it has restarted. It does so until that process has once named an entry that it has.
A thief with one such key can say either. Hosts that have heard the honest process since they started are not affected, as was seen with a gateway's key on a running demo.
A gateway or witness of release 1.0.0 names no entry, so such a gateway's key can stop every log at any time, and such a witness's any log that has not heard all sites at once since it started.
And with enough restarts, after a power cut, or with the key of a process that has been down since the logs started, writes stop. No answer is wrong.

**The cause.** These words are heeded on purpose. When disks have gone back, a single process may be the only one that knows.

**What was considered.** Asking for two who agree would stop a thief with one key. But a host that has just started sees the same in both cases: its own disk, peers that agree with it, and one voice against.
To outvote that voice is to lose acknowledged writes when it is honest, which takes no thief. Refusing is the lesser harm. What could be narrowed was: a log stops heeding a process once that has named an entry of its own,
and a host that a leader has cleared minds a claimed recovery only from a process that it has never heard agree.

**The attempt with signatures.** An admin now signs the order for a recovery, and every process can check that against its users. With that built, we let a host ignore word of an era that came without a good signature.
That stops the thief's word of an era, and loses the defence: `TestARestartedHostHeedsAnOrderThatItCannotCheck` failed. There the admin's secret is reset after the recovery, as the cure for a break-in asks, and a restored witness ignores its own gateway.
It goes the same way if the admin was added after the snapshot, if the recovery was ordered in format 5, or if a gateway was fenced and the command then interrupted. To heed just those words does not help, since a thief can send the same.
So a signature now only makes a word count for more, and never for less.

Signed positions were not built, since they fail in the same way. A word that cannot be checked must be heeded or ignored, whoever sends it. To ignore it is safe only if every honest word can be checked on every old disk,
which takes one key for the cluster's whole life, from before its first write. A cluster of 1.0.0 has none, and every log would have to hold it, so it could not be replaced after a break-in there. For a new cluster that is not shown to be impossible.

**The cure.** [Replace the authority](../docs/security.md#replacing-the-authority), and restart the hosts that are out. If the key was a store's, restart the gateways first: by the code, they remember a position that it has forged, and repeat it. Status names whose word keeps a log out. Do not run `holdout recover` on one voice that you cannot account for.

**The tests.** `TestOneFalseWordKeepsARestartedWitnessOut` in `witness` and `TestOneFalseWordKeepsARestartedLogFromLeading` in `voting`, both expected failures. A log that is told of a recovery is from the code alone.

## The attempt to break it

An independent review found it wider than was said: in format 5, no witness or gateway ever agreed. It [fixed that for witnesses](bug-witness-key-stops-writes.md#the-attempt-to-break-it), which know nothing in that format.
It left the gateways, which do know of positions from their reads, and tell of them once the format is raised. To take their silence for agreement would discard that. Nor does it help to ignore them in format 5, since a thief can raise the format.

The argument above holds only for words that anybody can make up, so this is not shown to be incurable. If leaders signed each position that they release, a thief could only repeat true ones. That was not built.
It needs a signature or a link of a hash chain in every reply and every store's mark. And a word would have to be ignored if its signer's authority has been replaced since, or if it has no signature, like all that was written before. Each such word may be the only one that tells of lost writes.

Index: security | what the defences against old disks give a thief; open

# A backup repository: continuous, incremental and encrypted

## The problem

[The first backups](backup.md) were one process that wrote everything to one local folder. It took 4 core-seconds for each GB, which is 6.7 hours for 3 TB on 1 Gbit/s, and a store's restart made it start again.
A restore lost every payment since the backup. The faults that need a backup, such as a bad deploy, also need the moment just before them.

We wanted any moment to be restorable from object storage, up to a few seconds ago. The machines that make backups should not be able to read them.

## What is new since the last snapshot

| option | why not, or why |
|---|---|
| Upload the stores' files, each once | This was our first plan. But the files differ from site to site by their salt and padding, and merges write them again. A failover or a move would have cost a whole backup, and a restore to another number of stores would have had to read every file. |
| Cut the records into chunks by their content, as restic does | Payments touch accounts at random. If 1% of the accounts change, a chunk of 1,000 accounts stays the same with a chance of 4 in 100,000. |
| One whole snapshot, and then only the log | The log is the smallest increment, and we keep it anyway. But pruning and short restores need new snapshots, and each would be whole. |
| Have the stores track which keys changed | It adds work to every write, needs tombstones, and is lost with a rebuild. |
| **Stamps for records that never change, and fingerprints for the rest** | It needs nothing of the stores, and gives the same answer at every site. |

Only the last was built; the others were ruled out on paper.

Nearly all data is settled ids, postings and their index. A posting has its number. An id has only the uptime at which it is forgotten, in whole seconds, so the ids of the snapshot's own second could be from before it or after it.
Sending those twice would have been harmless, but we count them as changeable records until the next snapshot, and so each is restored once. A layer of history is dropped from the manifest once all of it has lapsed.

For accounts, open holds and keys, each layer has a list of 12-byte keyed fingerprints beside it. The next writer downloads those, and uploads the records that match none. A bitmap marks the old records that it no longer saw, which covers both changes and deletions.
The writer cannot read the layers themselves, and the fingerprints tell an outsider only how many records there are. They cost 12 bytes for each such record, which is a lot beside an account of 25 bytes.
With 8 bytes, a changed record would be missed in about one snapshot of 37,000 at the target size (5 million records in a partition, 100 million changed). A partition's state is written whole again once half of it is outdated, or after 100 layers.

## A restart in the middle

A store that restarts has lost the position that it held. FoundationDB's answer is a snapshot whose ranges are of different moments, which the log makes consistent. That would make every snapshot depend on an archive without gaps, and a snapshot is what ends a gap.

So all partitions are still of one position. After a failure the command pins a later one, and passes over all partitions again, each building on what was already saved. The second pass reads the changeable records again, but sends only what changed.

## Who archives the log

| option | why not, or why |
|---|---|
| The leader | Its site may be the one that cannot reach the bucket, and payments wait for its processor. |
| A separate agent that follows the log | It is one more kind of process that must survive down to the last site. |
| A lease in the log | It needs a new format, and still does not know who can reach the bucket. |
| **Every log watches the repository** | The site that wrote the newest segment goes on. Any other takes over once an entry has been released for 3 s (the leader: 5 s) and the archive is not catching up. Two writers only make overlapping segments. |

The log is not kept for the archiver. A full log stops payments, and a backup must never do that. A segment's name says whether its writer knew of the one before, so `verify` can tell a gap that an outage left from an object that was lost.

A forced recovery may join stores and change accounts outside the log. So each era has its own archive, and needs its own snapshot. The old era's last entries stay restorable, though the recovery gave them up.

## Restoring to a cursor

An entry merges the effects of its commands by key, so there is no state between two commands of one entry, and no client ever saw one. Postings could be cut, but keys and refusals could not, and a transaction would be torn.
A cursor inside an entry therefore restores to just before that entry, and the command says so. Rounding up would let in the first bad payment.

## Objects

Each object holds at most about 8 MiB, and is sent in one request. So there are no multipart uploads to abort, and a retry is trivial. 5 TB make about 650,000 objects.

age proves that an object was not altered, but anybody with the public key can make another. Each object therefore has an HMAC of its name and content under the cluster's secret, inside the encryption. That also catches an object that was copied to another name.
The secret is in every object and not in one key object, since otherwise the first recipient's key would be needed for ever.

We chose minio-go over Amazon's SDK because it is one module with few dependencies; we did not time the SDK's build. Reading its source showed three things that we had assumed otherwise:

- A listing whose context is cancelled just ends, without an error. A prune that took such a listing of manifests for complete would have deleted live data.
- It ignores `AWS_EC2_METADATA_DISABLED`.
- Without credentials it goes on anonymously.

## Pruning without a lock

A lock needs a timeout, and a paused holder outlives any timeout. Instead a backup writes a marker before it looks for something to build on, and checks that the marker is still there after it has written its manifest.
A prune deletes manifests first, lists the data, and only then looks for markers; if there is one, it deletes no data. [prune.go](../internal/storage/backuprepo/prune.go) has the argument.

**Our first argument was wrong.** A backup that found its marker gone deleted its manifest again. A test that runs two backups and two prunes in random orders found the flaw at its 104th order.
A prune took the backup for dead, then saw its manifest, kept that as the newest, and deleted all older ones. The backup then deleted its own, and no snapshot was left.
A commit now writes a provisional copy first, which protects the data but which no prune relies on. That passed 6,000 orders (`-schedules 6000`).

## Other mistakes

- The site that archived put off its full listing of the repository, so as not to delay segments. But the status believes the site that claims the most, so a lost segment stayed hidden for an hour. Every site now makes that listing in the background.
- We took the cluster's id as proof that two snapshots are of one history. A cluster that is formatted or restored again from the same file keeps its id, and its next snapshot could have kept the earlier life's postings. The command now asks the leader for the mark of the earlier snapshot's term.
- The runbook found the last good cursor with jq's `halt`. The jq that we tested with goes on to the next line of input after that, so the step printed the newest cursor, and the restore kept the bad batch. A test now runs the runbook's own commands.

## Speed

[The manual](earlier-measurements.md#the-speed-of-backups) has the present figures. These are single runs of `bench/backups/speed payments 2500000`, which is 451 MB, on four cores of a busy machine. Runs of one build differ by a third.

| | snapshot, MB/s | its restore, MB/s | restore from the log, thousand payments a second |
|---|---|---|---|
| at first | 210 and 241 | 116 and 131 | 207 and 212 |
| a restore fills one batch while it writes the last, and uses their memory again | 165 | 194 | 263 |
| and merges the log's changes in a table without pointers, by hashes that the decoders work out | 156 | 180 | 417 |

Neither change touches a snapshot, so that column shows the noise. We then stopped hashing every id to find repeats, which only a plain folder's exact count needs; that took a snapshot from 15 to 21 core-seconds a GB to 15 to 18, at twice the size.
zstd's fastest level stores text without repeats as it is. Its option to encode literals anyway took 400,000 keys of random text from 395 MiB to 307, and from 332 MB/s to 260.

**The limit.** A payment is about four small records, so the cost is by the record and not by the byte. In the restore's profile the one goroutine that appends to the archives takes 1.6 s for those 451 MB, which allows 280 MB/s.
We reach two thirds of that, and so miss the goal of 200 MB/s by a little. Going further needs one goroutine for each archive, or the index of statements in its own compact runs. In a replay the merger is the limit, at 1.6 µs a payment.

**A second snapshot.** After 1% of the keys had changed, it sent 1.1%. After 1% more payments it sent 1.7%, because those payments changed a tenth of the accounts.

**The cost to payments** should be 3 ms at the p99. On one site with four cores, archiving the log made no difference in two runs of three, and added 62 ms in the other. Whole snapshots added 44 to 624 ms, which misses the goal by far.
We have no profile of that. The cores were shared with the load, and the snapshot read the leader's only store. A pinned position also keeps the store's whole buffer alive, which is the first thing to look at.

## The roofline

Each ceiling is computed from a cost that was measured above. They are the ceilings of this design on four cores, and not those of the disk.

| stage | measured cost | computed ceiling | measured rate |
|---|---|---|---|
| a snapshot | 15 to 21 core-seconds a GB | 190 to 270 MB/s | 156 to 241 MB/s |
| its restore | 1.6 s of one goroutine for 451 MB | 280 MB/s | 180 MB/s |
| a restore from the log | 1.6 µs of one goroutine for a payment | 625,000 a second | 417,000 a second |

## What is not done

- No repository has held more than a GB, and no test has run against Amazon's S3 itself or with an IAM role.
- A piece that is lost with a store's restart is a whole partition, which is 20 GB at the target size.
- An incremental snapshot skips old ids and postings unread, but still reads all accounts, keys and the index of statements.
- Every store of a restore downloads and decodes the whole log since the snapshot, and a restore that is interrupted begins again.
- Snapshots and pruning need the operator's scheduler, except for [the snapshot after a gap](bug-no-snapshot-follows-a-gap.md).
- If the whole repository goes back to an earlier state after the cluster is gone, nothing shows that. [The loss of the newest segments alone](bug-lost-newest-segments-go-unnoticed.md) is noticed.

Index: on disk | incremental snapshots without the reading key, an archive of the log without a coordinator, and pruning without a lock

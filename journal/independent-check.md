# An independent check

The outsider has since been removed. [one-independent-check.md](one-independent-check.md) says what covers each of its stories now.

Tests that are written with the code share its blind spots. So `outsider/` was written from the documents alone,
without reading the servers or their tests. It has its own RESP client and its own model of the commands, and knows the system
only through the `holdout` command, `demo.json`, the admin addresses and the processes' folders.

```sh
go build ./cmd/holdout && go run ./outsider -binary ./holdout    # exits 1 if a promise is broken or unchecked
go run ./outsider -h                                             # -seed -secure -old -flood -load -parallel -only -base-port -dir
go run ./outsider -binary ./holdout -only rush,squall,ebb,surge,stampede -parallel 1 -load 1 -secure -flood 150000    # the peak, on 32 cores
```

It runs five demos at a time unless told otherwise. Give each three or four cores: starved ones fail the verdicts that have a time in them. They use ports
from 10000 on, which must be outside the kernel's ephemeral range. The stories add up to about three and a half hours. Three of them mount disks, and so need root.

[The third check](#the-third-check) has the latest verdicts. The sections before it describe the first two.

## The stories

Most run under 1,000 to 2,000 recorded commands a second. Each then waits until the cluster is healthy, has the scrub compare all copies,
restarts the demo, and reads the ledger, ids and counters back. With `-secure`, all but `commands` and `operator` use TLS and logins.

Beside those clients runs **the flood**: 500 writes a second or up to the peak, with four reads for each. That is too much to record, so it is judged as it comes.
Its accounts come in pairs that take numbered steps, each only after the last was acknowledged. So a write has one right reply, and a read shows how many steps
it saw: no fewer than any earlier reply showed, and no more than were sent. Half the reads aim at steps in flight, and one write in a hundred repeats an id.
At the end it reads every balance, and repeats one old id of each pair. It takes 0.9 cores for 250,000 commands a second. `holdout bench` used to carry the peak, and judge it.

| failures | what happens |
|---|---|
| countdown | five sites to one by kill, pause and cut; the four dropped ones return as a false majority |
| majorities | 5 to 2 and 3 to 1 at once; a 2\|2 split; all sites killed |
| disks | a site rolled back and emptied; it then becomes the only copy, as the other four are emptied |
| amnesia | the only link between two quorums goes back to an old disk; so does the last site |
| witnesses | a 1\|1 split around a witness that forgets and changes sides; no witnesses at all |
| damage | bits flipped in logs and stores; every copy of half the data down; a gateway cut off for two minutes |
| clocks | the leader stranded with one gateway, while its clock loses 450 ms |
| links | cuts, one-way cuts, flaps, throttles and delays |
| storm, thin | processes and places killed and paused seconds apart, at five sites and at two |
| choke5, choke4, choke3, choke2 | with so many voters, the leader's links get 0.2 to 8 Mbit/s: all, or those to one kind of place; at once, or in turn. It may then be killed |
| brimful, seizure, blackout | each place has an ext4 of its own. Disks fill, hang or fail under running processes, down to the last site; seven power cuts drop all that is unsynced, amid moves |
| commands, operator, jumps | no load: every command, error, limit, flag, fault and status field; bad input; a clock a day ahead |

| failures in the middle of an operator's work | what happens |
|---|---|
| moves | the leader's site moves partitions, and is paused, cut off, emptied, garbled, or put back to disks from before the move |
| lastmoves | the same at the last site, where a partition dropped early is gone; one of two copies hangs just before the order |
| turnover | four sites and an entry point are replaced; then the retired are run by hand on their old disks |
| relay | the only site is retired as its successor is added, seven times, with ever fewer witnesses; the successor loses disks |
| bedlam | a storm, while an operator drains, hands over, scrubs and reshapes at random |
| planned | drains, handovers and restarts during moves, down to one site; a drained site returns on a disk from before its drain |
| margin, brink, jigsaw | a weakened cluster loses as many sites as status allows; a thin one, and one with no whole voter, stop all that `safe-to-stop` allows |
| vouching | power cuts at three sites and at two; a log restarts while the operator reads the warning |
| backups, revival, homestead | backups amid moves and faults, each restored; damaged ones; a restored cluster in a storm; one of another shape, made with `init` and no demo |
| recovery | from a site left behind mid-move, with a clock a day ahead; the old voters return with a gateway, and one ends as the only copy |
| hearsay | a recovery by survivors whose cluster file is ahead of their logs |
| finish, abandon, outrank | a recovery is interrupted, the old voters return, and the operator takes each of the three ways out |
| rivals, twice, secondtry | two recoveries: unaware of each other; one after the other; the first founder lost at once |
| hollow, reprieve | a recovery from a site that has lost a store; the voters return while the operator reads the warning |
| forgery | stores from a twin of the cluster: wrong data with right checksums |
| keys | every door with every role; certificates and authorities replaced amid moves and kills; half-copied key files |
| rush, squall, ebb, surge | short enough for the peak: one fault of each kind amid moves; thin links, a garbled store, and a deaf leader with a slow clock; down to one site and back; a backup, a scrub, and all sites killed |

## The promises, and their verdicts

**At 7c369f1, after the last fix, all 42 verdicts held**: in all 49 stories with seed 201, in all again with seed 202 and TLS, at the peak, and with each finding's seed.
The counts are from the two whole runs.

| promise | how it is judged | checks |
|---|---|---|
| An acknowledged write survives | each acknowledged transfer, hold and INCRBY is looked for at the end | 9,961,641 |
| Linearizable across keys, accounts and gateways | Porcupine, on small worlds of keys, accounts and ids that are not partitioned | 3,380 |
| One leader at a time | only by its effects: the row above, and one leader a term in status | |
| Without a quorum, writes are refused | no write is acknowledged in such a time | 12,210 |
| Writes resume within 10 s | the longest silence at each gateway; the worst was 2.20 s, for a deaf leader whose clock stepped back, and otherwise 1.71 s | 530 |
| A failover is a pause, not an error | no error in the 15 s after a site's loss; **broken at first**: finding 12 | 4,282,418 |
| Sites leave and rejoin by themselves | status | 593 |
| Each command applies once | INCRBY 1, 4, 16, ... on a fresh key: in base 4, its value counts each | 6,161,199 |
| Pipelined commands apply in order | each reply of such a burst fits the final value; a pipeline does not take a round trip a command | 7,850,437 |
| UNAVAILABLE never takes effect | its digit is 0, or its id is unknown | 58,509 |
| UNKNOWN never applies after a later command | the connection's next read fits the final value | 201 |
| An answer within 10 s | with 0.5 s of slack, and 1 s more where clocks are moved | 21,654,992 |
| An id is decided once | repeats through another gateway, at once and long after | 410,858 |
| Money is conserved | the sum at one instant; balances rebuilt from the ids | 4,384,729 |
| A hold settles once, and expires on time | captures that race the expiry; never early, and within 1 s while writable | 511,502 |
| One wrong clock harms no id and no hold | **broken at first**: findings 1 and 2 | 48 |
| EXEC fails if a watched key changed | compare-and-swap; a key set and deleted, across failovers | 108,645 |
| SCAN gives Redis's guarantee | 300 steady keys and 300 deleted ones, among churn | 330,555 |
| Status answers in 2 s | asked every second of every story under load | 31,387 |
| Key commands reply as Redis does | a transcript of Redis 7.0.15, to the letter | 464 |
| Money commands reply as documented | a transcript written from the documents | 332 |
| The size limits | at each limit, and one above most | 38 |
| Bad input gets an error, and harms nothing | frames, noise on every port, clients that never read, wrong files, folders and ports | 904 |
| The demo, its faults and settings | flags, `demo.json`, signals, and the faults' effects | 366 |
| No process crashes | every log and every command's output is searched for a panic | 3,825 |
| Drains, handovers, restarts and new keys give no client an error | every reply in such a time | 444,018 |
| A stopping gateway answers all that it ran | what has no reply at its orderly close has the digit 0 | 228 |
| What is safe to stop is safe to stop | it is stopped, and a write must be acknowledged; **broken at first**: finding 13 | 47 |
| A change of layout finishes by itself, through any crash, with even shares | status, with no help after the order; **broken at first**: finding 11 | 339 |
| With two copies, a site outlives a store | the last site stays whole, and no client gets an error | 10 |
| Drained and retired places stay out | no vote and no seat, no write among themselves, no name used again, no key taken | 332 |
| The cluster can lose as many sites as status says | they are lost, mostly in the order that status fears; **broken at first**: finding 9 | 14 |
| `/healthz`, `/readyz` and `/metrics` tell the truth | when all is well, with no quorum, and across an election; **wrong at first**: finding 8 | 3,835 |
| All copies agree, whatever went before | a scrub at the end of each story, since clients read only one copy | 100 |
| The scrub finds a wrong copy, and never guesses | two against one at one site are disputed; four against two repair; the repaired site then serves alone | 16 |
| A backup is one instant, with all earlier writes; a damaged one is refused; a restored id keeps its outcome | restored, its ids must cut the history at one moment between the command's start and end, and explain every balance | 794,819 |
| A recovery loses only what it says, refuses when it says, fences whom it says, and is for good | the same, from the time in its warning; **broken at first**: findings 5 to 7 | 132,051 |
| Status names whom to vouch for; that suffices, and holds for one start | the command that it prints is run | 16 |
| Every door asks who is there, and roles hold | each write, path and operation, by each role and by none; TLS 1.2 and none | 790 |
| Keys are replaced live, and old ones are void | `cert status`; a key of the old authority at every admin address | 108 |
| A leader on thin links gives way within 10 s | the longest silence at each gateway; the worst in any run of that commit was 5.58 s | 108 |
| A full or failing disk stops its process, which says so | it has ended, and its last line blames the disk | 52 |
| Every answer of the flood is exact | see above; at the peak, 242,638,610 more | 27,553,741 |

## Findings

1. **One wrong clock moved money twice.** With the leader's clock 25 h ahead, ids were forgotten and holds expired at once, so a retry
   seconds after a transfer paid again. The documents allowed only a stale read. Fixed in aff36b5: see [log-time.md](log-time.md).
2. **After that, nothing expired.** Under a leader with a right clock, the log's time stood still. Fixed with the first.
3. SCAN could not stand in a MULTI (now documented), gave cursors of 2^63 for an empty database (now 0), and
   `--rate=NaN` got an obscure error (fixed).
4. Old values count towards a command's 64 MiB, even for DEL, EXISTS and WATCH: 300 keys of 1 MiB cannot be deleted by one command.
   The error was clear, but the table of sizes did not say so. It does now.
5. **A dead recovery undid a live one, and acknowledged writes were lost** (`rivals`, seed 23, at ce11539). The first founder died before anyone heard
   of it, and the operator recovered from another site, as the documents advise. When the first was switched on again, its era won by its host number:
   every site set its data aside, and 7,172 checks of acknowledged writes failed. Eras are now ordered by the time of the order.
6. **"Recover again from another" was untrue** (`secondtry`, seed 21, at ce11539) for a survivor that was ahead of the founder: it had set its data aside, and
   the command said to restore a backup. It still does. The documents now give a way back by hand, which the story follows.
7. **A recovery that should have been refused left half the partitions nowhere** (`hollow`, seed 34, at d2fb4d3). An emptied store of the chosen site had refilled
   itself from a survivor further along. The command counted it, and the new era then set both aside. It is refused since 1049138.
8. The cure for 5 made terms of about 10^17, at which a float cannot count, so `holdout_log_term` and its alert missed elections. This was found by reading the
   alert. The metric now counts from the last recovery. Since 82250bc, `term` in `status --json` fits a float too.
9. **"Can lose 1" was one too many** (`margin`, seed 35, at 80bd5fe and again at 143bf3c). The next loss left a site that the only running gateway could not reach.
   Writes were refused, and none was lost. The number had taken a live witness for a live gateway. Fixed in 76d0668, with a second flaw, about voters with holes: see [seeing.md](seeing.md#can-lose-n-more).
10. **`recover` said that no client could reach the old voters, though it cannot know of an entry point that was added after the survivors were cut off** (`recovery`, seed 34, at 143bf3c).
    The warning was seen. A write through that gateway was not, since the demo stops it, so no verdict failed. Since ecb898e it names that gateway if any survivor has heard of it, and never rules one out.
11. **An order failed with no fault at all** (`lastmoves`, seed 101, at 919295d). `store rate` met the cluster's own handover to a faster site, and left the operator to find out
    whether it had taken effect. Since 0d97a7c the command orders it again, and it is made once.
12. **A failover was an error after all** (`rush`, seed 102, `-secure -flood 25000`, at 919295d; one run of two). The flood sends what fell due in a pause all at once. For a second, two gateways then refused
    commands as overload, 701 of them from clients with only a few in flight. `holdout bench` at the same rate did not cause it. Fixed in 4088fe9, and [commands.md](../docs/commands.md) now says what overload is.
13. **`safe-to-stop` said yes, and writes stopped** until the log was started again (`brink`, seed 111, at 18cb0e8). Two voters each had a dead store, and no witness ran. A drained site had every partition,
    so the top-ranked log seemed spare, but it could not be voted out. Nothing was lost. Fixed in e9e7209. Our first guess left out the drained site, and `jigsaw` passed until it had one.

Gateways stayed bounded under clients that never read, but not small: 1.1 GiB for 16 of them, and 1.3 GiB for 64.

## The runs

Each on 8-core virtual machines with 32 GiB, as `outsider -seed N`, unless it says otherwise. From 59aebcc on, that is with `-load 1 -parallel 4`,
and with the stories dealt out among four machines. The peak is on a shared 32-core machine, and before 919295d its load was `holdout bench`.

| servers | seed | stories | result |
|---|---|---|---|
| 986c9e9, with uncommitted changes to the demo | 1 | the first eight under load | passed |
| the same | 1 | commands, operator, jumps; on a shared 32-core machine | findings 1 to 3, and the first mistake below |
| 2177164 | 2 | thin, damage, storm | the second mistake below |
| 2177164 | 3 | thin, damage, links | passed |
| 94dec73, 782e6b9, 58e0a9c, c1e576a, 55eccbe | 2 to 5, 11 to 13 | the first thirteen | passed |
| 59aebcc to 19feceb | 21 to 43 | about 80 runs of the operator's stories, as they were written | findings 5 to 7, and the other mistakes below |
| 641885f; d2fb4d3; 8726827 | 21; 23; 22 | rush; surge; ebb, **at the peak** | passed |
| 80bd5fe | 34, 35 | all, but five of seed 34 whose port was taken | finding 9; a mistake in `twice` |
| ca590b8 | 34 | all | passed, but for a mistake in `recovery`, which then passed at 143bf3c |
| ca590b8, and a quarter of the stories at 143bf3c | 23 | all | passed |
| ca590b8 | 51; 52; 53 | rush; ebb; surge, **at the peak** | passed. The load was carried for 113, 81 and 64 s, and a site's loss paused writes for at most 1.45 s |
| 143bf3c, which changes only `safe-to-stop` | 21 | all | passed: all 39 verdicts |
| 143bf3c | 35 | margin | finding 9 |
| 304fb02, after a last fix for a leader on thin links | 61 | all, dealt out among six machines with `-parallel 3` | passed |
| 76d0668, before it was rebased; on a shared 32-core machine | 35 | margin | passed: status says that it can lose none |
| 82250bc, likewise | 34 | recovery, twice, rivals, secondtry, hollow, reprieve | passed |
| 919295d | 101 | the 35 of that time, on five machines | finding 11; the mistake with the pipe, below |
| 919295d to 18cb0e8 | 102 to 110 | about 60 runs, mostly of new stories as they were written | finding 12; mistakes in `brimful` and `abandon`; a starved `hearsay` |
| 18cb0e8 | 111, with TLS | all but `jigsaw`, on five machines with `-parallel 3` | finding 13; a starved `keys` and `operator` |
| **7c369f1** | 201; 202, with TLS | all 49, each seed on three machines with `-parallel 2` | passed |
| **7c369f1** | 1, 21, 23, 34, 35, 101, 102, 108, 111 | the story of each finding, and the starved ones | passed |
| **7c369f1** | 204 | choke5 to choke2, with `-flood 3000` | passed |
| **7c369f1** | 203, with TLS | rush, squall, ebb, surge, **at the peak**, on 2.2 million accounts | passed |

At the peak the flood carried 149,849, 138,998, 149,904 and 131,794 writes a second, for 106, 86, 74 and 55 s: it gives up what is over 2 s late. A site's loss paused writes for at most 1.45 s,
a deaf leader for 2.09 s, and a leader on thin links for 4.33 s. Under that one, 388,272 commands were refused as overload. The only other failures were on the connections of a gateway that was stopped.

**Three failures are put down to starved machines**: one had four demos with TLS on eight cores, and the other a load average of 70, with a third of its time stolen by its host. Twice a single status said "not writable", with no gateway in touch
with the leader, though no pause was over 0.8 and 1.7 s. Once a demo took 10.5 s to start. Nothing was changed for them, and their cause is not proven. The last runs had fewer demos on a machine.

A kill leaves the page cache, so once, by hand and with a script that is not kept (at ce11539), a virtual machine's disk dropped its unsynced writes five times,
while the last site added, drained and replaced stores without a pause. None of 341,816 acknowledged transfers, and as many INCRs, was missing.

**The checker was wrong too.** It expected a SCAN with a large COUNT to end in one page. It demanded an answer on an idle connection whose gateway it had
killed (94dec73). It emptied one of "two copies" after the order for two had been refused. It expected AUTH in a MULTI to be refused before EXEC. It asked
`/readyz` of a store in the instant that it left. It left its own filler out of the writes that a recovery loses. It killed a new site before the demo had
started it, and repeated a retirement that had taken effect. It judged a loss while none of its clients ran. It let survivors learn of a new entry point from the demo's file. And its first retired sites never ran, since newcomers had their ports. No limit was loosened, but for the filler's 80 writes.
Others have since read these corrections, all but the last, and found each as strict.

Later it took its own slowness in closing a pipe for a failure of `status`, which had exited with 0 in time. And two new stories were wrong as first written. `brimful` expected a log to stop on a full disk,
but one that had reached its size wrote on, and the documents speak only of a write that fails. `abandon` rolled back a founder of whose order the witnesses knew, and was rightly refused.
Someone else read both corrections, and found that neither drops a promise. A log that ignored a full disk could pass `brimful`; `disks/full` is what would catch it.

## It can fail

`go test ./outsider` doctors one reply of an honest history in 26 ways, and each must break the promise that it should. It does the same to a backup's
ids, planned work, an orderly close, shares, seats, a scrub's report, a log and `/readyz`, and gives the flood ten wrong answers.
By hand, one extra transfer between two of the flood's accounts was caught at the next read, and a power cut like `blackout`'s was seen to drop an unsynced line from a file.

The verdicts that need a live cluster were shown to fail with a liar, `outsider/testdata/liar`, which stands in for the binary. It claims one more site to lose,
calls everything safe to stop, kills where it should stop, ignores `store copies`, `vouch` and `authority drop`, makes a reader an admin, hands out an old backup,
misdates a recovery, and has the scrub find nothing. Each lie broke its verdict.

Once, by hand, every site and witness of a real demo was rolled back together, which is beyond the limits. The checker
reported 11,510 lost writes and two worlds that were not linearizable.

## What it does not show

- Only `blackout` and `seizure` drop unsynced writes, and they do not tear one. No disk fills, hangs or fails at the peak: there they are emptied, old or garbled.
- Everything runs on one machine, and all but `homestead` as a demo: not systemd, real networks, or two versions side by side.
- Of thin links, only one leader's are tried, and only silence is judged: a trickle of writes passes. The thin cases among [the limits](../docs/guarantees.md#when-writes-are-refused) are not tried.
- No write goes through an entry point that the survivors of a recovery never heard of (finding 10).
- Ids are seen to be remembered for minutes, not for 24 hours, and no certificate expires.
- Only four stories run at the peak, once each, for under two minutes and on 2.2 million accounts. Elsewhere the data is small, so moves take seconds.
- It does not speak the peers' protocol, so what a stolen key can send is not tried.
- "All copies agree" takes the scrub's word, which `forgery` tests. The dashboard, the alerts and most metrics are not looked at.
- UNKNOWN followed by an answer on the same connection is rare: 201 cases in the last two runs.
- The simulator, the formal model, the drills, the figures of speed and the start on a two-core laptop were not checked.

## The second check

Confirmed reads, short timers, the overload rules, the costs of commands and the placement policy changed what the documents promise. So the promises were listed
again, from the documents alone and without reading the servers. The 49 older stories kept their faults, clients and limits, and 17 were added.

### The new clients

They run beside all the older ones, in the new stories only.

- **Clients that time out** after 1 ms to 2 s, hang up, and send again to the same gateway or another. Since a gateway may give a retry the answer of its original, rivals send
  near misses at the same moment: the same id with another amount or verb, the same bytes cut into other arguments, and a CAPTURE that was abandoned before its HOLD. Porcupine judges each episode.
- **Pipelines of light and heavy commands** on one key, whose value changes between 1 byte and 70 KiB. These travel in different lanes, and must still apply in order.
- **Keys that live for 20 to 320 ms,** read at every entry point around their deadline.

| story | what happens |
|---|---|
| frozen | at five, four, three and two sites, the leader's clock stops, and it is cut off with one entry point, whose clock may stop too. It is paused, or runs on |
| wild5, wild3, wild2 | up to three clocks stop, or run at 0.3, 3 or 30 times the rate, with cuts and pauses. At five and three sites a voter goes back to an old disk meanwhile |
| lasting5 to lasting2 | a link is cut, thin or slow, or a store or witness is dead, and stays so. After 15 s, up to two of the sites that status says can be lost are lost |
| lasttwo, cramped | at two sites a store is down while the logs turn over, with and without a `log_limit`. Every disk outside one voter is then destroyed |
| spare | a store stays dead, and its site is struck while it rebuilds. Every other site is then destroyed, and the store returns on an old disk |
| retention | six kinds of outage that outlast `id_retention`, a leader whose clock races, and a late restore. The last payments before each are sent again |
| siblings | three gateways at an entry point; the one that Sentinel names is killed, stopped or paused, at times with the leader |
| crush | 600 more clients behind links of 2 and 0.5 Mbit/s, and a fault at the leader's site; then clients that hang up, or half close, at a gateway that is cut off |
| costs | deadlines on an idle cluster without delays; writes whose cost shows only once their values are read |
| tempest, stampede | the old storm with the new clients; a frozen leader, a lasting cut and a death, short enough for the peak |

### Verdicts

After the last fixes, all 66 stories ran with seed 321, and again with seed 322 and TLS, three at a time on 8-core virtual machines, with `-load 1`.
**No answer was wrong and no acknowledged write was lost. Of the 52 verdicts, 51 held, and one broke once: finding 17.** The stories of findings 14 to 16 passed with the seeds that had found them.

| promise | checks in the two runs |
|---|---|
| An acknowledged write survives, also with a node back on an old or empty disk | 14,600,574 |
| Linearizable, also with clocks that stop or race (worlds judged by Porcupine) | 4,938 |
| Every answer of the flood is exact | 41,658,893 |
| Money is conserved | 6,152,176 |
| A retry gets its own command's answer (episodes) | 192,016 |
| Pipelined commands apply in order | 12,083,405 |
| UNAVAILABLE never takes effect | 107,148 |
| UNKNOWN never applies after a later command | 687 |
| No key is read after its deadline | 92,479 |
| Only writable time counts towards retention | 10,678 |
| A command that costs too much gets ERR, and takes no effect | 86 |
| A voter can make itself whole; a dead store is rebuilt on its site's others | 4; 2 |
| Sentinel names a live gateway, and tells a subscriber of a silent one | 40 |
| Overload is refused, and ends with its cause; a closed connection's waiting command is not run | 8; 4 |
| A lasting fault is worked around within 15 s | 32 |
| The cluster can lose as many sites as status says | 63 |
| Writes resume within 10 s. The worst pause was 2.35 s, for a deaf leader whose clock stepped back, and otherwise 1.42 s | 548 |
| A leader on thin links gives way within 10 s. **Broken once, for 20.5 s**; otherwise the worst was 4.08 s | 108 |

`stampede`, `ebb`, `rush` and `squall` also passed **at the peak**, with seed 323 and TLS, on one 32-core machine. The flood carried 148,015 to 149,917 writes and 598,855 to 599,853 reads a second, for 74 to 106 s each,
and its 268 million answers were exact. A site's loss paused writes for 0.12 to 0.78 s, in seven losses, and a leader on thin links for at most 1.97 s. In `squall`, 71,014 commands got an error, and those that were sampled were refusals for overload.

### Findings

14. **A pipeline of reads took a round trip for each, and was then refused on an idle cluster** (`frozen` and `wild3`, seed 302). Of 400 GETs of values of 1 byte or 70 KiB, about 35 were answered a second,
    and the last 102 got UNAVAILABLE. We blamed the change between lanes, which was wrong: a read was charged for a guessed length, and the unused part never went back to the budget. Fixed. The same pipeline then took 3.7 s on a busy machine.
15. **A store died with a panic** when its disk failed while a rebuild reopened its database (`blackout`, seed 311). The store had no partitions left, and was rebuilding itself four times a second. Both are fixed.
16. **Sentinel answered from a stale verdict** (`siblings`, seed 312). Five seconds after a gateway had woken, its siblings still passed over it, once each. A client that subscribed after that answer was not told when the gateway that it had been given fell silent. Fixed.
17. **A leader on thin links shrank onto itself** (`choke2`, seed 322 with TLS). At two sites, its links to the other site and the entry points fell to 0.2 Mbit/s one after another, within 2 s. It dropped the sound site for being 1.3 s behind, and was then the only voter
    until the links were healed. One entry point had no write for 20.5 s, and its clients waited 10 s for UNKNOWN. [The protocol](../docs/protocol.md#who-leads-and-who-votes) says that such a leader gives way, and that what the links cannot carry is refused at once.
    It happened in one of the 36 such faults of the last two runs, and in none of the 18 of the run before. It was open when this check ended, and [has since been fixed](floods-and-copies.md).

Two earlier whole runs, with seeds 311 and 312, found 15 and 16. The first was made before the placement policy, and `lasting3` rightly failed in it: after a one-way cut at three sites, no further loss could be survived.

### It can fail

On the servers as they were before this round of work, `frozen` reported stale reads and a history that was not linearizable, `retention` reported payments made twice, `lasttwo` lost half the partitions,
and `costs` read a key after its deadline and had an oversized write accepted. `go test ./outsider` doctors six more replies, for the three new kinds of client.

**The checker was wrong three times.** It took a stranger that had inherited a dead process's pid for that process, and demanded `/healthz` of it (`majorities`, seed 304; `amnesia` failed in the same way); it now looks at the command line.
`crush` began with links of 8 Mbit/s, which were no overload, and its own guard said so. And `operator` failed when `-dir` was a relative path.
Once, at a load average of up to 400 on 32 cores, a refusal came after 10.57 s, where 10.5 s are allowed. That is put down to the machine, without proof, and the limit was not changed. The story passed with that seed on a quieter one.

### What it does not show

- At the peak, most of the load is pipelined. Only about 300 clients there send one command at a time, so a retry storm at the peak was not tried. `surge` was not run at the peak again.
- Overload comes from thin links, and not from full cores. Reads that spill over to other sites were not provoked.
- All clients have one IP address, so fairness between hosts and Sentinel's spreading of them are not tried. Nor are real client libraries, or a balancer.
- A demo cannot make a link lossy or a disk merely slow, so those lasting faults are not tried. "Can lose N" is checked for being too high. It is checked for being too low only in that one fault must leave at least 1.
- Leases cannot be seen from outside, so promise 3 is judged only by its effects on answers. A demo's clock belongs to a whole place, and never to one process.
- The latency of others beside a costly client, the hash secret, the rate of 150,000 expiries a second and the failover times in milliseconds are not judged.

## The third check

Upgrades, scripts, hedged fetches and the rules for floods added promises, which were again taken from the documents alone. Nine stories were added. The 66 older ones kept their faults, clients and limits.
Give `-old` a binary of [release 1.0.0](../CHANGELOG.md), or the upgrade stories run one release against itself.

A new kind of client races scripts, and the commands that rewrite a key's value, name or deadline. Half of these clients time out and retry. Each script is a list of commands for one small Lua interpreter,
so the model needs no Lua, and Porcupine judges each episode by the rules of [scripts.md](../docs/scripts.md).

| story | what happens | it can fail: on the servers before the fix |
|---|---|---|
| rolling | every process is rolled forward from 1.0.0, back without the leader's site, and forward again, with two gateways at each entry point. No client may get an error | |
| mingled | a storm in which a restarted process gets either release, with stopped clocks. A site of one release then rebuilds four emptied ones of the other | |
| scripts5, scripts3 | the new clients, through the faults of `wild5` and `lasting3` | |
| stutter | one of the leader's stores is paused for 600 ms, eleven times. Then stores everywhere pause, through a storm | a pause added 239 ms at the median, where 100 are allowed |
| distant | at five, two and one sites, most places become slow to hear from and then quick again, while about 90 holds are open | holds expired early, one by 135 ms at least |
| glut5, glut2 | 300 clients that time out flood links of 30 Mbit/s, and the leader's site is then destroyed | five voters fell to four, and two to one |
| hasty | one site and one entry point are left, and the site's clock is behind and races | one id paid three times |

The first versions of `distant`, `glut5` and `hasty` passed on the faulty servers, and were made harsher until they failed there. For scripts, `go test ./outsider` doctors six replies.
The upgrade stories use the older judges, and their check of the releases that status names has not been seen to fail.

### Verdicts

All 75 stories ran with seed 431, and again with seed 432 and TLS, three at a time on 8-core virtual machines, with `-load 1`. The servers were those of a9f8ce0.
**No answer was wrong and no acknowledged write was lost. Four of the 150 runs failed: findings 21 to 23.** The stories of findings 17 to 20 passed with the seeds that had found them.

| promise | checks in the two runs |
|---|---|
| An acknowledged write survives | 16,205,517 |
| Linearizable (worlds); a retry gets its own command's answer (episodes) | 5,776; 223,225 |
| Every answer of the flood is exact; money is conserved | 49,051,173; 6,574,315 |
| Scripts and rewrites are atomic, apply once, and are undone on error | 21,425 |
| A release is rolled forward and back; planned work gives no client an error | 148; 941,007 |
| A hold settles once, and expires neither early nor late | 1,134,309 |
| One slow store delays nobody. At the median, a pause added 32 ms to the longest wait in one run and nothing in the other; the worst added 103 ms | 2 |
| Writes resume within 10 s, at worst in 1.65 s; a leader on thin links gives way, at worst in 4.61 s | 590; 108 |
| A lasting fault is worked around within 15 s; the cluster can lose as many sites as status says | 40; 67 |
| A flood that fills the links costs no copy. **Broken at five sites in both runs**, and held at two | 210 |

`rush`, `squall`, `ebb`, `surge` and `stampede` passed **at the peak**, with seed 433 and TLS, on one 32-core machine. The flood's 302 million answers were exact. It carried 147,947 to 149,931 writes a second,
and 132,202 in `surge`, which kills every site. Another load ran on the machine during parts of the last two. A site's loss paused writes for 0.12 to 0.67 s, and a leader on thin links for at most 1.48 s.

Two small fixes followed. So all 75 stories ran once more at be82e40, with seed 441, and TLS on half of the machines. **Again no answer was wrong and nothing was lost.** Two failed, on one machine: `glut5` and `choke5`, by findings 21 and 22.
The peak was not run again.

### Findings

The first three are from an earlier run of the older stories, with seed 411, and from the first runs of the new ones.

18. **Status went backwards** (`frozen`, seed 411). Just after a site had been taken back, it named four voters, and then three. Fixed.
19. **A store said that it could never rejoin, and could** (`finish`, seed 411). The old voters had replaced it during an unfinished recovery, which then undid that. It still refuses until it has the new cluster file.
    Its message and [the documents](../docs/maintenance.md#forced-recovery) now say so, and the story follows them.
20. **Taking a site back lowered what the cluster survived** (`scripts3`, seed 421). With 400 ms on one link, a site was dropped for that link and taken back 6 s later, and "can lose" was then 0. Fixed.
21. **A flood can cost copies, once all but one** (`glut5`, seeds 431, 432 and 441). All links were equal. In four of the first six floods a voter was dropped, for 9 to 27 s: once for being 1.2 s behind, and three times because its links were "not all sound".
    The lead also moved back and forth for that reason, and a small command from the flood's host waited up to 3.4 s. It had passed on slightly older servers, with seed 422 and a less busy machine.
    With seed 441, five voters fell to two within 10 s of a flood, and to one 6 s later. The leader measured 8 to 13 Mbit/s on links of 30, against a demand of 21. In an earlier flood four leaders resigned within 8 s, and a small command waited 7.3 s.
    That machine was probably short of cores, which also carry the demo's links, but that was not measured. **Open.**
22. **A leader had no lease 15 s after a site's death** (`hearsay`, seed 431), 1.4 s after it had been handed the lead. No client got an error, and writes paused for under 0.3 s.
    Status caught the same in `choke5` with seed 441, with no handover, where the longest pause was 0.62 s. The cause is not known. **Open.**
23. **A new cluster had no witness in its panel** (`operator`, seed 431). On a busy machine the witnesses started 2.7 s after the first log, were unseated, and were seated again 6 s later. **Open**, and harmless.

**The checker was wrong three times,** all in the new stories. Its model expected SETTLED for a TRANSFER on an id that RELEASE had barred, where the answer is IDCONFLICT. Its transcript used an account's name twice.
And it demanded an answer of a second gateway that had been killed with its entry point. Once, status took 2.05 and 2.28 s at the same instant in two demos on one machine. That is put down to the machine, and the limit was not changed.

### What it does not show

- Both releases speak format 5, so `finish-upgrade` had nothing to raise. A real raise, and an old binary's refusals after it, are not tried.
- Stores are paused, but never merely slow. The latency of others beside a costly script is not judged, nor are real client libraries.
- The scripts and the upgrade were not run at the peak. The limits of the second check still apply.

## Testing the first fixes of format 7

Two tests were made apart from the work on the fixes, each with a checker of its own, on real processes. One covered disks, recovery and upgrades, and the other requests, time and overload.
Their runs under load recorded about 330,000 payments and 630,000 commands, through kills, pauses, cuts, old and empty disks, wrong clocks and mixed releases, and showed no wrong answer.

Their scripted cases found eleven bugs, nearly all in code that had just been written, and most where two new rules met. The worst were [a ruling on a dispute that made money](bug-disputed-partition-is-served.md),
a checkpoint that displaced the only intact one, and two more ways to [a final NOFUNDS for free money](bug-nofunds-for-free-money.md). Nine are fixed. What is left of the other two is among the README's known issues, and gives no wrong answer.

These leads were not followed:

- With round trips of 500 ms, commands that were deferred for an overdue hold took up to 7.6 s, against 1.9 s in release 1.1.0.
- In the middle of an upgrade, checks of WATCH and PTTL failed. That is expected of format 6 and of gateways that run 1.1.0, but it was not isolated.
- A single store on a disk of 400 MiB refused writes after 326 to 475 large keys, against 683 in release 1.1.0. The comparison was not controlled.
- Real power cuts, a recovery among several sites, and retention across a restore were not tried.

Index: what the tests and readers found | a checker written from the documents alone, and its findings

# An independent check

Tests that are written with the code share its blind spots. So [outsider/](../outsider) was written from the documents alone,
without reading the servers or their tests. It has its own RESP client and its own model of the commands, and knows the system
only through `holdout demo`, `fault`, `status --json`, `demo.json` and the processes' folders.

```sh
go build ./cmd/holdout && go run ./outsider -binary ./holdout    # 6.5 minutes; exits 1 if a promise is broken or unchecked
go run ./outsider -h                                             # -seed -base-port -load -parallel -only -dir
```

It runs five demos at a time, which fills eight cores, on ports 10000 to 12499. Keep those outside the kernel's ephemeral range.

## The stories

Ten run under about 2,000 commands a second. Each then waits for five voters, restarts the demo, and reads the ledger, ids and counters back.

| story | what happens |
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
| commands, operator, jumps | no load: every command, error, limit, flag, fault and status field; bad input; a clock a day ahead |

## The promises, and their verdicts

All held at 782e6b9. The counts are from seed 5.

| promise | how it is judged | checks |
|---|---|---|
| An acknowledged write survives | each acknowledged transfer, hold and INCRBY is looked for at the end | 2,076,024 |
| Linearizable across keys, accounts and gateways | Porcupine, on small worlds of keys, accounts and ids that are not partitioned | 382 worlds |
| One leader at a time | only by its effects: the row above, and one leader a term in status | |
| Without a quorum, writes are refused | no write is acknowledged in such a time | 5,498 |
| Writes resume within 10 s | the longest silence at each gateway; the worst of any run was 1.64 s | 66 |
| A failover is a pause, not an error | no error in the 15 s after a site's loss | 835,125 |
| Sites leave and rejoin by themselves | status | 90 |
| Each command applies once | INCRBY 1, 4, 16, ... on a fresh key: in base 4, its value counts each | 1,155,589 |
| Pipelined commands apply in order | each reply of such a burst fits the final value; a pipeline does not take a round trip a command | 1,468,142 |
| UNAVAILABLE never takes effect | its digit is 0, or its id is unknown | 19,101 |
| UNKNOWN never applies after a later command | the connection's next read fits the final value | 87 |
| An answer within 10 s | with 0.5 s of slack, and 1 s more where clocks are moved | 4,182,079 |
| An id is decided once | repeats through another gateway, at once and long after | 99,566 |
| Money is conserved | the sum at one instant; balances rebuilt from the ids | 1,060,411 |
| A hold settles once, and expires on time | captures that race the expiry; never early, and within 1 s while writable | 61,519 |
| One wrong clock harms no id and no hold | **broken at first**: findings 1 and 2 | 24 |
| EXEC fails if a watched key changed | compare-and-swap; a key set and deleted, across failovers | 13,766 |
| SCAN gives Redis's guarantee | 300 steady keys and 300 deleted ones, among churn | 44,342 |
| Status answers in 2 s | asked every second of every story under load | 2,609 |
| Key commands reply as Redis does | a transcript of Redis 7.0.15, to the letter | 232 |
| Money commands reply as documented | a transcript written from the documents | 166 |
| The size limits | at each limit, and one above most | 19 |
| Bad input gets an error, and harms nothing | frames, noise on every port, clients that never read, wrong files, folders and ports | 452 |
| The demo, its faults and settings | flags, `demo.json`, signals, and the faults' effects | 178 |

## Findings

1. **One wrong clock moved money twice.** With the leader's clock 25 h ahead, ids were forgotten and holds expired at once, so a retry
   seconds after a transfer paid again. The documents allowed only a stale read. Fixed in aff36b5: see [log-time.md](log-time.md).
2. **After that, nothing expired.** Under a leader with a right clock, the log's time stood still. Fixed with the first.
3. SCAN could not stand in a MULTI (now documented), gave cursors of 2^63 for an empty database (now 0), and
   `--rate=NaN` got an obscure error (fixed).
4. Old values count towards a command's 64 MiB, even for DEL, EXISTS and WATCH: 300 keys of 1 MiB cannot be deleted by one command.
   The error was clear, but the table of sizes did not say so. It does now.

Gateways stayed bounded under clients that never read, but not small: 1.1 GiB for 16 of them, and 1.3 GiB for 64.

## The runs

Each on an 8-core AMD EPYC virtual machine with 32 GiB, as `outsider -seed N`, unless it says otherwise.

| servers | seed | stories | result |
|---|---|---|---|
| 986c9e9, with uncommitted changes to the demo | 1 | the first eight under load | passed |
| the same | 1 | commands, operator, jumps; on a shared 32-core machine | findings 1 to 3, and the first mistake below |
| 2177164 | 2 | thin, damage, storm | the second mistake below |
| 2177164 | 3 | thin, damage, links | passed |
| 94dec73 | 2, 3 | all | passed: 3.5 and 4.0 million ops |
| 782e6b9 | 4, 5 | all | passed: 3.8 and 4.2 million ops |
| 58e0a9c | 11 | all | passed |
| c1e576a, after the tuning | 12 | all | passed: all 23 verdicts |
| 55eccbe, after the last fix | 13 | all | passed: all 23 verdicts |

The checker was wrong twice. It expected a SCAN with a large COUNT to end in one page; it now follows the cursor. And it demanded
an answer on an idle connection whose gateway it had killed 3 s before; it now excuses just those connections (94dec73), and the
same seed was run again.

## It can fail

`go test ./outsider` doctors one reply of an honest history in 26 ways, and each must break the promise that it should.
Once, by hand, every site and witness of a real demo was rolled back together, which is beyond the limits. The checker
reported 11,510 lost writes and two worlds that were not linearizable.

## What it does not show

- `kill` leaves the page cache, so a missing sync would go unseen.
- Ids are seen to be remembered for minutes, not for 24 hours. NOAUTH and NOPERM never arise, as there is no login.
- The data is small, and the load far below the limit. No survivor is millions of entries behind.
- UNKNOWN followed by an answer on the same connection is rare: about 90 cases a run.
- The simulator, the formal model, the drills and the start on a two-core laptop were not checked.

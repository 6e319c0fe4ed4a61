# Checking the list of promises

[The check](../check/README.md) judges what clients saw against [the list](../check/promises.md). These are its runs.

## At 79911d6

All 42 stories, with seed 1, four at a time on 8 cores of a busy machine: 15 minutes, and 5.8 million requests. A second run, twelve at a time on 32 cores, took under 6 minutes, and gave 52 held, 13 BROKEN and 4 not checked.
In it D22 held, and two more broke: D17 in `old-last-log`, where four accounts that were opened with 4,000 held 5,811, and D27 in `clock-steps`, where DBSIZE was too low.
A row that held speaks only for these stories. Other cases break some of those rows with requests that this load does not send.

| | promise | verdict | evidence |
|---|---|---|---|
| B1 | acknowledged writes survive failures 15 s apart | held | 11 checks, in 7 of the stories |
| B2 | linearizable | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g239:t45100 e0:g239:a1 e0:g239:a0 208 EX 2` -> 200 (nyc, 44.378 s to 44.397 s), and later `LOOKUP e0:g239:t45100` -> nil (nyc, 47.543 s to 47.558 s) |
| B3 | one leader | held | 3624 checks, in 9 of the stories |
| B4 | refusal when a majority vanishes | held | 1965 checks, in 4 of the stories |
| B5 | writes resume in 10 s | held | 212 checks, in 22 of the stories |
| B6 | writable down to one site | held | 44 checks, in 7 of the stories |
| B7 | never two groups in charge | held | 3837 checks, in 7 of the stories; only its effects are seen |
| B8 | witnesses break ties | held | 161 checks, in 6 of the stories |
| B9 | a laggard loses nothing | held | 26 checks, in 2 of the stories |
| B10 | a flapping link | held | 14 checks, in 1 of the stories; not at 150,000 writes a second |
| B11 | 500 ms of drift | held | 72 checks, in 1 of the stories |
| B12 | faults never cost a right answer | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g239:t45100 e0:g239:a1 e0:g239:a0 208 EX 2` -> 200 (nyc, 44.378 s to 44.397 s), and later `LOOKUP e0:g239:t45100` -> nil (nyc, 47.543 s to 47.558 s) |
| B13 | an old or empty disk catches up first | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-last-log, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g239:t45100 e0:g239:a1 e0:g239:a0 208 EX 2` -> 200 (nyc, 44.378 s to 44.397 s), and later `LOOKUP e0:g239:t45100` -> nil (nyc, 47.543 s to 47.558 s) |
| B14 | confirmed data is never lost | **BROKEN** | in clock-races, clock-of-two, clock-of-last, old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `SET e0:e3898 x PX 1538` -> OK (den, 12.275 s to 12.329 s), and 0.2 s before its deadline `GET e0:e3898` -> nil (den, 13.601 s to 13.651 s) |
| B15 | no waiting for what can be rebuilt | held | 78 checks, in 6 of the stories |
| B16 | real processes, one command | held | 41 checks, in 41 of the stories |
| D1 | leases never overlap | held | 1 checks, in 1 of the stories; sampled every 40 ms |
| D2 | wrong clocks never cost an answer | **BROKEN** | in clock-races, clock-stops, clock-of-two, clock-of-last. In the first: `SET e0:e3898 x PX 1538` -> OK (den, 12.275 s to 12.329 s), and 0.2 s before its deadline `GET e0:e3898` -> nil (den, 13.601 s to 13.651 s) |
| D3 | one wrong clock changes nothing | **BROKEN** | in clock-races, clock-stops, clock-of-two, clock-of-last. In the first: `SET e0:e3898 x PX 1538` -> OK (den, 12.275 s to 12.329 s), and 0.2 s before its deadline `GET e0:e3898` -> nil (den, 13.601 s to 13.651 s) |
| D4 | sites rejoin by themselves | held | 57 checks, in 14 of the stories |
| D5 | no voter is over 5 s behind | held | 7 checks, in 1 of the stories; only its effects are seen |
| D6 | one old disk at a time | held | 450 checks, in 4 of the stories |
| D7 | empty disks | held | 58 checks, in 3 of the stories |
| D8 | the last log, old or empty, refuses | held | 1119 checks, in 2 of the stories |
| D9 | writes resume after the repair | held | 34 checks, in 6 of the stories |
| D10 | dropped sites never take over | held | 736 checks, in 2 of the stories |
| D11 | a flap costs one change | held | 3 checks, in 1 of the stories |
| D12 | one bad link or store is routed around | held | 19 checks, in 2 of the stories |
| D13 | a flood costs no voter | **BROKEN** | in flood. In the first: a flood of 20 KiB writes, on equal links of 30 Mbit/s, changed the voting set 8 times; [ash chi dal sea sjc] vote after it |
| D14 | refusals give reason and remedy | held | 568 checks, in 37 of the stories; not whether the remedy works |
| D15 | linearizable across keys and gateways | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g239:t45100 e0:g239:a1 e0:g239:a0 208 EX 2` -> 200 (nyc, 44.378 s to 44.397 s), and later `LOOKUP e0:g239:t45100` -> nil (nyc, 47.543 s to 47.558 s) |
| D16 | pipelines keep order; replies match | held | 7301886 checks, in 41 of the stories; not with a gateway's memory full |
| D17 | money is conserved | held | 1006521 checks, in 41 of the stories |
| D18 | an id is decided once | held | 121536 checks, in 41 of the stories |
| D19 | refused means no effect | held | 1416 checks, in 16 of the stories |
| D20 | UNKNOWN never lands after a later command | held | 535 checks, in 15 of the stories |
| D21 | a failover is a pause, and applies once | held | 648384 checks, in 41 of the stories |
| D22 | every command is answered in 10 s | **BROKEN** | in flood. In the first: no answer within 10 s: `STRLEN e0:p7489` -> (no reply) (lax, 39.996 s to 53.005 s) |
| D23 | a hold is settled once | held | 116843 checks, in 41 of the stories |
| D24 | holds expire on time | **BROKEN** | in clock-races, clock-steps, clock-stops, clock-of-two, clock-of-last, flood. In the first: `HOLD e0:g239:t4444 e0:g239:a2 e0:g239:a3 175 EX 1` -> 1115 (den, 13.199 s to 13.256 s), and 0.2 s before its deadline `LOOKUP e0:g239:t4444` -> [state expired amount 175] (den, 13.908 s to 13.973 s) |
| D25 | keys expire on time | **BROKEN** | in clock-races, clock-stops, clock-of-two, clock-of-last. In the first: `SET e0:e3898 x PX 1538` -> OK (den, 12.275 s to 12.329 s), and 0.2 s before its deadline `GET e0:e3898` -> nil (den, 13.601 s to 13.651 s) |
| D26 | MULTI and WATCH | held | 239928 checks, in 41 of the stories |
| D27 | SCAN and DBSIZE | held | 10520 checks, in 41 of the stories; not keys that are renewed, nor mass deletes |
| D28 | Redis's replies | held | 26 checks, in 1 of the stories; a sample of 26 |
| D29 | size limits | held | 9 checks, in 1 of the stories; a sample |
| D30 | closing and half-closing | held | 3451 checks, in 38 of the stories; the plain cases |
| D31 | nobody waits for a flood | held | 8 checks, in 1 of the stories; only the bound of 10 s, and only large writes |
| D32 | scripts are atomic | held | 37150 checks, in 41 of the stories |
| D33 | scripts are confined | held | 7 checks, in 1 of the stories; a sample |
| D34 | client libraries and locks | not checked here | it needs those libraries |
| D35 | Sentinel names a live gateway | held | 1 checks, in 1 of the stories; one case |
| D36 | SIGTERM of a gateway | held | 2844 checks, in 3 of the stories; not a client that is slow to read |
| D37 | planned work gives no error | held | 49081 checks, in 1 of the stories; restarts at five sites only |
| D38 | a backup is whole, at one position | held | 19170 checks, in 1 of the stories |
| D39 | a restore keeps ids and holds | held | 18084 checks, in 1 of the stories |
| D40 | the scrub repairs only by majority | not checked here | it needs a wrong copy with right checksums, which cannot be made from outside |
| D41 | vouching loses nothing | held | 5 checks, in 1 of the stories |
| D42 | forced recovery keeps what it says | held | 24058 checks, in 3 of the stories |
| D43 | old voters are fenced | held | 14 checks, in 2 of the stories; not with an old disk from before the recovery (L7) |
| D44 | the layout changes while it serves | held | 24 checks, in 2 of the stories |
| D45 | the hot spare | held | 5 checks, in 1 of the stories; not two copies in a site |
| D46 | upgrades | not checked here | it needs a second release's binary |
| D47 | status is true | **BROKEN** | in growth. In the first: status said HEALTHY at 60.551 s, though a process had been dead for over 3 s |
| D48 | healthz and readyz | held | 22 checks, in 1 of the stories; not the metrics or alerts |
| D49 | no crashes | held | 914 checks, in 42 of the stories; under these stories' requests only |
| D50 | loopback only without keys | held | 22 checks, in 2 of the stories |
| D51 | TLS, logins and roles | held | 134 checks, in 1 of the stories; client and admin doors |
| D52 | what a stolen key is worth | not checked here | it needs the peers' wire format, which the documents do not give |
| D53 | certificates are replaced without a break | held | 3 checks, in 1 of the stories; not the authority, nor floods of strangers |

53 held, 12 BROKEN, 4 not checked here.

### What to know about these results

- **Two stories were run again, after the check itself was mended**, and the table has those runs. In `selftest`, a command that was sent just before the majority was paused had been laid to the failover before it.
  `old-last-log` had passed while the site led on its old disk, called itself writable and failed every read. That now counts against B13. In an earlier run that story gave two INCRs one result.
- **Three rules of a first draft were wrong, and were replaced before this run.** It took a "can lose" that is too low for a lie; now only one that is too high counts. It laid every election to the flapping link, though a busy machine causes its own;
  now the seats and leads of the sites at the flapping ends count. And a hold is late only once a later write has overtaken its release.
- `flood` cost a voter in both of its runs, and is the story that depends most on how busy the machine is. The row for D22 is a pipeline behind INFO, as in the case answered-past-deadline, and showed in one of the two.
- **With trial fixes** for old disks and for time, twelve stories were run once. The seven on old disks held, and so did `clock-steps` and `clock-stops`.
  `clock-races`, `clock-of-two` and `clock-of-last` were still broken, though far less often: keys and holds ended early or late, the first of each kind by 0.2 to 0.9 s, when one clock changed its rate.
- **Not played:** an old disk from before a forced recovery (L7), disks that fill or lose what was not synced, and the peak load.

## At 237c7ad, on starved cores

The same 42 stories, unchanged, with seed 1, before any fix: that commit only names format 6. They ran three at a time on 4 cores, which they shared with up to four more clusters,
on a machine whose load average reached 400. That took 31 minutes. A story wants 1.5 cores, so **this run says little about time**:

- Thirteen stories could not be played to their end: `leaders-die`, `followers-die`, `random-fast`, `flap`, `drift`, `bad-link`, `power-cut`, `split`, `clock-of-two`, `clock-of-entry`, `recovery`, `recovery-behind` and `growth`. In five, the demo did not even start within a minute.
- B8, D4, D6, D9, D31, D37 and D44 broke only by pauses, or by sites that were not taken back. They had held at 79911d6. Starvation is the likely cause, and that was not shown.
- Every wrong answer is of a kind that was seen at 79911d6.
- The table does not count known issues. The bugs that were open then break more rows than these.

| | promise | verdict | evidence |
|---|---|---|---|
| B1 | acknowledged writes survive failures 15 s apart | held | 4 checks, in 3 of the stories |
| B2 | linearizable | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g82:t24464 e0:g82:a0 e0:g82:a2 192 EX 1` -> 1424 (lax, 51.865 s to 52.136 s), and later `LOOKUP e0:g82:t24464` -> nil (lax, 54.746 s to 55.325 s) |
| B3 | one leader | held | 613 checks, in 6 of the stories |
| B4 | refusal when a majority vanishes | held | 1330 checks, in 2 of the stories |
| B5 | writes resume in 10 s | held | 157 checks, in 15 of the stories |
| B6 | writable down to one site | held | 18 checks, in 5 of the stories |
| B7 | never two groups in charge | held | 923 checks, in 5 of the stories; only its effects are seen |
| B8 | witnesses break ties | **BROKEN** | in split. In the first: after `sjc ash nyc / chi dal den lax`, no write through den for 18.1 s or more, from 33.255 s; status: not-writable [chi dal] no gateway is in touch with the leader, chi |
| B9 | a laggard loses nothing | held | 26 checks, in 2 of the stories |
| B10 | a flapping link | held | 4 checks, in 1 of the stories; not at 150,000 writes a second |
| B11 | 500 ms of drift | not checked here | no story that was run came upon it |
| B12 | faults never cost a right answer | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g82:t24464 e0:g82:a0 e0:g82:a2 192 EX 1` -> 1424 (lax, 51.865 s to 52.136 s), and later `LOOKUP e0:g82:t24464` -> nil (lax, 54.746 s to 55.325 s) |
| B13 | an old or empty disk catches up first | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g82:t24464 e0:g82:a0 e0:g82:a2 192 EX 1` -> 1424 (lax, 51.865 s to 52.136 s), and later `LOOKUP e0:g82:t24464` -> nil (lax, 54.746 s to 55.325 s) |
| B14 | confirmed data is never lost | **BROKEN** | in clock-races, clock-of-last, old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g186:t9506 e0:g186:a2 e0:g186:a0 201 EX 2` -> 685 (lax, 94.096 s to 94.734 s), and 0.4 s before its deadline `LOOKUP e0:g186:t9506` -> [state expired amount 201] (lax, 95.573 s to 95.690 s) |
| B15 | no waiting for what can be rebuilt | held | 72 checks, in 4 of the stories |
| B16 | real processes, one command | held | 35 checks, in 35 of the stories |
| D1 | leases never overlap | not checked here | no story that was run came upon it |
| D2 | wrong clocks never cost an answer | **BROKEN** | in clock-races, clock-of-last. In the first: `HOLD e0:g186:t9506 e0:g186:a2 e0:g186:a0 201 EX 2` -> 685 (lax, 94.096 s to 94.734 s), and 0.4 s before its deadline `LOOKUP e0:g186:t9506` -> [state expired amount 201] (lax, 95.573 s to 95.690 s) |
| D3 | one wrong clock changes nothing | **BROKEN** | in clock-races, clock-of-last. In the first: `HOLD e0:g186:t9506 e0:g186:a2 e0:g186:a0 201 EX 2` -> 685 (lax, 94.096 s to 94.734 s), and 0.4 s before its deadline `LOOKUP e0:g186:t9506` -> [state expired amount 201] (lax, 95.573 s to 95.690 s) |
| D4 | sites rejoin by themselves | **BROKEN** | in random-fast, flap, split. In the first: 90 s after `all mended`, the cluster was not back at 5 voters: {Health:degraded Writable:true CanLose:0 Leader:ash Term:40 Voters:[ash] Panel:[ash] Changes:14 Reason: Remedy:} |
| D5 | no voter is over 5 s behind | held | 7 checks, in 1 of the stories; only its effects are seen |
| D6 | one old disk at a time | **BROKEN** | in old-only-link. In the first: after `heal`, no write through nyc for 26.1 s or more, from 58.443 s; status: not-writable [ash chi dal] ash leads, but refuses writes: a new leader is taking over |
| D7 | empty disks | held | 58 checks, in 3 of the stories |
| D8 | the last log, old or empty, refuses | held | 1368 checks, in 2 of the stories |
| D9 | writes resume after the repair | **BROKEN** | in old-only-link. In the first: after `heal`, no write through nyc for 26.1 s or more, from 58.443 s; status: not-writable [ash chi dal] ash leads, but refuses writes: a new leader is taking over |
| D10 | dropped sites never take over | held | 863 checks, in 2 of the stories |
| D11 | a flap costs one change | held | 1 checks, in 1 of the stories |
| D12 | one bad link or store is routed around | held | 6 checks, in 1 of the stories |
| D13 | a flood costs no voter | **BROKEN** | in flood. In the first: a flood of 256 KiB writes, on equal links of 30 Mbit/s, changed the voting set 1 times; [ash dal sea sjc] vote after it |
| D14 | refusals give reason and remedy | held | 1834 checks, in 36 of the stories; not whether the remedy works |
| D15 | linearizable across keys and gateways | **BROKEN** | in old-last-one-witness, old-last-no-witness, old-higher-of-two, old-two-sites. In the first: `HOLD e0:g82:t24464 e0:g82:a0 e0:g82:a2 192 EX 1` -> 1424 (lax, 51.865 s to 52.136 s), and later `LOOKUP e0:g82:t24464` -> nil (lax, 54.746 s to 55.325 s) |
| D16 | pipelines keep order; replies match | held | 2757085 checks, in 35 of the stories; not with a gateway's memory full |
| D17 | money is conserved | held | 354638 checks, in 34 of the stories |
| D18 | an id is decided once | held | 44371 checks, in 34 of the stories |
| D19 | refused means no effect | held | 5866 checks, in 25 of the stories |
| D20 | UNKNOWN never lands after a later command | held | 1302 checks, in 23 of the stories |
| D21 | a failover is a pause, and applies once | held | 137014 checks, in 34 of the stories |
| D22 | every command is answered in 10 s | **BROKEN** | in flap, bad-link, clock-races, empty-at-five, old-at-last, flood. In the first: no answer within 10 s: `APPEND e0:p6368 0006967,` -> 304 (lax, 41.487 s to 53.430 s) |
| D23 | a hold is settled once | held | 50289 checks, in 34 of the stories |
| D24 | holds expire on time | **BROKEN** | in clock-races, clock-steps, clock-stops, clock-of-last, flood. In the first: `HOLD e0:g186:t9506 e0:g186:a2 e0:g186:a0 201 EX 2` -> 685 (lax, 94.096 s to 94.734 s), and 0.4 s before its deadline `LOOKUP e0:g186:t9506` -> [state expired amount 201] (lax, 95.573 s to 95.690 s) |
| D25 | keys expire on time | **BROKEN** | in clock-races, clock-of-last. In the first: `SET e0:e9601 x PX 1245` -> OK (lax, 94.767 s to 95.503 s), and 0.2 s before its deadline `GET e0:e9601` -> nil (lax, 95.700 s to 95.806 s) |
| D26 | MULTI and WATCH | held | 84082 checks, in 35 of the stories |
| D27 | SCAN and DBSIZE | held | 7435 checks, in 34 of the stories; not keys that are renewed, nor mass deletes |
| D28 | Redis's replies | held | 26 checks, in 1 of the stories; a sample of 26 |
| D29 | size limits | held | 9 checks, in 1 of the stories; a sample |
| D30 | closing and half-closing | held | 1532 checks, in 34 of the stories; the plain cases |
| D31 | nobody waits for a flood | **BROKEN** | in flood. In the first: after `a flood of 20 KiB writes`, no write through lax for 10.3 s or more, from 36.735 s; status: degraded [ash chi dal sea sjc]  |
| D32 | scripts are atomic | held | 13300 checks, in 34 of the stories |
| D33 | scripts are confined | held | 7 checks, in 1 of the stories; a sample |
| D34 | client libraries and locks | not checked here | it needs those libraries |
| D35 | Sentinel names a live gateway | held | 1 checks, in 1 of the stories; one case |
| D36 | SIGTERM of a gateway | held | 3260 checks, in 3 of the stories; not a client that is slow to read |
| D37 | planned work gives no error | **BROKEN** | in maintenance. In the first: a client got an error, and not a pause: `APPEND e0:p8551 0009234,` -> UNKNOWN the write may or may not take effect: no safe leader; sjc says: no leader: sjc has the support of sjc,... (den, 54.150 s to 64.357 s) |
| D38 | a backup is whole, at one position | held | 13138 checks, in 1 of the stories |
| D39 | a restore keeps ids and holds | held | 12311 checks, in 1 of the stories |
| D40 | the scrub repairs only by majority | not checked here | it needs a wrong copy with right checksums, which cannot be made from outside |
| D41 | vouching loses nothing | not checked here | no story that was run came upon it |
| D42 | forced recovery keeps what it says | held | 375 checks, in 1 of the stories |
| D43 | old voters are fenced | not checked here | no story that was run came upon it |
| D44 | the layout changes while it serves | **BROKEN** | in growth. In the first: 90 s after `start ash/log`, the cluster was not back at 5 voters: {Health:not-writable Writable:false CanLose:0 Leader:sea Term:34 Voters:[ash chi dal sea sjc] Panel:[den lax nyc] Changes:2 Reason:sea leads, but refuses writes: leadership is moving to dal Remedy:All that is needed runs. If this lasts more than a few seconds, see HoldoutNotWritable in the runbooks.} |
| D45 | the hot spare | not checked here | no story that was run came upon it |
| D46 | upgrades | not checked here | it needs a second release's binary |
| D47 | status is true | held | 2989 checks, in 36 of the stories |
| D48 | healthz and readyz | held | 22 checks, in 1 of the stories; not the metrics or alerts |
| D49 | no crashes | held | 911 checks, in 42 of the stories; under these stories' requests only |
| D50 | loopback only without keys | held | 22 checks, in 2 of the stories |
| D51 | TLS, logins and roles | held | 134 checks, in 1 of the stories; client and admin doors |
| D52 | what a stolen key is worth | not checked here | it needs the peers' wire format, which the documents do not give |
| D53 | certificates are replaced without a break | held | 3 checks, in 1 of the stories; not the authority, nor floods of strangers |

42 held, 18 BROKEN, 9 not checked here.

## The added stories

Eighteen stories were added, for the requests and faults behind bugs that the first runs had not seen. Each was tried with seed 1, on the same busy cores, while the fixes were being made.

| story | at 79911d6 | later |
|---|---|---|
| `full-gateway` | **BROKEN**: replies one behind | held at c264a57 |
| `greedy` | **BROKEN**: the scripts and GETEX passed their limits on memory; the MULTIs of COMMAND did not | held at c264a57 |
| `awkward-clients` | **BROKEN**: a value ran as a command, `#ARGV` was short, and unanswered INCRs had run | held at c264a57 |
| `behind-in-outage` | **BROKEN**: given-up transfers ran, and answers took 15 s | held at c264a57 |
| `late-attempt` | **BROKEN**: paid twice | held at c264a57 |
| `near-deadlines` | **BROKEN** in all four parts | held at c264a57 |
| `empty-backup` | **BROKEN**: an empty backup was called complete | held at c264a57 |
| `damaged-last` | **BROKEN**: the last site did not come back, so the second part was not reached | held at c264a57 |
| `cut-at-two` | **BROKEN**: reads failed, and so did writes after `safe-to-stop` | the reads still failed at c264a57; held at cabb945 |
| `full-disks` | held: processes stopped, which D49 allows, and nothing was lost | held at c264a57 and cabb945 |
| `old-revives-unseen` | | **BROKEN** at f972b37 (B3, B13). It is [a known issue](bug-fenced-voters-revive.md) |
| `old-revives-voter` | | held at c264a57 |
| `old-after-recovery`, `last-witness` | | held at f972b37 |
| `no-witness` | | held at f972b37, after `holdout vouch` |
| `upgrade-at-five` | | held at c264a57 |
| `upgrade-at-two`, `upgrade-at-one` | | held at f972b37 and cabb945 |

Two first drafts could not set their scenes, and were replaced. Beside the load, `full-gateway` never filled the gateway, so it has none. And an old voter that was only paused heard of the recovery
and gave up its data; `old-revives-*` now start it with the cluster file from before, and no longer ask for the status.

`no-witness` accepts a wait for `holdout vouch`, if status names it. D9 promised that writes resume by themselves, but with no witness nothing can tell that disk from an old one.

## At 774733e, on starved cores

All 60 stories, with the new seed 20270105, nine at a time on 32 cores: 16 minutes, and 3.1 million requests. **42 stories held, 15 were BROKEN, and in 3 the demo did not start.**
Other work shared the cores. The load average was 250 to 980, and the clusters' threads waited 28 times as long for a core as they ran. So **this run too says little about time**.

- **No story showed a wrong answer or a lost write, but for `old-revives-unseen`** (B3, B13), which is [a known issue](bug-fenced-voters-revive.md).
- **Fourteen stories broke only by pauses, late answers, or sites that were not taken back.** Eleven of them ended early, so their later faults and the reading at the end were not played.
  `laggard`, `random-fast` and `flap` were not played at all. The rows that held rest on the other stories.
- Starvation fits those fourteen. Leaders lost their leases with no fault made, dials on loopback timed out, and status showed links that nobody had cut as cut, or with round trips of up to 5 s.
  That is shown only for the three that were run again. It does not rule out a bug in the other eleven.
- Status once showed term 1472 and then 1471, in `old-at-five`, while there was no leader and most links seemed cut. D47 says that the term only rises; the judge compares terms only while status says writable.

| story | what broke | run again, with the same binary and seed |
|---|---|---|
| `maintenance` | D37: the last voter could not reach its witnesses; ended early | held, as the load average fell from 380 to 150 |
| `frozen-leader` | D4: fifteen further terms, and the site not back in 90 s; ended early | held, likewise |
| `clock-races` | D2, B5: no writes for 26 s. The leader was lost before the first fault | held, likewise |
| `upgrade-at-two` | D22: three answers took 11.2 s, from 1.0.0, before any process was upgraded | no |
| `random-spaced` | B5, B12, D4, D47: pauses, and a slow status | no |
| `old-at-five`, `old-at-two` | D4, D47: ended before any old disk was used | stopped |
| `empty-at-five` | B13, D7, D22, D47: no leader to take the emptied log back; ended early | stopped |
| `empty-at-two` | D47; no leader, and ended before any disk was emptied | stopped |
| `upgrade-at-five` | D46, D47: `safe-to-stop` never agreed, for want of a leader; ended early | no |
| `full-disks` | D4, D9, D22: no leader; ended early | no |
| `flood` | D4, D31: no leader; ended early | no |
| `drift` | B5, B11, D4: a pause of 10.6 s, and later no leader; ended early | no |
| `growth` | D44: no leader while a site was added; ended early | no |

The four that say "stopped" ran beside the first run for two minutes, and were stopped without a verdict, since they starved it further. They overlapped the failures of the first three rows.
The table is that of the first run alone, with the known issues of 774733e.

| | promise | verdict | evidence |
|---|---|---|---|
| B1 | acknowledged writes survive failures 15 s apart | held | 12 checks, in 8 of the stories |
| B2 | linearizable | **BROKEN** | in none of the stories, but by the known issues two-histories-share-a-term |
| B3 | one leader | **BROKEN** | in old-revives-unseen. In the first: one witness went back to a disk from before a forced recovery, and the old voter acknowledged a write again (L7). Known issues: fenced-voters-revive, two-histories-share-a-term |
| B4 | refusal when a majority vanishes | held | 2552 checks, in 7 of the stories |
| B5 | writes resume in 10 s | **BROKEN** | in random-spaced, drift, clock-races. In the first: after `cut chi ash --one-way`, no write through nyc for 22.0 s or more, from 51.388 s; status: not-writable [ash dal sea sjc] no leader: ash has the support of ash, sjc, which is no quorum of the voting set ash, dal, sjc, sea; service resumes when enough of dal, sea, nyc, den, lax return (the recorder itself stalled for 548 ms then) |
| B6 | writable down to one site | held | 47 checks, in 8 of the stories |
| B7 | never two groups in charge | held | 1563 checks, in 6 of the stories; only its effects are seen |
| B8 | witnesses break ties | held | 152 checks, in 8 of the stories |
| B9 | a laggard loses nothing | held | 8 checks, in 1 of the stories |
| B10 | a flapping link | not checked here | no story that was run came upon it |
| B11 | 500 ms of drift | **BROKEN** | in drift. In the first: after `sea cut off with nyc, as its clock lost 500 ms`, no write through den for 10.6 s or more, from 59.062 s; status: not-writable [ash chi dal sea sjc] no leader: sjc has the support of dal, sjc, which is no quorum of the voting set ash, chi, dal, sjc, sea; service resumes when enough of ash, chi, sea return (the recorder itself stalled for 388 ms then) |
| B12 | faults never cost a right answer | **BROKEN** | in random-spaced. In the first: after `start chi/log`, no write through nyc for 15.0 s or more, from 33.208 s; status: not-writable [ash dal sea sjc] no leader: ash has the support of ash, which is no quorum of the voting set ash, dal, sjc, sea; service resumes when enough of dal, sjc, sea, nyc, den, lax return (the recorder itself stalled for 549 ms then) |
| B13 | an old or empty disk catches up first | **BROKEN** | in empty-at-five, old-revives-unseen. In the first: 90 s after `ash/log back on the empty disk`, the cluster was not back at 5 voters: {Health:not-writable Writable:false CanLose:0 Leader: Term:3586 Voters:[chi dal sea sjc] Panel:[den lax nyc] Changes:1 Reason:no leader: chi has the support of chi, which is no quorum of the voting set chi, dal, sjc, sea; service resumes when enough of dal, sjc, sea, nyc, den, lax return Remedy:Mend the network: ash.... Known issues: fenced-voters-revive, two-histories-share-a-term |
| B14 | confirmed data is never lost | **BROKEN** | in none of the stories, but by the known issues two-histories-share-a-term, two-damaged-copies |
| B15 | no waiting for what can be rebuilt | held | 12 checks, in 4 of the stories |
| B16 | real processes, one command | held | 56 checks, in 56 of the stories |
| D1 | leases never overlap | not checked here | no story that was run came upon it |
| D2 | wrong clocks never cost an answer | **BROKEN** | in clock-races. In the first: after `clock ash --rate=3`, no write through nyc for 26.0 s or more, from 36.229 s; status: not-writable [ash chi dal sea sjc] sea leads, but refuses writes: the leader has no lease: sea has the support of dal, sea, which is no quorum of the voting set ash, chi, dal, sjc, sea; service resumes when enough of ash, chi, sjc retu... (the recorder itself stalled for 331 ms then) |
| D3 | one wrong clock changes nothing | held | 6 checks, in 6 of the stories |
| D4 | sites rejoin by themselves | **BROKEN** | in random-spaced, drift, frozen-leader, old-at-five, old-at-two, flood, full-disks. In the first: after `start chi/log`, no write through nyc for 15.0 s or more, from 33.208 s; status: not-writable [ash dal sea sjc] no leader: ash has the support of ash, which is no quorum of the voting set ash, dal, sjc, sea; service resumes when enough of dal, sjc, sea, nyc, den, lax return (the recorder itself stalled for 549 ms then) |
| D5 | no voter is over 5 s behind | held | 7 checks, in 1 of the stories; only its effects are seen |
| D6 | one old disk at a time | held | 448 checks, in 3 of the stories |
| D7 | empty disks | **BROKEN** | in empty-at-five. In the first: 90 s after `ash/log back on the empty disk`, the cluster was not back at 5 voters: {Health:not-writable Writable:false CanLose:0 Leader: Term:3586 Voters:[chi dal sea sjc] Panel:[den lax nyc] Changes:1 Reason:no leader: chi has the support of chi, which is no quorum of the voting set chi, dal, sjc, sea; service resumes when enough of dal, sjc, sea, nyc, den, lax return Remedy:Mend the network: ash... |
| D8 | the last log, old or empty, refuses | held | 1297 checks, in 2 of the stories |
| D9 | writes resume after the repair | **BROKEN** | in full-disks. In the first: after `start ash/store-0`, no write through den for 21.9 s or more, from 36.722 s; status: not-writable [ash chi dal sea sjc] no leader: ash has the support of ash, which is no quorum of the voting set ash, chi, dal, sjc, sea; service resumes when enough of chi, dal, sjc, sea return (the recorder itself stalled for 525 ms then) |
| D10 | dropped sites never take over | held | 848 checks, in 2 of the stories |
| D11 | a flap costs one change | not checked here | no story that was run came upon it |
| D12 | one bad link or store is routed around | held | 37 checks, in 4 of the stories |
| D13 | a flood costs no voter | held | 4 checks, in 1 of the stories |
| D14 | refusals give reason and remedy | held | 2049 checks, in 55 of the stories; not whether the remedy works |
| D15 | linearizable across keys and gateways | held | 1330869 checks, in 54 of the stories |
| D16 | pipelines keep order; replies match | held | 3771683 checks, in 53 of the stories |
| D17 | money is conserved | held | 472763 checks, in 52 of the stories |
| D18 | an id is decided once | **BROKEN** | in none of the stories, but by the known issues late-attempt-pays-twice |
| D19 | refused means no effect | held | 9539 checks, in 38 of the stories |
| D20 | UNKNOWN never lands after a later command | held | 1642 checks, in 35 of the stories |
| D21 | a failover is a pause, and applies once | held | 319978 checks, in 52 of the stories |
| D22 | every command is answered in 10 s | **BROKEN** | in empty-at-five, full-disks, upgrade-at-two. In the first: no answer within 10 s: `APPEND e0:p2895 0003317,` -> UNKNOWN the write may or may not take effect: no safe leader; dal says: no leader: dal has the support of dal,... (lax, 92.926 s to 104.049 s) |
| D23 | a hold is settled once | held | 69558 checks, in 53 of the stories |
| D24 | holds expire on time | held | 144260 checks, in 52 of the stories |
| D25 | keys expire on time | held | 110804 checks, in 53 of the stories |
| D26 | MULTI and WATCH | held | 111316 checks, in 52 of the stories |
| D27 | SCAN and DBSIZE | held | 7892 checks, in 53 of the stories |
| D28 | Redis's replies | held | 27 checks, in 2 of the stories; a sample of 26 |
| D29 | size limits | held | 21 checks, in 3 of the stories; a sample |
| D30 | closing and half-closing | **BROKEN** | in none of the stories, but by the known issues late-attempt-pays-twice |
| D31 | nobody waits for a flood | **BROKEN** | in flood. In the first: after `a flood of 20 KiB writes`, no write through nyc for 39.3 s or more, from 29.338 s; status: not-writable [ash chi dal sea sjc] no leader: ash has the support of ash, which is no quorum of the voting set ash, chi, dal, sjc, sea; service resumes when enough of chi, dal, sjc, sea return (the recorder itself stalled for 692 ms then). Known issues: neighbour-latency |
| D32 | scripts are atomic | held | 17502 checks, in 52 of the stories |
| D33 | scripts are confined | held | 13 checks, in 2 of the stories; a sample |
| D34 | client libraries and locks | not checked here | it needs those libraries. The project's own tests of it: `TestClients` in internal/lab/clients, and `TestSentinelClientsFindAnotherGateway` and `TestHAProxyFindsAnotherGateway` in internal/lab/acceptance |
| D35 | Sentinel names a live gateway | held | 1 checks, in 1 of the stories; one case |
| D36 | SIGTERM of a gateway | held | 3271 checks, in 5 of the stories |
| D37 | planned work gives no error | **BROKEN** | in maintenance. In the first: after four drains, and one of the last voter: {Health:not-writable Writable:false CanLose:0 Leader: Term:10 Voters:[chi] Panel:[den lax nyc] Changes:4 Reason:no leader: chi has the support of chi, which is no quorum of the voting set chi; service resumes when enough of nyc, den, lax return; if the disk of nyc, den, lax is lost, start a witness of that name on an empty one Remedy:Mend the network: ... |
| D38 | a backup is whole, at one position | held | 11599 checks, in 2 of the stories |
| D39 | a restore keeps ids and holds | held | 9949 checks, in 1 of the stories |
| D40 | the scrub repairs only by majority | not checked here | it needs a wrong copy with right checksums, which cannot be made from outside. The project's own tests of it: `TestOnlyAClearMinorityIsDiscarded` and `TestADisputeStaysOpenUntilAllItsPartiesAgree` in internal/lognode/scrub, and `TestBackupRestoreAndScrub` in internal/lab/acceptance |
| D41 | vouching loses nothing | held | 10 checks, in 2 of the stories |
| D42 | forced recovery keeps what it says | held | 23731 checks, in 6 of the stories |
| D43 | old voters are fenced | **BROKEN** | in none of the stories, but by the known issues fenced-voters-revive |
| D44 | the layout changes while it serves | **BROKEN** | in growth. In the first: `holdout site add atl --yes` failed: Layout 42: adding the site atl. 11:53:17 atl does not vote yet: 10.2 s behind 11:53:22 this needs a leader, and the cluster is NOT WRITABLE: no leader: chi has the support of chi, which is no quorum of the voting set ash, chi, dal, sjc, sea; service resumes when enough of ash, dal, sjc, sea return 11:53:28 this needs a leader, and the cluster is NOT WRITABLE: n... |
| D45 | the hot spare | held | 4 checks, in 1 of the stories; not two copies in a site |
| D46 | upgrades | **BROKEN** | in upgrade-at-five. In the first: `holdout safe-to-stop --wait 80s dal/log` failed: Waiting: writes would stop: no other voters could go on without dal Waiting: no leader takes writes just now Waiting: lax is out of touch; lax/gateway takes no writes yet; writes would stop: no other voters could go on without dal Waiting: writes would stop: no other voters could go on without dal Waiting: nyc/gateway takes no writes yet; den/gatew... |
| D47 | status is true | **BROKEN** | in random-spaced, old-at-five, empty-at-five, old-at-two, empty-at-two, upgrade-at-five. In the first: status failed, or took 3.0 s, at 49.562 s:  (the recorder itself stalled for 375 ms then). Known issues: can-lose-too-high |
| D48 | healthz and readyz | held | 22 checks, in 1 of the stories; not the metrics or alerts |
| D49 | no crashes | held | 1304 checks, in 60 of the stories; under these stories' requests only |
| D50 | loopback only without keys | held | 22 checks, in 2 of the stories |
| D51 | TLS, logins and roles | held | 134 checks, in 1 of the stories; client and admin doors |
| D52 | what a stolen key is worth | **BROKEN** | in none of the stories, but by the known issues witness-key-forks, stolen-key-keeps-restarts-out, retired-key-returns. The project's own tests of it: `TestACallerMustProveItsName`, `TestOnlyALogPassesOnALayout` and `TestARetiredKeyOpensNothing` in internal/net/transport, and `TestATrustedAuthorityOfAnotherClusterProvesNothing` in internal/auth/certs |
| D53 | certificates are replaced without a break | held | 3 checks, in 1 of the stories; not the authority, nor floods of strangers |

43 held, 21 BROKEN, 5 not checked here.

## At b9db724

All 60 stories, each played once, with seed 1, fourteen at a time on 32 cores: 7 minutes, and 6.5 million requests. **59 stories held, one was BROKEN, and none was incomplete.**
For the first two or three minutes the end of a CI run and one other test shared the machine. Once all fourteen were under way the load average was 185 to 285, also when the check ran alone.

- **The BROKEN story is `old-revives-unseen`** (B3, B13): the old voter acknowledged a write after a forced recovery. That is a wrong answer, and [a known issue](bug-fenced-voters-revive.md). No other story showed a wrong answer or a lost write.
- **Ten rows are BROKEN only because a known issue is listed against them:** B2, B5, B14, D18, D30, D31, D42, D43, D47 and D52. No story broke them. They are bugs all the same.
- Where 10 s is promised, the longest wait for a write was 5.1 s, in `flood`, and the next 2.2 s, in `clock-races`.
- Five stories ended in a refusal, which the judge accepts there, so nothing was read back at their end: `old-higher-of-two`, `old-last-one-witness`, `old-last-no-witness`, `old-last-log` and `old-last-and-witness`.
- The judge caught 32 of 32 doctored records.
- The seventeen stories that pauses broke or kept from starting at 774733e all held. That fits starvation, but the commit and the seed differ too, so this run does not replace that one.

| | promise | verdict | evidence |
|---|---|---|---|
| B1 | acknowledged writes survive failures 15 s apart | held | 13 checks, in 9 of the stories |
| B2 | linearizable | **BROKEN** | in none of the stories, but by the known issues two-histories-share-a-term, fork-is-forgotten |
| B3 | one leader | **BROKEN** | in old-revives-unseen. In the first: one witness went back to a disk from before a forced recovery, and the old voter acknowledged a write again (L7). Known issues: fenced-voters-revive, two-histories-share-a-term, fork-is-forgotten |
| B4 | refusal when a majority vanishes | held | 2336 checks, in 7 of the stories |
| B5 | writes resume in 10 s | **BROKEN** | in none of the stories, but by the known issues huge-write-on-a-thin-link |
| B6 | writable down to one site | held | 47 checks, in 8 of the stories |
| B7 | never two groups in charge | held | 3138 checks, in 7 of the stories; only its effects are seen |
| B8 | witnesses break ties | held | 166 checks, in 8 of the stories |
| B9 | a laggard loses nothing | held | 26 checks, in 2 of the stories |
| B10 | a flapping link | held | 14 checks, in 1 of the stories; not at 150,000 writes a second |
| B11 | 500 ms of drift | held | 43 checks, in 1 of the stories |
| B12 | faults never cost a right answer | held | 4729042 checks, in 56 of the stories |
| B13 | an old or empty disk catches up first | **BROKEN** | in old-revives-unseen. In the first: one witness went back to a disk from before a forced recovery, and the old voter acknowledged a write again (L7). Known issues: fenced-voters-revive, two-histories-share-a-term, fork-is-forgotten |
| B14 | confirmed data is never lost | **BROKEN** | in none of the stories, but by the known issues torn-recovery, two-histories-share-a-term, fork-is-forgotten, two-damaged-copies |
| B15 | no waiting for what can be rebuilt | held | 81 checks, in 7 of the stories |
| B16 | real processes, one command | held | 59 checks, in 59 of the stories |
| D1 | leases never overlap | held | 1 checks, in 1 of the stories; sampled every 40 ms |
| D2 | wrong clocks never cost an answer | held | 132 checks, in 7 of the stories |
| D3 | one wrong clock changes nothing | held | 6 checks, in 6 of the stories |
| D4 | sites rejoin by themselves | held | 65 checks, in 19 of the stories |
| D5 | no voter is over 5 s behind | held | 7 checks, in 1 of the stories; only its effects are seen |
| D6 | one old disk at a time | held | 446 checks, in 5 of the stories |
| D7 | empty disks | held | 61 checks, in 4 of the stories |
| D8 | the last log, old or empty, refuses | held | 1294 checks, in 2 of the stories |
| D9 | writes resume after the repair | held | 106 checks, in 13 of the stories |
| D10 | dropped sites never take over | held | 733 checks, in 2 of the stories |
| D11 | a flap costs one change | held | 3 checks, in 1 of the stories |
| D12 | one bad link or store is routed around | held | 40 checks, in 4 of the stories |
| D13 | a flood costs no voter | held | 6 checks, in 1 of the stories |
| D14 | refusals give reason and remedy | held | 724 checks, in 51 of the stories; not whether the remedy works |
| D15 | linearizable across keys and gateways | held | 2973402 checks, in 57 of the stories |
| D16 | pipelines keep order; replies match | held | 8136641 checks, in 56 of the stories |
| D17 | money is conserved | held | 1089086 checks, in 55 of the stories |
| D18 | an id is decided once | **BROKEN** | in none of the stories, but by the known issues late-attempt-pays-twice |
| D19 | refused means no effect | held | 7634 checks, in 22 of the stories |
| D20 | UNKNOWN never lands after a later command | held | 472 checks, in 20 of the stories |
| D21 | a failover is a pause, and applies once | held | 614507 checks, in 55 of the stories |
| D22 | every command is answered in 10 s | held | 6513166 checks, in 55 of the stories |
| D23 | a hold is settled once | held | 132039 checks, in 56 of the stories |
| D24 | holds expire on time | held | 257487 checks, in 55 of the stories |
| D25 | keys expire on time | held | 225943 checks, in 56 of the stories |
| D26 | MULTI and WATCH | held | 258651 checks, in 55 of the stories |
| D27 | SCAN and DBSIZE | held | 11973 checks, in 56 of the stories |
| D28 | Redis's replies | held | 27 checks, in 2 of the stories; a sample of 26 |
| D29 | size limits | held | 21 checks, in 3 of the stories; a sample |
| D30 | closing and half-closing | **BROKEN** | in none of the stories, but by the known issues late-attempt-pays-twice |
| D31 | nobody waits for a flood | **BROKEN** | in none of the stories, but by the known issues neighbour-latency, huge-write-on-a-thin-link |
| D32 | scripts are atomic | held | 40416 checks, in 55 of the stories |
| D33 | scripts are confined | held | 13 checks, in 2 of the stories; a sample |
| D34 | client libraries and locks | not checked here | it needs those libraries. The project's own tests of it: `TestClients` in internal/lab/clients, and `TestSentinelClientsFindAnotherGateway` and `TestHAProxyFindsAnotherGateway` in internal/lab/acceptance |
| D35 | Sentinel names a live gateway | held | 1 checks, in 1 of the stories; one case |
| D36 | SIGTERM of a gateway | held | 3194 checks, in 7 of the stories |
| D37 | planned work gives no error | held | 45249 checks, in 2 of the stories; restarts at five sites only |
| D38 | a backup is whole, at one position | held | 15508 checks, in 2 of the stories |
| D39 | a restore keeps ids and holds | held | 13997 checks, in 1 of the stories |
| D40 | the scrub repairs only by majority | not checked here | it needs a wrong copy with right checksums, which cannot be made from outside. The project's own tests of it: `TestOnlyAClearMinorityIsDiscarded` and `TestADisputeStaysOpenUntilAllItsPartiesAgree` in internal/lognode/scrub, and `TestBackupRestoreAndScrub` in internal/lab/acceptance |
| D41 | vouching loses nothing | held | 10 checks, in 2 of the stories |
| D42 | forced recovery keeps what it says | **BROKEN** | in none of the stories, but by the known issues torn-recovery |
| D43 | old voters are fenced | **BROKEN** | in none of the stories, but by the known issues fenced-voters-revive |
| D44 | the layout changes while it serves | held | 24 checks, in 2 of the stories |
| D45 | the hot spare | held | 5 checks, in 1 of the stories; not two copies in a site |
| D46 | upgrades | held | 183593 checks, in 3 of the stories; from 1.0.0 |
| D47 | status is true | **BROKEN** | in none of the stories, but by the known issues can-lose-too-high, status-term-falls |
| D48 | healthz and readyz | held | 22 checks, in 1 of the stories; not the metrics or alerts |
| D49 | no crashes | held | 1304 checks, in 60 of the stories; under these stories' requests only |
| D50 | loopback only without keys | held | 22 checks, in 2 of the stories |
| D51 | TLS, logins and roles | held | 134 checks, in 1 of the stories; client and admin doors |
| D52 | what a stolen key is worth | **BROKEN** | in none of the stories, but by the known issues witness-key-forks, stolen-key-keeps-restarts-out, retired-key-returns. The project's own tests of it: `TestACallerMustProveItsName`, `TestOnlyALogPassesOnALayout` and `TestARetiredKeyOpensNothing` in internal/net/transport, and `TestATrustedAuthorityOfAnotherClusterProvesNothing` in internal/auth/certs |
| D53 | certificates are replaced without a break | held | 3 checks, in 1 of the stories; not the authority, nor floods of strangers |

55 held, 12 BROKEN, 2 not checked here.

## At e4f2d5f, with a fresh seed

All 60 stories, each played once, with seed 77120, ten at a time on 32 cores: 11 minutes. Builds and other tests shared the machine, and the load average reached 295.
**58 stories held, two were BROKEN, and none was incomplete.** 55 promises held, 12 were BROKEN and 2 not checked: each verdict is that of the table above.

- **`old-revives-unseen`** broke as before, which is [a known issue](bug-fenced-voters-revive.md). No other story showed a wrong answer or a lost write.
- **`growth`** broke D47. It kills ash/store-1, and later retires ash. Status said HEALTHY at 64.7 s, when ash was retiring and had not yet left the layout: that was [a bug, now fixed](bug-healthy-with-dead-store.md#the-attempt-to-break-it).
  It said so again at 65.9 s, when ash had left. That was right, and [the story was wrong](changed-fault-tests.md#the-checks-story-growth) to miss the store until the command returned.
- Where 10 s is promised, the longest wait for a write was 5.5 s, in `recovery-behind`, and the next 4.8 s, in `flood`.
- Five stories ended in a refusal, so nothing was read back at their end. The judge caught 32 of 32 doctored records.

The one row whose evidence differs, but for its counts:

| | promise | verdict | evidence |
|---|---|---|---|
| D47 | status is true | **BROKEN** | in growth. In the first: status said HEALTHY at 64.740 s, though a process had been dead for over 3 s. Known issues: can-lose-too-high, status-term-falls |

## At 667def8

All 60 stories, each played once, with seed 1, fourteen at a time on 32 cores: 7 minutes, and 6.4 million requests. **All 60 held, and none was incomplete.** No story showed a wrong answer or a lost write.
It began after a run of CI had ended. Once all fourteen were under way the load average was 175 to 340.

- **Seventeen rows are BROKEN, each only because a known issue is listed against it.** They are bugs all the same. At b9db724 there were twelve: D30 has left them, and D3, D4, D21, D24, D25 and D49 have joined them.
- `old-revives-unseen`, which broke at b9db724 and at e4f2d5f, held: the old voter refused. The story has not changed since. [What is left of that bug](bug-fenced-voters-revive.md) is still a known issue.
- `growth` held. It is the only story that [has changed](changed-fault-tests.md#the-checks-story-growth) since e4f2d5f.
- Where 10 s is promised, the longest wait for a write was 6.3 s, in `flood`, and the next 3.1 s, in `clock-steps`.
- The flood's own clients give up after a second. They saw 180 writes of 20 KiB acknowledged, and one of 256 KiB. The story demands service only for the others.
- The same five stories as at b9db724 ended in a refusal, so nothing was read back at their end. The judge caught 32 of 32 doctored records.

| | promise | verdict | evidence |
|---|---|---|---|
| B1 | acknowledged writes survive failures 15 s apart | held | 13 checks, in 9 of the stories |
| B2 | linearizable | **BROKEN** | in none of the stories, but by the known issues old-disks-before-the-raise, wrong-file-put-back |
| B3 | one leader | **BROKEN** | in none of the stories, but by the known issues fenced-voters-revive, old-disks-before-the-raise |
| B4 | refusal when a majority vanishes | held | 2294 checks, in 7 of the stories |
| B5 | writes resume in 10 s | **BROKEN** | in none of the stories, but by the known issues huge-write-on-a-thin-link, stall-behind-a-huge-write |
| B6 | writable down to one site | held | 47 checks, in 8 of the stories |
| B7 | never two groups in charge | held | 2842 checks, in 7 of the stories; only its effects are seen |
| B8 | witnesses break ties | held | 142 checks, in 8 of the stories |
| B9 | a laggard loses nothing | held | 26 checks, in 2 of the stories |
| B10 | a flapping link | held | 14 checks, in 1 of the stories; not at 150,000 writes a second |
| B11 | 500 ms of drift | held | 49 checks, in 1 of the stories |
| B12 | faults never cost a right answer | held | 4628983 checks, in 56 of the stories |
| B13 | an old or empty disk catches up first | **BROKEN** | in none of the stories, but by the known issues fenced-voters-revive, old-disks-before-the-raise |
| B14 | confirmed data is never lost | **BROKEN** | in none of the stories, but by the known issues old-disks-before-the-raise, no-common-position, stores-taken-on-trust, two-damaged-copies, wrong-file-put-back |
| B15 | no waiting for what can be rebuilt | held | 81 checks, in 7 of the stories |
| B16 | real processes, one command | held | 59 checks, in 59 of the stories |
| D1 | leases never overlap | held | 1 checks, in 1 of the stories; sampled every 40 ms |
| D2 | wrong clocks never cost an answer | held | 157 checks, in 7 of the stories |
| D3 | one wrong clock changes nothing | **BROKEN** | in none of the stories, but by the known issues stale-answers-bear-out-a-slow-clock, wrong-clocks-left-alone |
| D4 | sites rejoin by themselves | **BROKEN** | in none of the stories, but by the known issues away-for-thousands-of-elections |
| D5 | no voter is over 5 s behind | held | 7 checks, in 1 of the stories; only its effects are seen |
| D6 | one old disk at a time | held | 458 checks, in 5 of the stories |
| D7 | empty disks | held | 61 checks, in 4 of the stories |
| D8 | the last log, old or empty, refuses | held | 1208 checks, in 2 of the stories |
| D9 | writes resume after the repair | held | 106 checks, in 13 of the stories |
| D10 | dropped sites never take over | held | 695 checks, in 2 of the stories |
| D11 | a flap costs one change | held | 3 checks, in 1 of the stories |
| D12 | one bad link or store is routed around | held | 40 checks, in 4 of the stories |
| D13 | a flood costs no voter | held | 6 checks, in 1 of the stories |
| D14 | refusals give reason and remedy | held | 709 checks, in 48 of the stories; not whether the remedy works |
| D15 | linearizable across keys and gateways | held | 2909550 checks, in 57 of the stories |
| D16 | pipelines keep order; replies match | held | 7990599 checks, in 56 of the stories |
| D17 | money is conserved | held | 1064172 checks, in 55 of the stories |
| D18 | an id is decided once | **BROKEN** | in none of the stories, but by the known issues wrong-file-put-back |
| D19 | refused means no effect | held | 8795 checks, in 22 of the stories |
| D20 | UNKNOWN never lands after a later command | held | 513 checks, in 20 of the stories |
| D21 | a failover is a pause, and applies once | **BROKEN** | in none of the stories, but by the known issues empty-gateway-refuses |
| D22 | every command is answered in 10 s | held | 6395980 checks, in 55 of the stories |
| D23 | a hold is settled once | held | 130220 checks, in 56 of the stories |
| D24 | holds expire on time | **BROKEN** | in none of the stories, but by the known issues stale-answers-bear-out-a-slow-clock, wrong-clocks-left-alone |
| D25 | keys expire on time | **BROKEN** | in none of the stories, but by the known issues stale-answers-bear-out-a-slow-clock, wrong-clocks-left-alone |
| D26 | MULTI and WATCH | held | 253086 checks, in 55 of the stories |
| D27 | SCAN and DBSIZE | held | 12044 checks, in 56 of the stories |
| D28 | Redis's replies | held | 27 checks, in 2 of the stories; a sample of 26 |
| D29 | size limits | held | 21 checks, in 3 of the stories; a sample |
| D30 | closing and half-closing | held | 3973 checks, in 50 of the stories; not with TLS |
| D31 | nobody waits for a flood | **BROKEN** | in none of the stories, but by the known issues neighbour-latency, huge-write-on-a-thin-link, stall-behind-a-huge-write |
| D32 | scripts are atomic | held | 40016 checks, in 55 of the stories |
| D33 | scripts are confined | held | 13 checks, in 2 of the stories; a sample |
| D34 | client libraries and locks | not checked here | it needs those libraries. The project's own tests of it: `TestClients` in internal/lab/clients, and `TestSentinelClientsFindAnotherGateway` and `TestHAProxyFindsAnotherGateway` in internal/lab/acceptance |
| D35 | Sentinel names a live gateway | held | 1 checks, in 1 of the stories; one case |
| D36 | SIGTERM of a gateway | held | 3077 checks, in 7 of the stories |
| D37 | planned work gives no error | held | 47152 checks, in 2 of the stories; restarts at five sites only |
| D38 | a backup is whole, at one position | held | 12914 checks, in 2 of the stories |
| D39 | a restore keeps ids and holds | held | 11256 checks, in 1 of the stories |
| D40 | the scrub repairs only by majority | not checked here | it needs a wrong copy with right checksums, which cannot be made from outside. The project's own tests of it: `TestOnlyAClearMinorityIsDiscarded` and `TestADisputeStaysOpenUntilAllItsPartiesAgree` in internal/lognode/scrub, and `TestBackupRestoreAndScrub` in internal/lab/acceptance |
| D41 | vouching loses nothing | held | 10 checks, in 2 of the stories |
| D42 | forced recovery keeps what it says | **BROKEN** | in none of the stories, but by the known issues stores-taken-on-trust |
| D43 | old voters are fenced | **BROKEN** | in none of the stories, but by the known issues fenced-voters-revive |
| D44 | the layout changes while it serves | held | 24 checks, in 2 of the stories |
| D45 | the hot spare | held | 5 checks, in 1 of the stories; not two copies in a site |
| D46 | upgrades | held | 178027 checks, in 3 of the stories; from 1.0.0 |
| D47 | status is true | **BROKEN** | in none of the stories, but by the known issues can-lose-too-high, status-term-falls |
| D48 | healthz and readyz | held | 22 checks, in 1 of the stories; not the metrics or alerts |
| D49 | no crashes | **BROKEN** | in none of the stories, but by the known issues full-log-disk |
| D50 | loopback only without keys | held | 22 checks, in 2 of the stories |
| D51 | TLS, logins and roles | held | 134 checks, in 1 of the stories; client and admin doors |
| D52 | what a stolen key is worth | **BROKEN** | in none of the stories, but by the known issues witness-key-forks, stolen-key-keeps-restarts-out, false-era-bars-abandoning, retired-key-returns. The project's own tests of it: `TestACallerMustProveItsName`, `TestOnlyALogPassesOnALayout` and `TestARetiredKeyOpensNothing` in internal/net/transport, and `TestATrustedAuthorityOfAnotherClusterProvesNothing` in internal/auth/certs |
| D53 | certificates are replaced without a break | held | 3 checks, in 1 of the stories; not the authority, nor floods of strangers |

50 held, 17 BROKEN, 2 not checked here.

## At 667def8, with a fresh seed

All 60 stories again, each played once, with seed 90417, fourteen at a time on 32 cores: 7 minutes, and 6.4 million requests, at a load average of 160 to 320. **All 60 held, and none was incomplete.**
50 promises held, 17 were BROKEN and 2 not checked. No row differs from the table above, but for its counts.

- Where 10 s is promised, the longest wait for a write was 5.2 s, in `flood`, and the next 2.1 s, in `old-at-two`. The judge caught 32 of 32 doctored records.
- Six stories ended in a refusal, so nothing was read back at their end: the same five, and `old-two-sites`, which had served with seed 1.
- There ash and dal went back to old disks just after chi, the third voter, was cut off. For the 32 s from the repair to the story's end, status said "chi is behind what ash, dal has seen".
  Transfers were acknowledged up to 60 ms after the cut, so chi probably lacked some, and then only a refusal is right. The logs were not kept, so that is not proved. The remedy in status began "All that is needed runs", which is no help in that case.

## At 3f83fcf, with a fresh seed

    SEED=866909 OLD=holdout-1.1.0 check/run

All 60 stories were played once, twelve at a time on 32 cores, at a load average of about 195 to 250 when it was sampled. `OLD` named the binary of release 1.1.0.
The run took 8 minutes. **58 stories held, two were BROKEN, and none was incomplete. No story showed a wrong answer or a lost write.**
Of the promises, 58 held, 8 were BROKEN, and 3 were not checked (D34, D40 and D52).

- **`flood` broke D31, by a pause.** During the flood of 20 KiB writes, the other clients got no write through one gateway for 19.1 s, and through another for 21.6 s. The limit is 10 s, and the four runs above saw 4.8 to 6.3 s at a like load average.
  Over the story, 405 probes were refused for overload and 87 got no reply. All three gateways logged that they could not hear the leader, although only the links between sites were throttled. No write of either flood was acknowledged, and the voting set did not change.
  **The cause is not known.** The recorder stalled for 0.5 s, so starved cores may explain it. But the gateway's admission has been rewritten since those runs, so this may be a regression.
  One thing to examine is that `admission.Controller` refuses every single command that has waited 125 ms under overload, whichever host it came from.
- **`laggard` broke D47, by a slow answer.** One `holdout status` took 3.4 s, where the promise is 2 s and the judge allows 3 s. That was 9 s into the story, before any fault, while twelve clusters were starting and the recorder itself stalled for 0.3 s.
  Starved cores are the likely cause, which was not shown.
- **Six more rows are BROKEN only because a known issue is listed against them.** The known issue [disputed-partition-is-served](bug-disputed-partition-is-served.md) is missing from `check/known.go`, so no row counts it. It belongs against D40.
- Five stories ended in a refusal, so nothing was read back at their end. The judge caught 32 of 32 doctored records.

These are the rows that did not hold:

| | promise | verdict | evidence |
|---|---|---|---|
| B3 | one leader | **BROKEN** | in none of the stories, but by the known issues recovery-without-a-fence |
| B5 | writes resume in 10 s | **BROKEN** | in none of the stories, but by the known issues huge-write-on-a-thin-link |
| B13 | an old or empty disk catches up first | **BROKEN** | in none of the stories, but by the known issues recovery-without-a-fence |
| B14 | confirmed data is never lost | **BROKEN** | in none of the stories, but by the known issues no-common-position, two-damaged-copies |
| D21 | a failover is a pause, and applies once | **BROKEN** | in none of the stories, but by the known issues empty-gateway-refuses |
| D31 | nobody waits for a flood | **BROKEN** | in flood. In the first: after `a flood of 20 KiB writes`, no write through nyc for 19.1 s or more, from 19.023 s; status: healthy [ash chi dal sea sjc]  (the recorder itself stalled for 502 ms then). Known issues: neighbour-latency, huge-write-on-a-thin-link, bulk-load-meets-its-deadline |
| D43 | old voters are fenced | **BROKEN** | in none of the stories, but by the known issues recovery-without-a-fence |
| D47 | status is true | **BROKEN** | in laggard. In the first: status failed, or took 3.4 s, at 8.879 s:  (the recorder itself stalled for 274 ms then). Known issues: can-lose-too-high, status-term-falls |

**The check does not cover these promises, which are new since 1.1.0:**

- No hold expires between a restore or a recovery and `holdout resume-expiry`. The stories run that command at once.
- WATCH guards the account of its name. The stories watch only keys.
- A disputed partition is refused while the others serve.
- A changed `id_retention` applies to old ids, an empty id is refused, and TTL counts from the moment of the read.
- No payment gets NOFUNDS for the money of an overdue hold, and several fast clocks end no hold early. No story aims at either.
- A pipelined write runs once when two leaders die beside a large command.
- A bulk load is slowed and not refused, and overload ends for clients that share connections.
- Stores, logs and witnesses survive torn writes, read errors and another process's files.
- `holdout recover --destroyed` refuses as documented, and data directories are private.

## At f98d341, with a fresh seed

    SEED=245511632 OLD=holdout-1.1.0 check/run

All 65 stories were played once, twelve at a time on 30 cores of an AMD EPYC machine, with 64 GiB of memory. The load average was about 140 to 200 when it was sampled. The run took 9 minutes, and recorded 6.7 million requests.
**All 65 stories held. None showed a wrong answer or a lost write, and none was incomplete.** The longest wait for a write, where 10 s is promised, was 3.6 s, in `flood`.
Of the promises, 63 held, 9 were BROKEN, and 2 were not checked (D34 and D52).

- **The nine BROKEN rows come from the known issues, and from no story.** They are B3, B5, B13, B14, D21, D31, D40, D43 and D47.
- `flood` and `laggard`, which were BROKEN at 3f83fcf, held. One run does not show that their causes are gone. No write of the flood of 256 KiB was acknowledged.
- Six stories on old disks ended in a refusal, which they allow, so nothing was read back at their end.
- The judge caught 32 of 32 doctored records, and 14 of 14 for the ledger.

**The stories do not reach these promises,** besides those that are listed under the run at 3f83fcf:

- No story has regions, twins or a witness without a gateway, so nothing of [regions.md](../docs/regions.md) is checked here. The list of promises has no row for them.
- No story sets `log_memory` too small or makes a log's memory differ from its stores, so the behaviour of a full memory and its three checks are not judged.
- No story meets TRIMMED, or sends ACCOUNTS, XLEN, XINFO, a bound that is a bare time, or an XREAD from `$`. None fills a page of 4 MiB.
- No story tries STRICT, an overflow under the new rules, the role `payments`, or POST, ADJUST or ALTER in a MULTI or a script. None reuses the id of one of those with other arguments.
- The wallets and the feed's readers run in no story with wrong clocks, old disks, full disks or an upgrade. So the rules for holds and ids from before format 7 are not checked.
- Disks that lose what was not synced, and the peak load, are not played.

**The ledger's judge has these weaknesses,** which were found by reading it:

- It accepts the expiry of a wallet's hold at any time. So it would miss a wrong deadline after an ADJUST with EX, or after a POST with KEEP. Only the plain holds of the usual load are timed.
- It judges nothing, and reports nothing, if the feed is empty at the end of a story. That did not happen here: each of the three stories with wallets under faults made over 45,000 checks of D55.
- It sees LOOKUP only of ids that succeeded, and does not compare `user`, `deadline`, `captured` or a settled hold's `amount`. It takes an empty field and a missing one for the same.
- It demands that a cursor's time never goes back, but not that it is near the time of day.
- It accepts a page of the feed that is longer than COUNT, and one of XREVRANGE that is too short but not empty.
- It accepts `replayed` 1 on any attempt of an id that was sent more than once, even the first.

## At 55d74c43, with a fresh seed

    SEED=378094 OLD=holdout-1.1.0 check/run

All 67 stories were started once, twelve at a time on 32 cores of an AMD EPYC machine, with 64 GiB of memory. The load average was about 220 to 345 when it was sampled.
For the first two and a half minutes, `go vet` and two tests also ran on two of the cores, at the lowest priority.
The run took 9 minutes, and recorded 7.1 million requests.
**66 stories held, and `full-disks` was BROKEN and incomplete. None showed a wrong answer or a lost write.** The longest wait for a write, where 10 s is promised, was 2.2 s, in `flood`.
Of the promises, 66 held, 10 were BROKEN, and 2 were not checked (D34 and D52).

- D4 is BROKEN by `full-disks`. The other nine rows are BROKEN by the known issues, and by no story: B3, B5, B13, B14, D21, D31, D40, D43 and D47.
- Five stories ended in a refusal, which they allow, so nothing was read back at their end.
- The judge caught 32 of 32 doctored records, 14 of 14 for the ledger, and 11 of 11 for local reads.

**`full-disks` broke D4, and the fault lies in the story's set-up.** All five sites voted throughout, and no write had to wait for over 1.7 s where service is promised. But "can lose" stayed at 0 for the 90 s in which the story demands 4.
It had fallen to 0 seven seconds before the first fault. The term rose by twelve, and leaders blamed slow links. One saw rounds of answers take 1.1 s, while it paused itself for at most 165 ms.

That is how [a starved link simulator](bug-busy-cores-look-like-bad-links.md) looks. The demo raises its priority to prevent it. But this story alone runs under `unshare -rm`, where that request is refused: `unshare -rm nice -n -15 nice` prints "Permission denied".
So its simulator competed at ordinary priority with every server, and with eleven simulators at high priority.
It ended after its first fault and read nothing back, so that run says nothing about a full log, or about all stores or all logs being full.

**A control bore the cause out.** Root needs no user namespace to mount, so the check now uses `unshare -m` for root. We played the story once in each way, at the same time, with the same binary and seed, on six cores beside 36 busy loops.
Under `unshare -rm` the cluster never became healthy enough for the story to begin. Under `unshare -m` the story held through all four of its faults, with 253,000 requests and no wait over 0.3 s.
The fault was ours, and new: raising the priority of the other eleven simulators left this one with a smaller share than before.

**No story checks these promises,** besides those that are listed under the two runs above:

- R1 to R6, and the rest of [continuous backups](../docs/backups.md). The stories back up only to a plain folder. None has a repository, `--until`, `prune`, encryption, or a snapshot that goes on after a failure.
- Of D60, a key's deadline and a clock that runs 10% slow. Of D61, a statement that is paged with another connection's cursor. Of D62, LOOKUP, the feed and SCAN after READONLY.
- Local MGET, EXISTS, STRLEN, TYPE, TTL and PTTL, the refusal of READONLY before `finish-upgrade`, and local reads beside old disks, a forced recovery or the last site.
- The times in the table of failures in [local-reads.md](../docs/local-reads.md#in-a-failure).
- The changelog's bound of 30 s on what `holdout recover` loses when stores have no redo log. The list of promises has no row for it.
- Sentinel's announcement of a dead gateway, the closing of a cut-off gateway's connections, and `serve --listen`.
- That a returning site is sent only the difference, and that several are supplied one at a time. The stories judge only the resulting data.

## At a3ba35cf, with a fresh seed

    SEED=520843970 JOBS=10 OLD=holdout-1.1.0 check/run

All 93 stories were played once, on 32 cores of an AMD EPYC machine. The run took 15 minutes, and recorded 11.7 million requests.
Ten stories at a time drove the load average to 254. So from the fourth minute on, no new story was started while it was over 195 and more than seven were under way. Its median was 181.

**91 stories held, and two were BROKEN. None showed a wrong answer or a lost write, and none was incomplete.** No story was played again. The longest wait for a write, where 10 s is promised, was 2.8 s, in `flood`.
Of the promises, 86 held, 8 were BROKEN, and 8 were not checked.

- **`upgrade-at-five` broke D46.** One payment through a gateway of 1.1.0 got UNAVAILABLE after a handover. That is now [a known issue](bug-old-gateway-refuses-after-handover.md).
- **`thin-entry` broke D22.** Five commands of one pipeline were answered after 11.3 s. That is now [a known issue](bug-late-answer-behind-info.md).
- B5, B14, D21, D31, D40 and D47 are BROKEN by the older known issues, and by no story.
- `regions-to-east` held, and no status took longer than the 3 s that the judge allows. [One had done so](one-independent-check.md#the-first-run) on two saturated cores.
- The 5 stories on old disks that ended in a refusal, as they may, read nothing back at their end.
- The judge caught 33 of 33 doctored records, 14 of 14 for the ledger, and 11 of 11 for local reads.

| | promise | verdict | evidence |
|---|---|---|---|
| B1 | acknowledged writes survive failures 15 s apart | held | 23 checks, in 16 of the stories |
| B2 | linearizable | held | 5183264 checks, in 85 of the stories |
| B3 | one leader | held | 3276 checks, in 12 of the stories |
| B4 | refusal when a majority vanishes | held | 2468 checks, in 12 of the stories |
| B5 | writes resume in 10 s | **BROKEN** | in none of the stories, but by the known issues huge-write-on-a-thin-link |
| B6 | writable down to one site | held | 89 checks, in 11 of the stories |
| B7 | never two groups in charge | held | 3509 checks, in 7 of the stories; only its effects are seen |
| B8 | witnesses break ties | held | 157 checks, in 8 of the stories |
| B9 | a laggard loses nothing | held | 26 checks, in 2 of the stories |
| B10 | a flapping link | held | 14 checks, in 1 of the stories; not at 150,000 writes a second |
| B11 | 500 ms of drift | held | 41 checks, in 1 of the stories |
| B12 | faults never cost a right answer | held | 9948613 checks, in 85 of the stories |
| B13 | an old or empty disk catches up first | held | 419 checks, in 28 of the stories |
| B14 | confirmed data is never lost | **BROKEN** | in none of the stories, but by the known issues no-common-position, two-damaged-copies, disputed-partition-is-served |
| B15 | no waiting for what can be rebuilt | held | 84 checks, in 8 of the stories |
| B16 | real processes, one command | held | 87 checks, in 87 of the stories |
| D1 | leases never overlap | held | 1 checks, in 1 of the stories; sampled every 40 ms |
| D2 | wrong clocks never cost an answer | held | 125 checks, in 7 of the stories |
| D3 | one wrong clock changes nothing | held | 18 checks, in 8 of the stories |
| D4 | sites rejoin by themselves | held | 118 checks, in 33 of the stories |
| D5 | no voter is over 5 s behind | held | 7 checks, in 1 of the stories; only its effects are seen |
| D6 | one old disk at a time | held | 431 checks, in 5 of the stories |
| D7 | empty disks | held | 71 checks, in 7 of the stories |
| D8 | the last log, old or empty, refuses | held | 1157 checks, in 2 of the stories |
| D9 | writes resume after the repair | held | 247 checks, in 32 of the stories |
| D10 | dropped sites never take over | held | 1011 checks, in 3 of the stories |
| D11 | a flap costs one change | held | 3 checks, in 1 of the stories |
| D12 | one bad link or store is routed around | held | 40 checks, in 4 of the stories |
| D13 | a flood costs no voter | held | 6 checks, in 1 of the stories |
| D14 | refusals give reason and remedy | held | 1175 checks, in 71 of the stories; not whether the remedy works |
| D15 | linearizable across keys and gateways | held | 5183264 checks, in 85 of the stories |
| D16 | pipelines keep order; replies match | held | 14347896 checks, in 84 of the stories |
| D17 | money is conserved | held | 1901462 checks, in 84 of the stories |
| D18 | an id is decided once | held | 312319 checks, in 86 of the stories |
| D19 | refused means no effect | held | 8736 checks, in 34 of the stories |
| D20 | UNKNOWN never lands after a later command | held | 708 checks, in 28 of the stories |
| D21 | a failover is a pause, and applies once | **BROKEN** | in none of the stories, but by the known issues empty-gateway-refuses |
| D22 | every command is answered in 10 s | **BROKEN** | in thin-entry. In the first: no answer within 10 s: `APPEND e0:p3850 0008420,` -> UNAVAILABLE the command's deadline passed while it waited behind an earlier one of its connection (lax, 12.116 s to 23.395 s) |
| D23 | a hold is settled once | held | 223145 checks, in 84 of the stories |
| D24 | holds expire on time | held | 467481 checks, in 83 of the stories |
| D25 | keys expire on time | held | 398071 checks, in 84 of the stories |
| D26 | MULTI and WATCH | held | 444837 checks, in 83 of the stories |
| D27 | SCAN and DBSIZE | held | 20231 checks, in 83 of the stories |
| D28 | Redis's replies | held | 277 checks, in 3 of the stories; a sample of 26 |
| D29 | size limits | held | 80 checks, in 4 of the stories; a sample |
| D30 | closing and half-closing | held | 7303 checks, in 71 of the stories; not with TLS |
| D31 | nobody waits for a flood | **BROKEN** | in none of the stories, but by the known issues huge-write-on-a-thin-link, bulk-load-meets-its-deadline, neighbour-latency |
| D32 | scripts are atomic | held | 68983 checks, in 83 of the stories |
| D33 | scripts are confined | held | 74 checks, in 3 of the stories; a sample |
| D34 | client libraries and locks | not checked here | it needs those libraries. The project's own tests of it: `TestClients` in internal/lab/clients, and `TestSentinelClientsFindAnotherGateway` and `TestHAProxyFindsAnotherGateway` in internal/lab/acceptance |
| D35 | Sentinel names a live gateway | held | 1 checks, in 1 of the stories; one case |
| D36 | SIGTERM of a gateway | held | 2603 checks, in 7 of the stories |
| D37 | planned work gives no error | held | 52995 checks, in 4 of the stories; restarts at five sites only |
| D38 | a backup is whole, at one position | held | 43450 checks, in 6 of the stories |
| D39 | a restore keeps ids and holds | held | 66730 checks, in 4 of the stories |
| D40 | the scrub repairs only by majority | **BROKEN** | in none of the stories, but by the known issues disputed-partition-is-served. The project's own tests of it: `TestOnlyAClearMinorityIsDiscarded` and `TestADisputeStaysOpenUntilAllItsPartiesAgree` in internal/lognode/scrub, and `TestBackupRestoreAndScrub` in internal/lab/acceptance |
| D41 | vouching loses nothing | held | 23 checks, in 3 of the stories |
| D42 | forced recovery keeps what it says | held | 117783 checks, in 13 of the stories |
| D43 | old voters are fenced | held | 61 checks, in 8 of the stories |
| D44 | the layout changes while it serves | held | 98 checks, in 9 of the stories |
| D45 | the hot spare | held | 10 checks, in 2 of the stories; not two copies in a site |
| D46 | upgrades | **BROKEN** | in upgrade-at-five. In the first: a client got an error, and not a pause: `HOLD e0:g196:t32676 e0:g196:a3 e0:g196:a2 258 EX 1800` -> UNAVAILABLE the payer has money in holds that may have expired, and those are still being released; send it ag... (nyc, 45.477 s to 45.702 s) |
| D47 | status is true | **BROKEN** | in none of the stories, but by the known issues can-lose-too-high, status-term-falls |
| D48 | healthz and readyz | held | 22 checks, in 1 of the stories; not the metrics or alerts |
| D49 | no crashes | held | 2235 checks, in 93 of the stories; under these stories' requests only |
| D50 | loopback only without keys | held | 22 checks, in 2 of the stories |
| D51 | TLS, logins and roles | held | 134 checks, in 1 of the stories; client and admin doors |
| D52 | what a stolen key is worth | not checked here | it needs the peers' wire format, which the documents do not give. The project's own tests of it: `TestACallerMustProveItsName`, `TestOnlyALogPassesOnALayout` and `TestARetiredKeyOpensNothing` in internal/net/transport, and `TestATrustedAuthorityOfAnotherClusterProvesNothing` in internal/auth/certs |
| D53 | certificates are replaced without a break | held | 21 checks, in 2 of the stories; not beside a flood of connections |
| D54 | the ledger's rules and receipts | held | 217375 checks, in 6 of the stories; not overflows, roles, MULTI or scripts |
| D55 | the feed has every payment once, in order | held | 412743 checks, in 7 of the stories; not TRIMMED |
| D56 | replaying the feed gives every balance | held | 741588 checks, in 6 of the stories |
| D57 | a statement is the account's part of the feed | held | 9573 checks, in 7 of the stories |
| D58 | a cursor that was given up gets FORKED | held | 126 checks, in 1 of the stories |
| D59 | a local read sees one position, which is never taken back | held | 91981 checks, in 2 of the stories |
| D60 | a local read is at most a second old | held | 73733 checks, in 2 of the stories; not the deadlines of keys |
| D61 | a connection's local reads never go back | held | 73733 checks, in 2 of the stories; not after LOOKUP, SCAN or the feed, nor with BEFORE |
| D62 | nothing else is local | held | 9521 checks, in 2 of the stories; not LOOKUP, SCAN or the feed |
| D63 | a trimmed feed gives TRIMMED | not checked here | it needs a story that reads the feed past `id_retention`. The project's own tests of it: `TestACursorThatIsTrimmedOrGivenUpGetsNoSilentGapFromTheCache` in internal/gateway/feed |
| D64 | a gap in the feed is never silent | not checked here | it needs a story whose stores stop some expiries apart. The project's own tests of it: `TestNoReaderOfTheFeedSeesOrPassesAGap` in internal/lognode/postingquery, and `TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered` in internal/lab/acceptance |
| D65 | a period that has ended gains no posting | held | 4 checks, in 1 of the stories; not with wrong clocks, in an idle cluster, or after trimming |
| D66 | an export has exactly its period's postings | held | 6 checks, in 1 of the stories; only CSV, and not interrupted |
| D67 | exported balances are those of one instant | held | 2994 checks, in 1 of the stories; only CSV, and not interrupted |
| D68 | a reconciliation reports every difference | held | 6 checks, in 1 of the stories; two small, plain files, with no fault meanwhile |
| D69 | an audit is right | held | 3 checks, in 1 of the stories; only that it passes on a sound ledger |
| D70 | catching up by difference gives the same data | held | 5 checks, in 1 of the stories; not how much is sent |
| D71 | the ledger begins at the upgrade | not checked here | it needs an upgrade story with wallets. The project's own tests of it: `TestTheLedgerBeginsAtTheRaiseAndOlderIDsStillReplay` and `TestOpenHoldsKeepTheirDeadlinesThroughAnUpgradeAndABackupOfTheRelease` in internal/lab/upgrades |
| D72 | every release's data opens, and the format stays | not checked here | it needs the data of each release. The project's own tests of it: `TestTheFoldersAndTheBackupOfEachFormatAreRead` in internal/lab/golden, and `TestTheActiveFormatOutlivesEveryKindOfLoss` in internal/lab/upgrades |
| D73 | the role payments makes no money | not checked here | it needs a story with such a user |
| D74 | ACCOUNTS lists every account | not checked here | it needs a story that sends ACCOUNTS |
| G1 | regions die in any order, down to one | held | 45 checks, in 5 of the stories |
| G2 | the last region survives any one machine | held | 50 checks, in 1 of the stories; the bound of 10 s, not the aim of 2 s |
| G3 | either twin resumes after a power cut | held | 5 checks, in 1 of the stories |
| G4 | twins on old disks are refused | held | 413 checks, in 1 of the stories |
| G5 | a region that returns outlives the twins | held | 5 checks, in 1 of the stories |
| G6 | "can lose" never counts too many regions | held | 549 checks, in 5 of the stories |
| R1 | a restore gives exactly one moment | held | 25448 checks, in 1 of the stories |
| R2 | restorable moments can be restored | held | 3 checks, in 1 of the stories; no gap is made |
| R3 | archiving goes on down to the last site | held | 6 checks, in 1 of the stories; to a directory, with no outage of it |
| R4 | prune keeps what is needed | held | 3 checks, in 1 of the stories; not interrupted, nor beside a backup |
| R5 | a damaged object fails the restore | held | 2 checks, in 1 of the stories; one altered object |
| R6 | backups are made and listed without the key | held | 3 checks, in 1 of the stories; no credentials are used |

## The cases that first showed the bugs

All 81 were run at a74bd48, ten at a time and beside a run of CI: 79 held, the controls among them. At 79911d6, 72 were broken.

- `witness-key-forks` is broken, and [is a known issue](bug-witness-key-forks.md).
- `bad-neighbour` failed in one of its six parts, where others waited over a second while 1,500 values of 1 MiB expired, at a load average of 130 to 300. That part alone, on a calmer machine, had a worst wait of 0.10 s. On idle cores, at d139cf4, the whole case held, with a worst wait of 0.12 s.
- `fenced-voters-revive` and `retired-key-returns` hold as they are written, but each leaves [a known issue](../docs/known-issues.md).

## Variations, from outside

Made with real processes between e4f2d5f and cbc0729, under a load whose every answer is predictable. The scripts are not in the project.

- **Random scenes** mixed kills, pauses, cuts, power cuts, moves, both releases, the raise, old and empty disks, damaged files and interrupted recoveries, at one to five sites, with and without TLS. None gave a wrong answer.
  Five of 42 did not grow back to five voters in time, on starved cores: status blamed late probes in four, and a log that did not answer in the fifth. In one of format 5, `holdout recover` refused stores that had crashed apart, as documented.
- **In format 5, the case two-old-disks lost its transfer** ([since fixed](bug-old-disks-before-the-raise.md)), since witnesses and gateways have no word there. So it does with all three voters on old disks, once the gateways restart.
- **A false history's resignation set off elections that did not end** ([since fixed](bug-false-resignation.md)). A site and a witness came back on old disks behind a cut, and led a later term than the true sites had. After both had been emptied, the four true sites held 78 elections in 67 s. It showed in three of six runs.
- An index above 2^32 cannot be reached from outside, since a restore begins the log anew. The count of writes crossed it without harm. Two attacking clients at once were not tried.

At a3d43c6, again ten at a time and beside a run of CI, 78 held, one was broken, and two did not run.

- `gateway-key-forges-acks` could not read the stores' answers, which had a term's mark before their records. The mark now follows those, and the case holds.
- `monitor-exhausts-descriptors` failed in its own script, for a reason that was not kept. Run again on the same binary, it held.
- `bad-neighbour` failed in the same part as before, at a load average of 150 to 260.
- `witness-key-forks` printed "held", which is no fix. Its liar reads heartbeats at fixed offsets, and probably misreads those that have a mark. The bug is open, and its expected failure still fails.

## Sweeps

| schedules | at | result |
|---|---|---|
| 100,000 plain seeds | d139cf4, and again at 0cac6de | none failed |
| 2,000 mixed schedules of the whole system | d139cf4 | none failed |
| 5,000 lasting ones | d139cf4 | four had ["can lose" too high](bug-can-lose-too-high.md). They are fixed, and pinned |
| 600 mixed and 600 lasting ones | 0cac6de | none failed |
| 30,000 seeds with old disks | 0cac6de | none failed; 14,328 ended in a refusal that the judge allows |

## After release 1.2.0

Four independent models judged a longer list, of 249 promises, on real processes and with their own loads and checkers. Three tested `0d9042a5`, and the fourth took what they had left, at `3fda08f0`.
Many promises were checked only in part. A promise that held in these runs can still be broken by [a known issue](../docs/known-issues.md).

| part | held | broken | not checked |
|---|---|---|---|
| the core and status | 63 | 2 | 1, the full size, at which `bench/peak` fails |
| clients | 93 | 5 | 0 |
| the operator's tools | 82 | 3 | 0 |

None saw an acknowledged write lost or a wrong balance in a running cluster, also from five sites to one and back. Data and backups of all three releases opened whole, and rolling upgrades under load lost nothing.
The broken promises concerned status after an interrupted recovery, stale reads after READONLY, fairness and refusals under overload, restores by time, and prunes in format 7. Each bug has its entry.

We ran their checks again after most of the fixes.

| checks | commit | result |
|---|---|---|
| the core's, with a new seed | `08f010f0` | all 44 passed |
| the tools' | `08f010f0` | 345 passed, and one no longer reached its case |
| the clients' | `f8667a07` | four failed, for [cold floods](bug-cold-flood-is-never-shed.md) and [a thin uplink](bug-thin-uplink-is-shared-unfairly.md) |

Index: what the tests and readers found | the recorded check of the list of promises: each run's table, with its commit

# Making four kinds of fault test strict again

**Problem.** To stop failures by chance, we had [weakened four things](changed-fault-tests.md#tests-of-whole-clusters-that-a-stall-could-fail), as a model that reviewed the diffs pointed out.
Needless changes of the voting set passed, a dead store could stall payments for 9 s, the drills repeated one seed, and eight combinations of faults no longer ran.
Putting the old demands back unchanged would fail whenever the machine stalls, since a stall rightly costs a vote or a wait.

## Measuring stalls

`internal/lab/stalls` probes every 40 ms, and records any probe that is 100 ms late. It has a thread bound to each core, a write and sync on the cluster's disk, and a request to each server.

- A single timer in the test would miss one paused server, a slow disk, or one virtual core that the host holds up.
- We first asked for `/healthz`. That runs the server's own code, so a slow server could have excused itself. Go's HTTP server answers `OPTIONS *` without a handler.

These were the first rules. [The present ones](#closing-those-gaps) are stricter.

| test | what it demands | what a measured stall allows |
|---|---|---|
| `TestStatus`, `TestFiveSitesToOneAndBack`, `TestDrainAndHandOver` | Exactly the changes that the test causes, counted from when the cluster is first whole | Two more for each shrink that follows 250 ms of stalls within 6 s |
| `maintenance/rolling-*` | At most one site is out | A further drop, on the same condition |
| `machine/leader` and its like, and `machine/hot-spare` | No error, and no wait over 1 s from when a request fell due | Twice the stalled time, and 2 s for an election. No error is excused |

**What is still weaker than at first.** Changes while the cluster starts are not counted, since nothing can probe a process that has not started. A pause of a whole server counts as a stall even if the server caused it.
On saturated cores nearly everything is excused: with five clusters and builds on six cores, `machine/hot-spare` passed with waits of 15 to 28 s. So the two `machine` drills no longer run beside the storm.

**A rule that lost.** We first allowed 1 s for an election, counted only the stalls of the second before a request, and stopped the probes before the last answers. One run with injected pauses failed, with waits of up to 5.6 s in its last seconds, on saturated cores.
Its election timeout had risen to 1.2 s, the requests stood in a backlog, and the end of their wait was not measured. The rule now covers all three.

## The drills' seed

It is a hash of the Go files under `internal`. A commit's id is missing from an archive, and changes with a rebase or a reworded message, so a run of CI would not have tried the seed that counts. `failedSeeds` keeps the seeds that have failed.

## The eight combinations

| was | story | how it differs |
|---|---|---|
| `turnover` | `retired-return` | It adds two sites and not four, and neither adds an entry point nor readdresses |
| `relay` | `last-site-replaced` | `moves-at-last` has the retirement onto a hung store. The readdressing at the end is left out |
| `brimful`, `seizure` | `full-ext4`, `failing-ext4` | They do not read what a process says of its full or failed disk |
| `retention` | `restore-late` | 50 payments in place of a load |
| `surge` | `backup-at-peak` | It also restores the backup. As before, the full peak must be asked for, and we did not run that |
| `revival` | `restore-storm` | |
| `mingled` | `upgrade-stopped-clocks` | Six rounds and not eight, with fewer faults in each |
| `countdown` | `four-dropped-return` | |

Two first runs failed through mistakes in the stories. `retired-return` expected at most five of six sites to vote, and `restore-late` did not tell the judge that a restored cluster counts its terms afresh.

## Runs

All had six cores, shared among three to six clusters. An injected pause stopped one server, or everything, for 0.15 to 2 s about every 8 s. These runs are too few to rule out a rare failure by chance.

| what | result |
|---|---|
| The three acceptance tests | 30 of 30 passed, 18 of them with pauses |
| `maintenance/rolling-restart-of-3`, with pauses | 4 of 4 passed. Two drops were excused that would have failed it before |
| The two `machine` drills, with the final rule | 11 of 11 passed, 3 of them with pauses. Away from stalls, the longest waits were about 0.5 s |
| Seven other drills, each run with a new seed | 23 of 23 passed |
| A link cut by hand, with no stall, in `TestStatus`, `machine/leader` and the rolling restart | Each failed on its restored demand |
| The nine new stories | Each held with seed 1 |
| `backup`, `recovery`, `power-cut` and `last-site-replaced`, which `.ci/run` now plays | 17 of 17 held, 7 of them with pauses |

We chose those four because their faults are kills. Beside a paused or cut-off site, `holdout status` needs up to 1.6 s of the 3 s that the judge allows, and the judge excuses no stall.

## An independent reading

An independent model read these changes, and ran nothing. **Most are stricter than at b36831a7, but the rolling restart is weaker, and no test that excuses stalls is as strict as at 5d72934.** No stall excuses a lost write, a wrong answer or an error.

| change | against b36831a7 | against 5d72934 |
|---|---|---|
| f2350d2b, the counts of changes | Stricter | Weaker, except in `TestDrainAndHandOver`, which had no count |
| f2350d2b, the rolling restart | **Weaker:** a second site out always failed it | **Weaker** |
| eebf1a48, the waits | Stricter | Weaker near a stall, and as strict elsewhere. The rule was widened after a failed run |
| 8f48bfab, the seed | As strict in each run, and wider over time. The `machine` drills lose the storm's load | About as strict. Any edit of the source draws a new seed, so a failure vanishes unless its seed is added to `failedSeeds` |
| 6e2f4c50, the combinations | Stricter: no existing story lost a demand | Weaker, by the differences listed above. The model did not compare them with the old code |
| 0d34dccb, CI | Stricter | Four stories again, but other ones. `vouching`, `recovery-second-try`, `recovery-called-off` and `transcripts` are not played, nor eight of the nine new stories |

**A stall excuses a real fault too easily.**

- It need not bear on the fault. Three probes that are 100 ms late within 6 s, on any cores or processes, excuse the drop of any number of sites.
- `changeCount.expect` also allows two more changes for a shrink that the test itself caused. So a stall before a planned kill pays for a needless drop and return at any other time. That is a mistake in the test.
- One probe that is 100 ms late raises the limit on a wait from 1 s to 3.2 s. A longer wait is searched for stalls over a longer time, and 3 s of them excuse a wait of 9 s.
- Nothing caps the excuses, so a run that stalls throughout passes like any other. CI runs the acceptance tests beside other clusters, and no figure says how much is excused there.

**The product's own stall can excuse itself.** A held lock, a slow handler or a wrong timer cannot. But a server that fills the cores, floods the shared disk with syncs or stalls in its runtime makes the probes late.
A rebuild in `machine/hot-spare` that starves payments in those ways would pass, and that is a fault which the drill should find.

To close most of this, give no allowance for planned shrinks, demand one unbroken stall that bears on the dropped site or the leader, and fail a run that stalls for more than a set share of its time. [The last section](#closing-those-gaps) says what became of that.

**The tests of three bugs** are at least as strict as at both commits, where they existed. Each former expected failure keeps its schedule and must now pass, and a new one marks what is still open.

- `lead-goes-round`: the test of slow start now counts more against the same 0.7 s. `TestAKnownLimitFollowsARisingRate` is new, and **its threshold was loosened after it failed**, before its first commit, so the history lacks the first value.
  It accepts no limit at all, or 0.8 MB/s on a link of 6.8. By arithmetic, a limit stuck near the first 0.4 MB/s fails it. So it shows that the limit moves, and not that it follows the rate.
- `can-lose-too-high`: the demand is unchanged. A row of `TestALinkThatKeepsResendingIsToldFromAHostThatPauses` still demands the excuse for short resends on all links, which that bug's entry lists as open.
- `huge-write-on-a-thin-link`: the story and its 9 s are unchanged, and the mutants, seeds and sizes of the model are additions.

## Closing those gaps

A stall now excuses only what it can have caused. The rules are in `lab/stalls/excuses.go` and `check/stalls.go`, and unit tests judge them on made-up records.
A stall of a core, the disk or the demo's links bears on every process, since a server's busiest thread may be on any core.

| demand | what a stall allows |
|---|---|
| No running site loses its vote | A drop within 6 s of one unbroken stall of that site's log or the leader's. It must last 1.1 s, or 0.4 s if fewer than three voters stay. The site's own store must stall for 4.9 s |
| The count of changes is exact | Each dropped site is judged by itself. One that the test killed or drained earns nothing |
| A rolling restart has at most one site out | A site whose own drop is explained does not count, unless it was its turn to restart |
| No request waits over 1 s | The time for which its own gateway or the leader's site stood still. If an election followed, twice that again, but at most 1.2 s more. One late probe now allows 1.1 or 1.3 s, where it allowed 3.2 |
| The stories of `check/` get status in 3 s, an answer in 11 s, and writes in 10 or 20 s | The time for which the recorder itself stood still. An operator's command waits for 10 s after a stall of 0.5 s, and is repeated if it fails across one |

`TestAKnownLimitFollowsARisingRate` now demands the mean of the last 0.8 s at every tick, at most two ticks late, until the reading has reached the link's new rate. It fails if a known limit ignores a rising rate.

**We did not cap the excuses.** A run that fails because the machine stalled too much fails by chance. So on saturated cores long waits still pass: one of 20 s did, with two clusters on three cores.
A server that saturates the cores or the disk by itself still earns that excuse. Another model has since [read these rules](changed-fault-tests.md#a-reading-of-the-changes-from-706371b5-to-71ec47ff).

The runs had three cores of a busy machine. A pause stopped one server, or everything, for 0.15 to 2 s about every 8 s.

| what | result |
|---|---|
| The three acceptance tests with pauses, beside one to three other clusters | 17 of 18 passed. After the change below, 21 of 21 did, two at a time |
| The two `machine` drills and the rolling restart with pauses, alone | 16 of 16 passed. The longest wait that stalls did not explain was 0.77 s |
| The same beside one to three other clusters | 9 of 10 passed |
| CI's four stories, with everything frozen for 3.2 s about every 13 s, mostly during an operator's command | All held. The earlier judge fails the record of `power-cut` |
| A site cut off while another site's store is paused, and an entry point cut off while a follower is paused | `TestStatus` and `machine/leader` failed, as they must |

**What failed.**

- `TestDrainAndHandOver` asked for a refusal just after a pause, and got "no lease" in place of the reason that it wanted. It now asks again, but only within 2 s of a measured stall. A success still fails it.
- With four clusters on three cores, `machine/leader` waited in vain for the site with a hole to be voted out. The cluster kept losing its leader and could lose no site, so it rightly kept that voter. The seed is in `failedSeeds`, and passed four times alone.
- Three stories failed under the same overload, in which one demo did not even start. The judge does not excuse cores that are merely too few.
  One also showed a mistake in our first rule, which repeated a command at once, and so in the middle of the election that the freeze had caused.

Index: how it is tested | exact counts and waits that only a measured stall excuses, a seed for each commit, and eight lost stories

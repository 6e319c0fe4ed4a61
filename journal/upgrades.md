# Upgrades without a stop

*A store [can no longer go back](accounts-leave-pebble.md) to release 1.3.0 on its own folder.*

*Formats 5 to 7 [no longer run](two-running-formats.md). Their data is still read.*

## The problem

There were six version numbers, for folders, log files, entries, peer messages, the admin API and backups, and a binary accepted exactly one value of each. Any change of a
format therefore meant stopping every process, and a change on disk meant a backup and a restore. The next feature, postings, changes entries, records and commands at once.

## One number instead of six

An operator needs one fact: can this binary run in this cluster? Six numbers would need a table from releases to six ranges, and six gates in the code, for no case that one number
does not cover. So there is one *format*. It starts at 5, because the old numbers had reached 4, and a folder from before the release must not pass for a newer one.

The admin API lost its number altogether. It is JSON, an old process already refuses a request with an unknown field, and an old caller ignores an unknown field in an answer. A strict
number there would have kept `holdout status` from describing a mixed cluster, which is when it is needed most.

## How the raise travels

The decision is a field of the layout, since that is already recorded in the log, kept in every folder, and seeded by the cluster file. The first design stopped there. It has a hole: layouts
spread on connections of their own, so a store can get records of the new format before its folder says so. If it then crashes and is rolled back, the old binary opens data that it
misreads. These ways to close the hole were weighed, on paper:

| option | why not |
|---|---|
| Two phases: first every process records the new format, then the leader starts to write it | A process that is down or cut off during the first phase has the same hole when it returns. The upgrade must be able to finish without a lost site. |
| Reconnect after a raise, and refuse a caller whose format is ahead until the layout has come | Every lane would stall for four or five round trips, heartbeats too, which is long enough for an election. |
| Believe only logs about the format, as about layouts, and hold others' frames until a log has spoken | It can deadlock. With two sites, the leader tells the witnesses and dies. The other site needs their votes, cannot take their frames, and no log is left to tell it. |
| **Name the format in the stream, and believe any peer** | Chosen. |

A pulse had four unused bytes, which now hold the sender's active format, and a sender writes one before its first frame after a raise. The receiver makes that durable before it reads on.
So the format is a register that only rises, and travels ahead of all that depends on it, like a Lamport clock. A new leader that holds an entry of the new format has the format; so has one that is
sent a new command; so has the founder of a forced recovery, if any survivor had it. None of these needed code of its own. The cost is an atomic load for each frame received and each batch sent.

The price is trust. Whoever has stolen the key of any process can raise the format of those that run a newer binary, and so end a rollback early, or shut out the processes that have yet to be upgraded.
It cannot make a binary accept a format that it lacks.

An old binary that hears of a later format does not stop. It refuses those connections, and they refuse it. That keeps its admin address up, so that status can say what is wrong, and it leaves no message that stops a process.

## Testing a raise before there is a second format

A linker flag makes a binary claim one more format. That binary stamps its folders, entries, greetings and backups with the new number once it is active, so the real binary really cannot read them.
An overlay of the source would do the same, but recompiles every package, where the flag only links again.

## Golden files

Each format has a folder of them: every message in hex beside its decoded values, each command with its packed form and the entry that it made, and the folders and backup of a whole stopped cluster.
Reading them shows that an upgrade works. The rollback needs the opposite, that the new binary writes what the old one did, so messages must encode to the same bytes again, and commands must make the same
entries while that format is active. The values are listed without their names, and zeros are left out, so that a field can be renamed or added without touching the files.

The cluster's test also searches the servers' logs. A process that could not read its old folder would set it aside and be rebuilt by the others, and every answer would still be right.

## Results

On an 8-core AMD EPYC machine that ran the cluster and the load, the long form of `holdout drill upgrade` passed with seeds 1, 2 and 3, at 5,000 writes and 20,000 reads a second from ordinary clients:
some sixty restarts, a lost leader and a raise in 138 s, with no client error. The new binary was the old one with the linker's flag.
With `--from 1.0.0`, which built that commit, it passed once more on a busy 32-core machine, where the worst latency around the raise was 0.29 s.

The mechanism's cost was not measured at the peak. At a tenth of it on that machine (`holdout bench --pipeline --writes 15000 --reads 60000 --accounts 200000`, 15 s, alternately), a write's p99 at nyc was 123, 82 and 80 ms
before, and 82, 106 and 77 ms after. The machine was nearly full, so that excludes only a large cost.

## What installing it found

- The file that tunes glibc's allocator included `malloc.h`, which macOS lacks. Cross-compiling hid that, since it turns cgo off, and `go run` on a Mac does not. It was found by reading, so there may be more of its kind.
- In a container that may open only 1,024 files, the demo never became ready, and printed errors about `accept` for ever. It now refuses to start, and says what to raise.
- The dashboard's history could have come from a process that polls the cluster all the time. Each gateway keeps its own three minutes instead, which costs nothing between machines while nobody looks, and is lost with the gateway.

## Noticing a field that is written too early

Format 6 was the first real one after a release, and no test noticed a field of it that was written before the raise: the golden files only encode old values again,
and the drill keeps four or five sites, where no witness is sent a marker. `TestALoadedClusterRollsForwardBackAndForwardAtEverySize` rolls release 1.0.0 forward, back and forward under payments,
at five sites, two and one, and then raises the format. It fails on a wrong balance, on a stop, and on any line in which a process says that it could not read something.

We took the test of the format out of three places in turn. It failed for the witness's bulletin. For the gateway's evidence it failed only once its load had reads too.
For the ties of the stopwatches it passed, and there the test of the format is a second guard: a leader has nothing to tie before the answers are of format 6.

## A trial of the upgrade from 1.1.0

We followed [the manual](../docs/upgrades.md) on a demo of 1.1.0 with 2,000 accounts, 21,000 settled ids, 2,250 open holds and 4,250 keys, of which half had a TTL. Some holds and keys came due during the upgrade.
Thirty clients made about 350 writes a second with the safe retry, and recorded every attempt. We restarted one process at a time, and killed the leader's site on the way. That site returned after `holdout finish-upgrade --ignore`.

After each step, the Go and Node examples of 1.1.0 made a payment, and each gateway was sent 144 commands that follow that release's manual. We compared the replies with those of 1.1.0.
Every id was sent again before the raise, after it, and at the end. Finally the record had to give every balance, and the feed had to have each later transfer once.

| order of the restarts | attempts | wrong outcomes or balances | UNAVAILABLE or UNKNOWN | slowest attempt |
|---|---|---|---|---|
| sites first | 46,073 | 0 | 0 | 0.4 s |
| entry points first | 55,395 | 0 | 0 | 0.4 s |
| shuffled | 49,356 | 0 | 0 | 0.9 s |

Everything shared three cores, without TLS. The trial found three faults, of which the first two were fixed after the first run.

- **LOOKUP of a refused id had the new `amount` in front of `reason`.** A script gets the pairs as a list, so one that read the reason by its place got the amount. The older fields now keep their places: `TestLookupKeepsItsOlderFieldsInTheirPlaces`.
- **`holdout finish-upgrade` returned before the gateways had heard of the raise.** A new command that came straight after it was told to run `holdout finish-upgrade`. It now waits for them, for up to 3 s: `TestARaiseWaitsAWhileForTheGateways`.
- **The changelog had no step for two differences:** LOOKUP has more pairs, and an UNLIMITED account can be opened with a negative balance. Nor did it say there that earlier payments cannot be named in a REFUND.

The only other differences were those of WATCH, READONLY and READWRITE, and the words of one ERR.

Index: running it, and changing it | one format number, and how its raise travels ahead of the data

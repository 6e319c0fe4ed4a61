# The trail

**Problem.** No log named the admin who drained a site and took a plain backup. An auditor wants one row for each such action, kept for as long as the postings.
But an operator acts most when the cluster is least writable, so recording an action must never need the log. The options below were compared by reasoning, and only the chosen ones were built.

## Who knows what an action is

| option | |
|---|---|
| each process records each request | Needs nothing of the tool. But a refused `drain` is sent up to 60 times, a backup is over 256 requests to several stores, and an export is only reads. No process knows the outcome of the whole |
| the tool reports to one process, and then acts | One row. But `curl` leaves none, and the process that acts has synced nothing |
| **each request carries the tool's report** | Every process that acts syncs the same entry, under an id made of the user and the report. A request without a report is an action by itself. Chosen |

The tool repeats its report each second, and an entry is forwarded as `unknown` after 3 s of silence. A known outcome replaces that, so a wrong guess about a stalled tool heals by itself, and a tool that outlives a leader leaves one row with its true outcome.
The price is that the tool names the action. A modified tool can give a false name, or act again under an old id. It cannot change the user.

A NOPERM is found by the text of its reply, where that leaves the gateway. So no rule of rights knows of the trail, and a payment costs a few comparisons. We did not measure those. A NOPERM that a script catches is not seen.

## Exactly once

| option | |
|---|---|
| a sequence number for each process | Fails for a process on an old or empty disk, and cannot join the entries of several processes |
| **the entry's id is the key of its record** | Forwarding is idempotent, so a process sends to all logs at once and forgets an entry at the first success. Chosen |

The leader fetches the record before it writes. A blind write would let a late `unknown` replace an outcome, and could not be checked against a dispute.
Entries go to the logs' admin addresses, since a witness or a store has no stream, and a new message would have needed a handler in all four servers. The swap of the layout was already a write of the leader's own, and both are now *errands* of the sequencer.

## Where entries lie

| option | |
|---|---|
| as a kind of posting | Retention, backups and holes come free. But it would change the feed, its numbers and every seal, and show the trail to any reader |
| a dataset beside Pebble | Made for billions of records that never change. These are few, and one may change once |
| **a namespace in Pebble** | Copies, the scrub and restores need no code, and the sweep deletes by the horizon of postings. Chosen |

All records lie in partition 0. One view of one store then gives the whole trail, so an export needs no pin and can run beside a backup, and a snapshot adds one object in place of up to 256.

In a repository they lie in layers of their own, which the lists of kept postings name too. We first meant to treat them as ids, whose last second counts as state until the next snapshot. A prune could then have lost an entry made just before a backup. So a record has its exact uptime.
Entries have no numbers, and an export cannot show a hole. It reads the archived log wherever two snapshots are further apart than the retention.

## A process's own copy

One file holds all waiting entries, and is replaced whole. A file for each entry would have made an operation wait behind the 200 syncs of a burst of refusals. The backlog is bounded to keep the file small.

## Mistakes

- The guard that lets only processes forward compared the escaped path, while the router and the list of unrecorded operations used the unescaped one. An admin could have added entries at `keep%2Dtrail`. We found this by reading, and the test now uses that path.
- New files of users were first noticed in the loop that forwards, which can wait 3 s in an outage. A user who was added and removed within that time would have left no entry.
- The outcome first had 3 s to reach the processes that had acted, and only then went to others. That is too short for a busy machine, and a longer wait would have held the tool behind a hung leader. It now has 10 s, and goes to the others after one.

## Figures

These are from a secure demo with its usual delays and one store a site, on three cores of a busy machine with AMD EPYC cores.

| | |
|---|---|
| from the end of `holdout undrain` to the end of an export that has it, five runs | 194 to 241 ms; an export alone took 224 |
| one NOPERM at a gateway, with its sync, five runs | 1.9 to 10.5 ms |
| 995 more in one pipeline | 11 ms, leaving 100 rows in all and a count of 900 |
| sorting and writing 300,000 entries as CSV, one run of `BenchmarkTrail` | 89,000 a second, 357 MiB |
| and 3 million | 55,000 a second, 921 MiB |

An export sorts in its work directory, as an audit does, but its memory still grew over that range. That many entries take a process three weeks of refusals at the limit, so we left it.

Index: security | who did what: one row for an action of many requests, without waiting for the log

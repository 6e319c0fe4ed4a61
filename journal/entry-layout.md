# The layout of a log entry that holds postings

The layout was first weighed with a program that only encodes, and then built, with the changes that are told below.
[The ledger's commands](ledger-commands.md) has the executor's side, and what postings cost it.

## The problem

An entry holds the new values of keys, merged by key. Ten transfers on one account leave one balance, so the log does not say who paid whom, and there can be no statement and no feed.
The layout that replaces it has five readers, which want different things:

| reader | needs |
|---|---|
| a store | the new record of every account and id, without reading the old one |
| a follower that keeps accounts in memory | the same, with little decoding |
| the feed | every posting in order, found by its number |
| a statement | about 50 postings from anywhere in 35 days, with one small read for each |
| a repeated command | its first outcome, from the id's record alone |

The leader also has to encode an entry on several cores.

## What we measured beforehand

`go run ./bench/entrylayout` encodes a million commands on 40 million accounts: 75% transfers, 5% transfers of three legs, 10% holds, 8% partial captures and 2% releases.
A third of the payments go to one account. Ids are 32 hexadecimal digits, names have about 14 bytes, and there are no memos. Each row adds one change to the row above it, except the last two, which each vary the chosen one.

| bytes a command, with 500 commands in an entry | in the log | in history | in history, each block deflated |
|---|---|---|---|
| today's new values of keys | 108.1 | | |
| a self-contained record for each posting | 133.4 | 90.8 | 46.9 |
| postings grouped by command, so that the id, time and user stand once | 127.2 | 84.6 | 46.7 |
| hexadecimal ids packed into 16 bytes | 110.2 | 67.6 | 44.3 |
| each name written once in a block of 4 KiB | 106.2 | 63.6 | 45.4 |
| **a new id's record rebuilt from its postings and its fingerprint** | **84.4** | **63.6** | 45.4 |
| with blocks of 1 KiB | 85.4 | 64.6 | 50.1 |
| with one block for the whole entry | 84.1 | 63.3 | 44.1 |

With 12 commands in an entry, as at the average load, the chosen layout takes 85.9 and 65.1 bytes. CPU time was not measured.

**A wrong guess.** An earlier prototype gave 58 bytes a command against 105, and we expected postings to halve the log. That prototype left out what makes a command run exactly once:
the fingerprint of its arguments (12 bytes), the batch's replies (about 5), and the record of a hold that settles. It also had no user, time or account terms. The real saving is 22%.

**Small blocks are nearly free.** We expected a dictionary of names for the whole entry to matter. Nearly every repeated name is the one hot account, so blocks of 4 KiB lose only 0.3 bytes a command.

## The layout

```text
entry   = format, times, writes, effects, item...
effect  = a key and its new value; a block is one, under the number of its first posting
item    = form, [fingerprint, forgetAt or deadline | the id's whole record]

block   = first number, count, first time, last time, previous time, posting...
posting = kind, [command], [asset], amount, [side of from], to's name or side
command = flags, [time delta], id, [user], [memo], [other id]
side    = name, flags, available, [held], [floor]
```

- **The header** has the number of postings so far, and the time of the last one, beside the log's times. Every store's position and every backup then has them too.
  A posting's time is the later of the time of day and the previous posting's time, so a cursor never goes back when clocks are set back.
- **A block** decodes by itself, so history keeps it byte for byte, and a statement reads one block for a posting.
  It ends at the first boundary between two client commands after 4 KiB. It never ends inside a MULTI or a script: 10,000 legs among 1,900 names of 1 KiB would otherwise grow from about 2 MB to 20.
- **A side** has the account's balances just after the posting, if the posting changes them. It also has the account's terms, which usually take one byte, so that a log can rebuild the whole record without reading the old one.
  Keeping the terms in a second record would save the byte, but double the keys that a leader with a cold cache must fetch.
- **An item** stands beside the blocks for each of their commands, and is not kept in history. For a plain TRANSFER, POST or HOLD it has the fingerprint and one number, and the rest of the id's record follows from the postings. Other commands log the whole record.
- **A refusal** makes no posting, and is an ordinary effect on its id. So is the change that a POST or an ADJUST makes to a hold. If a key has both kinds of effect in one entry, the executor wrote the ordinary one last, so that one counts.

The built layout, for 500 commands of one kind in an entry, with the ids and names of the table above, a login, and 17 billion earlier postings:

| bytes a command | in the log, format 6 | in the log, format 7 | in history | the id's record, format 6 | format 7 |
|---|---|---|---|---|---|
| TRANSFER | 101.7 | 78.0 | 55.6 | 21 | 33 |
| POST | | 92.1 | 55.5 | | 41 |
| HOLD | 131.4 | 77.3 | 52.9 | 56 | 82 |

An account's record grew from 6 bytes to 16. A POST costs the log 14 bytes more than a TRANSFER because its receipt is among the batch's replies.

## What changed when it was built

**A block is an ordinary effect.** The design had a list of blocks beside the effects. As an effect under a key of its own, a block passes through the leader's overlay, fetches and hedges with no special case.
An id's record keeps the distance back to its block's first posting, which takes one byte, so a LOOKUP asks for an exact key.

**The executor writes records and postings both.** The design had it write only postings, and one function expand them for the stores, for the overlay, and for a leader in format 6. But the executor needs the new records at once, for the next command.
So it keeps them, marks those that its postings imply, and the entry's encoder leaves those out. Before format 7 it makes no postings and marks nothing, so there is still one executor.
`DecodeEntry` works the marked effects out again, in about 310 ns a transfer at each log. Every test of the engine compares the result with what the executor saw.

**An account's version is the number of its last posting.** WATCH needs a record that differs from all earlier ones. A counter of changes would have had to be logged in every side. The posting's number is free in the log, and costs about four bytes more in the record.

**A repeated name refers to an offset, not to an ordinal.** That takes two bytes instead of one, but the decoder needs no table and allocates nothing. The encoder keeps only hints, which it checks against the block's bytes, so undoing a command does not touch them.

That last idea had a bug. A hint left from an earlier block could point at the flags of the posting being written, which are zero until they are filled in, and a zero looks like an empty name. The block then failed to decode.
Every log would have stopped at that entry. The encoder's own random test missed it; the comparison with a naive ledger found it in 3 of 150 histories, five minutes after it had reached the main branch (77eb33c9, fixed in c8903a5a).
Hints may now point only into finished postings. The leader still does not decode an entry before it proposes it, because that would add about a third to its time for a transfer.

**A command that makes a large block gets a block of its own.** LOOKUP is cheap for a client, so it must not pull megabytes. A command whose block passes 16 KiB keeps its user, memo and first leg in its id's record, and no small command shares that block.
Its size usually foretells this. A script or a MULTI of captures does not, so that is stopped, undone and run again.

## Choices, and what lost

**The fingerprint travels.** Each log could compute it from the postings, which would save about 11 of 84 bytes. But postings do not show every argument: ALL appears as the amount that it moved, and EX as a deadline.
A mistake in rebuilding the arguments would answer a correct retry with IDCONFLICT. By estimate it also costs more: about 80 ns at each of four followers, against 150 ns in all to send and sync the bytes. Reconsider this if the links between sites become the limit.

**An id's record points at its postings, but does not depend on them.** It keeps its state, fingerprint and result, and gains the cursor of its first posting, which a receipt needs anyway.
LOOKUP and REFUND follow that cursor for the memo and the legs. A hold may outlive its first posting and a refusal has none, so their records keep what LOOKUP shows. Dropping the fingerprint and the result would save about 16 bytes of disk, but every retry would then need a second read at another store, and retries come in storms just after a failure.
By arithmetic a payment takes about 157 bytes at each copy: 76 for its id, 64 for its postings, and 17 for the index of statements. The goal is 170.

**History is divided by time, and its index by account.**

| | by the account's partition | by time |
|---|---|---|
| bytes a command | about 94, since both accounts' stores keep a posting | 64 |
| the feed | merges all stores | reads one store at a time, in order |
| a statement | one store | the account's index, and then blocks from any stores of the same site |
| the hot account | one partition has a sixth of all history | a sixth of the index only |
| copies, checks and backups | differ with each site's stores | sealed files, which are the same at every site |

A block belongs to the stripe of its first posting's number, and stripes are dealt to the 256 partitions in turn. So a cursor names its partition by arithmetic, and history needs no placement of its own.
The price is that a statement needs several stores, and that one store at a time takes the whole stream: 19 MB a second at 300,000 commands. [The archive](postings-archive.md) has the size of a stripe, and keeps a block that straddles two stripes in both.

**Compression waits.** Deflating each block would save 18 bytes a command of disk, and much of that comes from the generated names' common prefix. It can be added when a file is sealed, without touching the log.

**Names, and not account numbers.** Numbers saved 19 bytes a command in the earlier prototype. They need a table that the whole cluster agrees on, and the feed could not be read without it.

## The roofline

The floor for a transfer is computed: 16 bytes for a random id, 12 for its fingerprint, and about 6 to name two of 40 million accounts. That is 34 bytes, before the amount. The measured 78 bytes are 2.3 times that, since they also have names, balances and the reply.
From those 78 bytes, a link of 500 Mbit/s carries at most 800,000 transfers a second. From the measured 310 ns, one goroutine decodes at most 3.2 million. [A later entry](write-ceiling.md#each-stage-and-its-roofline) measures that stage under load.

## What a recovery does to cursors

Numbers have no gaps, so after a forced recovery or a restore new postings reuse the numbers of lost ones. The cluster therefore keeps one record for each such event: the last number that was kept, and the time of the first posting after it.
That time must be later than any lost posting's. A cursor with a higher number and an earlier time gets FORKED. If clocks were wrong that may not hold, so a cursor whose number exists with another time, beyond such a point, must get FORKED too.
[What was built](postings-archive.md#forks) does without the time, and so without the records.

Index: from a command to its reply | how an entry holds postings: eight layouts weighed, what changed when one was built, and where history lives

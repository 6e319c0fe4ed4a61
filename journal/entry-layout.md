# The layout of a log entry that holds postings

**This is a design. Only the program that weighs it has been built.** The ledger and a faster write path both change what the executor puts into an entry, so the layout is settled before either begins.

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

## What we measured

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
entry   = format, times, writes, effects, count, block...
block   = length, first number, first time, postings, command..., length, id record...
command = flags, time delta, user, id, [memo], [other id], [count], posting...
posting = kind, amount, from, to, [terms of an open or alter]
side    = name, [available, held, terms]
```

- **The header** gains two tagged fields beside the log's times: the number of postings so far, and the time of the last one. Every store's position and every backup then has them too.
  A posting's time is the later of the time of day and the previous posting's time, so a cursor never goes back when clocks are set back.
- **Effects** stay as they are, for keys, streams, replies and the layout. No key is both an effect and part of a block, so their order does not matter.
- **A block** decodes by itself. A user, a name or a set of terms is written in full the first time that the block has it, and afterwards as its ordinal.
  So workers can encode blocks side by side, history can keep them byte for byte, and a statement reads one block for a posting.
  A block ends at the first boundary between two client commands after 4 KiB. It never ends inside a MULTI or a script: 10,000 legs among 1,900 names of 1 KiB would otherwise grow from about 2 MB to 20.
- **A side** has the account's balances just after the posting, if the posting changes them. It also has the account's terms: asset, floor and state. That costs one byte,
  and lets a store write the account's whole record without reading it. Keeping the terms in a second record would save the byte, but double the keys that a leader with a cold cache must fetch.
  The opening balance, floor and asset, which only OPEN with STRICT compares, do go into a second record. It is written once.
- **The id records** at a block's end are not kept in history. For a new id, only the fingerprint and any deadline are logged, and the rest follows from the postings.
  When a command changes an older id, as a capture or a refund does, that id's whole new record is logged.
- **A refusal** makes no posting, and is an ordinary effect on its id. Its record holds what LOOKUP shows of it. So every command in a block has a cursor.

One function expands an entry's blocks into effects. The log calls it before it splits an entry among its stores. A leader whose cluster is still on format 6 calls it before it proposes, so there is only one executor.

## Choices, and what lost

**The fingerprint travels.** Each log could compute it from the postings, which would save about 11 of 84 bytes. But postings do not show every argument: ALL appears as the amount that it moved, and EX as a deadline.
A mistake in rebuilding the arguments would answer a correct retry with IDCONFLICT. By estimate it also costs more: about 80 ns at each of four followers, against 150 ns in all to send and sync the bytes. Reconsider this if the links between sites become the limit.

**An id's record points at its postings, but does not depend on them.** It keeps its state, fingerprint and result, and gains the cursor of its first posting, which a receipt needs anyway.
LOOKUP and REFUND follow that cursor for the memo and the legs. Dropping the fingerprint and the result would save about 16 bytes of disk, but every retry would then need a second read at another store, and retries come in storms just after a failure.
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

## What a recovery does to cursors

Numbers have no gaps, so after a forced recovery or a restore new postings reuse the numbers of lost ones. The cluster therefore keeps one record for each such event: the last number that was kept, and the time of the first posting after it.
That time must be later than any lost posting's. A cursor with a higher number and an earlier time gets FORKED. If clocks were wrong that may not hold, so a cursor whose number exists with another time, beyond such a point, must get FORKED too.
[What was built](postings-archive.md#forks) does without the time, and so without the records.

# The ledger's commands in the executor

## The problem

POST, ADJUST, ALTER, assets, floors and states had to join TRANSFER and HOLD, with every rule written once, and with a posting for each change.
The executor is the one goroutine that every write passes, so the goals were that TRANSFER gets no slower, and that POST is within a fifth of it.
[The entry's layout](entry-layout.md) is a separate entry.

## What it costs

`go test ./internal/engine -run xxx -bench 'kTransfer|kPost'` times the last check for missing keys, the run and the encoding, with a view that costs nothing.
The builds ran in turn, 25 times each, on four cores of a busy AMD EPYC machine.

| ns a command, the best run and the median | TRANSFER | POST |
|---|---|---|
| before postings | 623, 758 | |
| as first written (8885b62b) | 894, 1,101 | 974, 1,166 |
| commands, replies and effects passed by reference, and hints that carry part of their hash (a756f54a) | 739, 855 | 735, 956 |
| the reply set in place, and keys listed without unpacking the command (71bb0030; kept) | 725, 890 | 763, 950 |
| each key's slot remembered from its read to its write (1566a6a6; removed) | 713, 867 | 756, 950 |

**POST meets its goal, and TRANSFER misses it by 17%.** On a second machine, five alternating runs of 527025dd and 71bb0030 gave 1,093 ns (1,025 to 1,154) against 1,375 (1,243 to 1,667), which is 26%. POST took 1,408 there.
The executor still does all that it did, since the overlay needs records, and encodes a posting as well. What it saves, the encoding of three effects, was little more than a copy.

**A wrong guess.** We expected the posting's encoding to be most of the first version's 343 ns. It was about 100. More went to copying structs of 56 to 250 bytes through five layers of calls, which Go does through memory.
The last two rows are within the noise. Remembering slots relied on the identity of pointers, and gained too little for that.
The profile is now flat: no function takes more than a twelfth. Winning back the rest needs typed records that stay decoded between commands, and other cores for hashing and encoding.

## Decisions

**The rules are functions on typed values.** Package `engine/money` has four: which legs the accounts' terms admit, what a payer affords, what ALL is, and what a posting does to balances.
An account is loaded straight into a side of the next posting, so applying the rule, encoding the posting and writing the record use one struct.

**The order of refusals costs a good payment nothing.** A later leg's NOACCOUNT outranks an earlier leg's NOFUNDS, which suggests checking all legs first. That would read every account twice.
Instead the legs run in order, and only after a refusal are they undone and screened for a worse one. If that finds one, the command no longer waits for overdue holds, because no release could change its answer.

**A receipt stays packed until it is decoded.** As ten items it would take 640 bytes of the leader's memory and about 90 of the log, where replies are kept for a gateway's resending. Packed, it takes 19.
Decoding a batch's replies expands it, so a gateway sees ordinary pairs. A resent batch gets its recorded replies, which is why it is no repeat.

**Refunds are a record of their own.** A settled id never changes, since stores keep those in immutable files, yet `refunded` grows. The second record has a sum for each pair of accounts that has been refunded.
It names the original's first posting, so it means nothing to a later payment that reuses a forgotten id. Ids age by uptime and sweeps go by the log's time, so a sweep that comes early sets a new time instead of deleting it.

**A refund of a large original pays for reading it.** The first version put all of the original's pairs into a map, and decoded the sums into another. Timed on a payroll of 10,000 legs, a refund of one leg took 3.2 ms and a LOOKUP 0.8 ms, and both were charged as small commands.
Now only the refund's own pairs are tracked, and the sums are merged as bytes, which takes 1.2 ms and 8 µs. The block counts as a stored value, so the refund is deferred until its gateway has paid, as a GET of a long value is.

**The opening balance is a record of its own too.** Only OPEN with STRICT reads it, and in the account's record it would have been in every posting. It is left out if the balance and the floor are zero, as for most wallets.
A script may call OPEN, so one more key is fetched for each name that it declares.

**LOOKUP reads twice.** Keeping the first leg, the user and the time in every id would add about 40 bytes to a payment whose goal is 170 in all. So a gateway fetches the id, learns its block, and fetches all again at one position.
At first such a read went through the log instead, as one near a key's deadline does. That cost an entry, and took the connection's other reads along.

**Bytes that serve only the ledger are free.** A command may put 4 MiB into the log, and whatever was accepted before must still be. Blocks are finished between commands, so they never count.
Each effect also notes how many of its bytes format 6 would not have had. The price is that a MULTI of captures between names of 1 KiB now allocates several copies of each name without being charged, and the test of allocations allows six.

**A cluster file that omits `id_retention` keeps 24 hours.** Only new files say 35 days. Otherwise an upgrade would silently need 35 times the disk.

## What the tests found

`TestTheLedgerAgreesWithANaiveBook` runs random commands, MULTIs and scripts against a model with unbounded integers, through lost entries, failovers, expiry and forgotten ids. It compares every reply and posting, and replays the postings.
It found no wrong rule, but did find [a block that could not be decoded](entry-layout.md#what-changed-when-it-was-built).

The first test on real sockets found that a gateway refused an inline `POST`, as typed into telnet. It took every line that began so for a browser's request. Now the line must also end with a version of HTTP.

Index: from a command to its reply | POST, refunds and receipts in the executor, and what postings cost a transfer

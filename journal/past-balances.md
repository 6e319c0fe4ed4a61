# An account's balances at a past moment

**The problem.** The manual told users to read a past balance from `STATEMENT account BEFORE time COUNT 1`. With `id_retention = '10s'`, an independent model funded an account, waited 16 s, and got an empty list. With the default retention the same happens to every account that has been idle for 35 days. A program would take that for a balance of zero, or for an account that did not exist.

**What an answer can come from.** Every posting has the balances after it, and an account's record has the number of its last posting. So any one of three things is enough:

1. The record, if its last posting is before the moment. That is the dormant account.
2. The account's last posting before the moment, if it is still kept.
3. Its first posting after the moment, with the amount taken back. If that posting is an `open`, the account did not exist.

One of them always exists while all postings since the moment are kept, which is why the answer is TRIMMED otherwise.

**Options for the third.** The index of statements was only ever read newest first.

| option | steps | verdict |
|---|---|---|
| Page back from the present, as a client could | one for each 1,000 postings of the account | A busy account has millions |
| Halve the range of numbers with the existing step | about 35 | It needs no new format, but each step may read a cold page of every run |
| Store each account's closing balances daily | 1 | It writes for every active account, and answers only for midnight |
| Search the same index in the other direction | 1 | Chosen. An account's entries lie together, so the wanted one is in the page that the fences name: one page for each run |

The first three were reasoned about, and not built. The new step and the query's flag are unknown to release 1.3.0, so the command waits for format 9. Nothing new is stored, and no code of a payment changed.

**Where it runs.** The log takes the steps, as for a statement, so a client pays one round trip. There are at most eight steps within a site, which a test checks. A site that answers a local read may be behind the moment, and would refuse it. The gateway then asks the leader.

**Gaps.** A gap has only expiries, so it changes only an account that held money before it. My first plan was to trust the record whenever its last posting is before the moment. That is wrong across a gap: a recovery corrects an account's held money without a posting, and leaves that number as it was. So the record, like a later posting, counts only if no gap lies between it and the moment. An earlier posting counts across a gap if it leaves nothing held. A moment after a gap is answered from the later side, so only the gap itself is refused for good.

**A time that has not passed gets ERR.** An answer for it could change with the next posting. The rule is that of an export's period. In an idle cluster that takes a minute, and a caller who wants the present leaves out AT.

**Measured.** One client, on a demo of five sites without delays, with all processes on four cores. Each figure is the median of 300 requests, in milliseconds. The busy account is in every posting.

| postings | plain ACCOUNT | a dormant account, at a time | the busy one, at an early time | at a late cursor | STATEMENT with COUNT 1 |
|---|---|---|---|---|---|
| 1,008 | 0.53 | 1.38 | 1.80 | 1.75 | 1.30 |
| 101,009 | 0.54 | 1.30 | 1.74 | 1.57 | 1.40 |
| 1,601,010 | 0.49 | 1.49 | 1.73 | 1.62 | 1.51 |

That history lay in the kernel's cache. A cold disk and the search in the other direction were not timed.

**Tests.** `TestAPastBalanceIsWhatANaiveReplayGives` asks 72,000 questions of histories with lapses, forks, gaps, colliding hashes and accounts from before format 7. It passed at once, so I changed the code in eleven ways to see whether it would fail. Two changes survived. One showed a needless condition, which is gone. The other showed that the model never made two gaps in a row. Once it did, it found FORKED where TRIMMED was due, which is fixed. The simulated cluster's reader of the feed and the independent check now compare past balances with the feed, under faults and load.

Index: commands and scripts | ACCOUNT with AT: three sources for one answer, and which of them a gap spoils

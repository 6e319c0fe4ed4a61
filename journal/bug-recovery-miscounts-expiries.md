# A forced recovery could lose or repeat the postings of expiries

**How it showed.** We noticed it while reading how `holdout recover` joins stores, and then counted the feed's expiries in an existing test on real processes. It had 140 for 100 holds.

**Cause.** An expiry changes three records, which can lie at three stores: the hold, its payer's account and the block of postings. It is not a client's write. So if the last log is lost, and the stores have the same writes but not the same expiries, the command joins them where they stand, and makes each account agree with its holds.
Nothing made the postings agree.

| the hold's store has the expiry | the block's store has it | the feed, before the fix |
|---|---|---|
| yes | yes | is right |
| no | no | has a gap, at which a reader gets FORKED. The hold expires again, with a new posting |
| yes | no | has that gap, and never shows the expiry |
| no | yes | shows an expiry of a hold that is open, and later its real end too. **A reader gets no error** |

The command goes back to a common position instead wherever that gives up no write. So this needs stores without a usable checkpoint, as in [no-common-position](bug-no-common-position.md).

| option | verdict |
|---|---|
| Refuse such stores | It would strand every acknowledged write, to protect a few postings. |
| Go back to an earlier common position | It gives up acknowledged writes, and there may be none. |
| Apply the surviving blocks to the stores that are behind, and write new postings for expiries whose block is lost | Only this would let a replay pass the recovery. It needs a new exchange between the stores, and postings that change no balance. We have not built it. |
| Delete the surviving blocks, and use their numbers again | Sealed files of postings, the index of statements and the versions of accounts would all have to be rewritten, in a recovery and in a backup. |
| **Record the postings in doubt as a gap, and never serve them** | Chosen. No store's data changes. It also gives up the postings of the first row, which were right. |

**Fix** *(format 7)*. The joined state has the gap in its times, so every later entry, answer and backup has it. The log withholds those postings, and ends each page before them.
A reader that comes to the gap, or holds one of its cursors, gets FORKED with the time from which to go on. `holdout audit` begins there and says so, and an export that would cross it is refused.
`holdout backup --leaderless` joins stores in the same way, and had the same bug.

**What we had not expected.**

- Just after the recovery, the feed's last cursor is itself in the gap. It must be refused to a reader that holds it, and yet `$` and an export of the balances must work. They now start from the end of its millisecond.
- Refusing every statement that passes the gap would cut short the history of all accounts for 35 days. Only an account that had money held can have had an expiry, and its last posting before the gap tells that.
- An account may have no such posting, if its hold is older than the upgrade or than the postings that are kept. Its statement at first passed the gap in silence, as we then showed on real processes that were upgraded from 1.1.0. It now gets FORKED, unless the account was opened after the gap. So an account that was merely dormant gets FORKED too.
- One range would not do. After a second such recovery it would have to cover all the good postings in between, so the times hold a list.

**Tests.** `TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered` checks the feed, the statements, the audit and the exports on real processes, after the recovery and after a restore of such a backup.
`TestNoReaderOfTheFeedSeesOrPassesAGap` tries every cursor, on stores that have the blocks and on stores that lack them.

Index: availability | a forced recovery could lose or repeat the postings of holds that had just expired

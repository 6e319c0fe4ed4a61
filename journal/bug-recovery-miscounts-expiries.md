# A forced recovery can lose or repeat the postings of expiries

**Open.**

**How it showed.** We noticed it while reading how `holdout recover` joins stores, and then counted the feed's expiries in an existing test on real processes. It had 140 for 100 holds.

**Cause.** An expiry changes three records, which can lie at three stores: the hold, its payer's account and the block of postings. It is not a client's write. So if the last log is lost, and the stores have the same writes but not the same expiries, the command joins them where they stand, and makes each account agree with its holds.
Nothing makes the postings agree.

| the hold's store has the expiry | the block's store has it | the feed afterwards |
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
| Apply the surviving blocks to the stores that are behind, and write new postings for expiries whose block is lost | This is the right fix. It needs a new exchange between the stores, and postings that change no balance. We have not built it. |

**For now,** the command's warning names both outcomes, and tells the operator to start any replay again from the balances. It used to promise FORKED in every case.

**Test.** The end of `TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered` is the expected failure.

# A hold from before a limit was set again made room under it

Index: commands and scripts | an account notes the posting at which its sums began, and no older hold comes off them

**Who found it.** A model that tested cards from outside saw it first, and the manual was changed to allow it. An independent model that tried the journal's admissions on real programs then showed it as a wrong answer.

**How it showed.** An account with `DAILY 100` held 100. Its limit was removed and set again, and it paid 100. The hold was released or expired, and it paid another 100.

**Cause.** A hold remembers the day on which it was counted, but not in which sums. Removing both limits drops the sums, so the release came off sums that never had the hold.

**Fix.** If sums begin while the account has money held, `Limits.Since` gets the number of that posting. A hold with a lower number comes off nothing. The record of a hold is unchanged.
`holdout export ledger` had the same fault, since an import takes a hold off the sums if its row has a day. The export now keeps counted holds in its work directory until it has read all accounts, and gives such a hold no day.

| option | why it lost |
|---|---|
| Keep the sums while money is held | A card always has a hold open, so its sums could never be dropped. Whether they were would also depend on overdue holds |
| Begin the sums at what is held. It needs no format | A first `DAILY 100` on an account with an old deposit of 500 would stop it for the day, and `MONTHLY` for the month |
| A generation in the account and the hold | The account must keep it while it has no limits, so every such account's postings would carry it |

**Tests.** `TestAHoldFromBeforeALimitWasSetAgainMakesNoRoomUnderIt` and `TestAnExportGivesNoDayToAHoldFromBeforeItsPayersSums`. The three models of the ledger follow the rule.
`TestTheSumsAreKeptWhileEitherLimitIsSet` had asserted the bug, with a sum that fell from 5 to 0.

**Cost.** It needs format 10. We first left format 9 as it was, and a second independent model passed a limit there with the new code alone. So format 9 now refuses to remove both limits while money is held (`TestFormat9DropsNoSumsThatHaveAnOpenHold`), which stops a documented command until `finish-upgrade`. Nothing can mend an account whose sums release 1.4.0 dropped, and that got new ones before format 10: its old holds can still come off them, until the month ends. The number adds up to 9 bytes to the account's record and postings, until its first debit with nothing held.

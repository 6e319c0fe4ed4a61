# Another site's wrong copy kept a recovery from a sound previous database

**Who found it.** An independent model testing the fixes for disputes and recovery, on real processes.

**How it showed.** One site had lost a dispute and was down for repair, so the ruling stayed open. A second site, whose copy was trusted, was catching up when the last voter was lost. `holdout recover` refused all of its `previous`.

**Cause.** A ruling names stores, and not databases. A store might be trusted for its new copy while `previous` had the one that lost. So any ruling that did not withhold the store's copy barred that database.
That guess was wrong both ways: it barred sound databases, and let the losing one through once the ruling had ended.

**Fix.** A store now [stays suspect while `previous` has a losing copy](bug-losing-copy-returns-after-rebuild-after.md), and a recovery keeps the rulings. So the check is gone.
For the same reason, a store in service offers peers every partition of `previous` that is not withheld. It costs nothing.

**Test.** `TestARecoveryGoesOnFromPreviousDatabases` now has such a ruling, and fails without the fix.

Index: the last copy | a recovery refused a sound database because another site had a wrong copy

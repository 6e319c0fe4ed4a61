# An export crashed with a trace on a full disk

**Found by** an independent model testing exports and audits.

**How it showed.** `export totals` ended with `fatal error: sync: unlock of unlocked mutex`, and named neither the disk nor the way on. Nothing wrong was written.

**Cause.** Pebble panics if it cannot close its log for a large batch, and a deferred unlock then hides the panic's text. Every job with a work directory could end so.

**Fix.** The work directory's file system is wrapped in Pebble's `OnDiskFull`, which says so and exits. A checkpoint is atomic, so that is an interruption like any other.
Checking the free room before each checkpoint was rejected: compactions write meanwhile, and so do other programs.

**Test.** `TestAFullDiskEndsTheCommandWithItsCauseAndKeepsTheLastCheckpoint`.

**Cost.** The command ends as if it were killed, as it did before. So the trail has the outcome `unknown`, and `export ledger` leaves its pin, which keeps backups from that store for two minutes. A second independent model pointed that out.

Index: the books | Pebble's panic on a full disk hid its cause

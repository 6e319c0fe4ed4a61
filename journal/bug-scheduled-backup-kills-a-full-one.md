# A scheduled backup killed a full one

**Who found it.** An independent model testing backups.

**How it showed.** A scheduled backup began and ended while `holdout backup --full` was sending one large partition. It withdrew the full one's marker, so that one failed at its end.

**Cause.** A backup took another for dead if that had finished no partition during its own life, however short.

**Fix.** That rule is gone. From format 8 on, a running draft writes a small object, its pulse, every 10 s. A backup withdraws another only if that has failed, or has been silent for ten minutes by the storage's clock. A draft without a pulse gets a day.

**What we did not do.** Writing the marker again would need no new object. But that could bring back a marker that a prune has just deleted, and the commit relies on its never returning.

**Test.** `TestADraftThatIsSendingIsNotTakenForDead`. `TestASnapshotBuildsOnOneThatWasInterrupted` demanded the old rule. In formats 7 and 8, it now checks that a rerun builds on the killed draft both at once and later, and that the draft is withdrawn only after its silence.

**Cost.** One small upload every 10 s. After a backup was killed, prune deletes no data until a backup ends at least ten minutes later, or a day has passed.

Index: backups | a running `--full` was taken for dead

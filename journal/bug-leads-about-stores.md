# Suspicions about stores

Independent models noted these while reading the code, and had not tried them.

| suspicion | verdict |
|---|---|
| `pull.run` skips `ListInherited` | **A bug, now fixed.** See below |
| A last resort gives an undecided wrong copy to a third store | **A bug, by reading,** if that store is away at the decision. The partition is refused everywhere until then, and the decision now [suspects every copy that it has not heard](bug-absent-twin-of-a-losing-copy-pays.md). A third store that is heard gives no second opinion: `TestACopyOfACopyIsNoSecondOpinion` |
| A trusted store is drained before its successor is compared | [Fixed earlier](bug-fewer-copies-discard-the-right-party.md): `TestATrustedStoreDrainsOnlyOnceItsSuccessorHasBeenCompared` |
| `holdout recover` among suspect stores | [Fixed earlier](bug-recover-drops-the-trusted-copy.md). A recovery keeps the rulings, so a losing copy stays refused |
| A false era bars `recover --abandon` | Fixed earlier, and no longer marked as a limit: `TestNoRecoveryIsNumberedSoThatItCannotBeAbandoned` |
| A disk hangs during a refill | No bug. In `TestADiskThatHangsHoldsUpNoOtherSitesRefill`, a site is refilled while the disk of a source hangs, and while that of an earlier receiver does. The hung store is whole once its disk returns |

## An inherited record never expired

A store removes a record's entry from its expiry index as soon as a later write in memory makes it stale. After a crash, the log normally brings that write again. A catch-up by difference does not, so `ListInherited` enters the inherited records anew.
A party to a dispute, and a store that is patched together from damaged copies, compare no ranges and so made no listing. If a further write had restored the very same record, it was kept without an entry, and that store never reported it as due.

Both now list the partition first, which costs one reading of it. `TestARecordThatAPartyInheritsStillExpires` fails without that. Its first version passed, because the removal of the entry had not been flushed.

Index: the operator's commands | six suspicions about catch-ups, disputes and hung disks, of which two were bugs

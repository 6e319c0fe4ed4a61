# A resumed audit found faults in sound books

**Who found it.** An independent model testing the operator's tools.

**How it showed.** An asset was named by the byte of `£` in Latin-1. An audit that was killed and resumed reported that two assets did not add up.

**The cause.** Checkpoints were JSON, whose encoder replaces bytes that are not UTF-8. The totals from before the checkpoint came back under another name.

**The fix.** The checkpoints of all jobs use `encoding/gob`, which keeps every byte. Escaping that one field would have left the trap for the next one. The state has a new key, so a JSON checkpoint is not taken for one.

**The test** is `TestAResumedAuditPassesSoundBooks`.

**The cost.** Work that the last release left unfinished is done again.

Index: availability | a checkpoint altered the name of an asset that is not UTF-8

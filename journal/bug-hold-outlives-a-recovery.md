# After a forced recovery, some holds never expired

**How it showed.** It was seen while testing the recovery from stores. The last site crashed under load, and went on from its stores. The holds that had expired in the last two seconds before the stores' position was saved were open again, and stayed so.

**Cause.** A store clears a hold from its index of what is due as soon as it has its expiry in memory, since the log would bring that again after a crash. A recovery can give that entry up.

**Fix.** A store that enters an era with its data enters every record that has a due time in the index again.

**Tests.** `TestAHoldWhoseExpiryARecoveryGaveUpComesDueAgain`.

**Cost.** After a recovery, a store reads all its keys and open holds once before it serves.

## The attempt to break it

An independent review made ten recoveries from stores under holds of one second, and nothing stayed held after any.

Index: the operator's commands | after a recovery some holds never expired

# A cursor in a gap restored a later moment

**How it showed.** After a forced recovery we made a payment, set a key and took a snapshot. `--until` with the payment's cursor then restored that snapshot, one write later than the payment. The payment's moment was in a gap, so the restore should have been refused.
The same held for a cursor from before the oldest snapshot. An operator who wanted to undo a deletion of keys would have got a cluster without them.

**Cause.** If no archived entry had the posting, the restore took any snapshot whose last cursor was that one. But writes to keys and refusals make no postings, so such a snapshot can be any amount later.

**Fix.** The restore refuses, and gives the snapshot's id for those who care only about the money. A warning would have been easy to miss, since all balances are right.

**Test.** `TestACursorNeverLeadsToALaterSnapshot`.

## Smaller faults from the same trial

| fault | fix |
|---|---|
| `--identity "$(cat backup.key)"` printed the secret key, as the name of a missing file. The guard looked only at the start of the text, and the file begins with a comment. | It looks for a key anywhere in the text. |
| A key file was refused if it had a stray space, a byte order mark or a note, or was in lower case or UTF-16. | The keys are taken from any text. Each has a checksum, so no wrong key can result. See `TestKeyFilesAsPeopleSaveThem`. |
| A directory that had lost only `repository.json` was said to have no `manifest.json`, and to be no backup. | The error names the right file. |
| The runbook's list of good payments included expiries, and a refund of a bad payment. It did not say that the new cluster has no users. | The filter and the steps were rewritten. |

## What held

We ran mixed commands against SeaweedFS, from five sites down to one, with an outage of the object store, a new store, a killed backup and a prune beside a backup.
Three restores equalled dumps that clients had read at those moments. Four more, at random times and cursors, agreed with the feed and with the clients' record of their transfers.
Restores also equalled the dumps across `finish-upgrade`, and for a backup of a restored cluster. Every missing, cut, altered or swapped object that a restore needed failed it.

Index: the operator's commands | a cursor in a gap restored the next snapshot; and smaller faults in key files and the runbook

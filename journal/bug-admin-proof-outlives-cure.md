# An overheard proof outlived the new authority

**How it showed.** In the case admin-proof-outlives-cure, a thief on a store's machine kept what `holdout status` sent there. After the authority had been replaced, that still exported the whole store.

**The cause.** The proof named only the process and the cluster, which never change.

**The fix.** A command also signs the TLS connection's channel binding (RFC 9266), so the proof is void as soon as that connection ends.
It still sends the lasting proof too, since a process of 1.0.0 knows no other. A new process takes that one, which is all that the commands of 1.0.0 send, only while format 5 is active and its authority
has not been replaced by this release. `holdout authority add` marks the authorities that it makes, so the cure does not wait for the format.

**The tests.** `TestAProofThatWasOverheardIsVoidAfterTheCure` in `operation`, which also has the commands of 1.0.0 log in during an upgrade. The case holds.

**What it cost.** A second signature for each request. After the authority has been replaced, the commands of 1.0.0 cannot log in to a new process. A process that runs 1.0.0 still takes an overheard proof, until `holdout user reset`.

**What did not work.** Signing the certificate's fingerprint instead would have locked each release's commands out of the other's processes. Sending the lasting proof only to a process that asks for it gains nothing, since a thief would ask.

## The attempt to break it

An independent review rolled a cluster of three sites with TLS from 1.0.0 to this release, back and forward again, under load. Each release's `safe-to-stop` paced a part of it.
Halfway and at the end of the first two rolls it ran `status`, `cert status`, `layout`, `backup` and `scrub` of both releases, and all worked. It then raised the format and replaced the authority.
After each of those the new commands worked and the old were denied, as intended. All 7,195 increments were acknowledged, in order, and counted once. It found no hole.

Index: security | an overheard login that a new authority did not void

# Whether the replaced tests are as strict

Since release 1.3.0, RESEND has replaced the waitlist, prune and `reconcile` have stopped guessing, and formats 5 to 7 have stopped running. Many tests went with that code.
A model that had written none of it checked each test that was deleted, replaced or given another expectation. It worked from the diff, and not from the authors' lists.

## Prune had lost a guard

The old tests imitated format 7 by deleting the receipts of snapshots of format 8. The new ones write real manifests of format 7, which looked like a better imitation. But the old ones had also covered a repository of format 8 whose receipts are gone.
That happens if a copy leaves them out, or if release 1.3.0 could not write them, which it did not report.

We ran one such history on both commits: three snapshots, no receipts, the newest manifest missing, a prune, and the manifest put back. Release 1.3.0 deleted nothing, and the snapshot restored. The new prune deleted 70 objects, and the restore failed.
It had taken a sound snapshot of format 8 as proof that all later ones have receipts, although the listing showed that they had none.

Prune now also requires a receipt for each listed snapshot that it keeps, unless the repository has its mark or the operator gives `--none-missing`. `TestAPruneSparesAMissingSnapshotOfFormat8IfOthersLackTheirReceipts` fails without that.

## A limit that was wider than its proof

Release 1.3.0 could build on a partition that [a mixed snapshot had wrongly left empty](bug-snapshot-builds-on-a-lost-history.md#snapshots-of-format-7-are-unproven). No check can recognize such a snapshot, and that proof stands.
But this release went on building on it, so its own snapshots lacked the id too, until somebody thought of `--full`. Nothing forced that.

| way | verdict |
|---|---|
| Build on no empty partition | It costs nothing, but the partition is no longer empty after its first later write |
| Make the first snapshot of format 9 whole | Chosen. It costs one whole snapshot for each repository, as the raise to format 8 did |

`TestTheFirstSnapshotOfFormat9InheritsNoGap` fails without it. The limit now covers only snapshots of format 8.

## The groups of tests

Besides reading, we compared the statements that each package's tests reach on both commits, in 15 packages, and looked at those that were reached before and are not now. That found what the lists could not: rules that a deleted test had covered in passing.

| group | how it was checked | verdict |
|---|---|---|
| The waitlist | Each old story was found among those of `TestEveryOrderOfResendingGivesTheBalancesBack`, with its balances. We planted 11 faults in RESEND and the pause, and each failed a test | As strict for a client that uses RESEND. [Not for one that does not](#what-is-weaker-by-design) |
| The leader, and the bound on an entry | Coverage. With replies left out of the bound, every test of the engine and the sequencer passed | Weaker. New tests have a leader during the pause, a store's answer in slices, and replies within the bound |
| The golden cluster | `CAPTURE released` is now asked after `resume-expiry`, since the pause postpones it. Before that, nothing asked for the hold's state | Slightly weaker. It now asks for each hold's state, and for UNAVAILABLE in the pause |
| Prune | The old histories were run on the new code | Weaker, and it hid [a loss of data](#prune-had-lost-a-guard) |
| Restore by time | Two answers became refusals that name the position. The story `backup-continuous` now excuses postings whose commit ended later. It proves that by a restore to each one's cursor, which stops at the first commit that reaches it, so a commit that ended in time is never excused | As strict |
| `reconcile` | We recorded the 2,366 distinct inputs of the old tests, and replayed them with unknown columns ignored, so that no new refusal could mask a lost one. All 2,180 refusals stay, 64 files read alike, 122 right ones are now refused without a flag or an edit, and none reads differently | The code is as strict. The tests had stopped checking a refusal's line and other styles of amounts, and do so again |
| Caches | Every read is refused where it was invalidated. rueidislock's `TryNextAfter` fell from 60 s to 3 s because it now polls; its assertions are the same | As strict |
| Removed users | The expected failure of a brief stall became ordinary by moving to format 9 | Format 8 had lost its test, and has it back as a limit |
| Formats 5 to 7 | Each deleted test ran only code that is gone. Old entries, folders and backups are still read from the golden files, and by the real releases in `lab/upgrades` | As strict, but for three rules that have new tests: the fence of a last site from an older folder, the format of a new cluster, and `id_window` at a gateway |
| Old disks in the simulators | The seeds are the same, and begin in format 8. The stories of format 6 now have two witnesses, for which the same rule holds | As strict. No story begins from a membership of format 6 any more, so only unit tests have that |
| CI | Every old step is in the new plan, with the same flags. `-scale 32` gives the old seeds, and no other sweep's size follows the cores. The ledger's saved record was made anew, and has one more lie | As strict |

## The new limits

| limit | does its proof stand? |
|---|---|
| A write with a refused part, sent unchanged | Yes. Two tests need opposite replies to the same command in the same state |
| A time that only wrong clocks showed; a repository that goes back as a whole; a plain backup's secret | Yes. The bytes are the same in both cases |
| A removed user at a process that no file has reached | Yes. In format 8 it covers gateways too, which the list of limits now says |
| The balancer, the order and the party | Yes, as [checked before](limits-checked.md). Their tests are unchanged |
| A snapshot with an inherited gap | [Only for format 8](#a-limit-that-was-wider-than-its-proof) |
| A lost write that is sent again without RESEND | For the whole kind, but not for each case: see below |

## What is weaker by design

- **A client that does not use RESEND.** Release 1.3.0 held back a debit or a freeze that would overtake a payment which waited for held money. That ordinary test is now half of a limit, `TestALostWriteWithoutRESENDIsTakenForANewOne`.
  No design can order all such writes, but this case has a cure without any list: during the pause, postpone each plain debit and freeze of an account that has money held. We did not build it. It would stop new payments from every such account, and would not help a payment that waits for a top-up.
- **A file of users that only a follower has.** In format 9 a gateway that wakes from a stall no longer asks the followers first, so it goes by the leader until a follower's call arrives.
- **A recovery beside a witness whose folder is of format 6** can name a time that is too early by the clocks' skew. Clients then resend more, which is harmless.

Some statements of the gateway, the log and the store were also reached only in the old run, in code for timeouts, locks and repairs. Each commit was run once, and we did not follow those up.

Index: how it is tested | an independent check of every test that changed after release 1.3.0, which found a loss of data in prune

# A partition whose copies disagreed went on serving

## The problem

When the scrub found two different copies and no majority, it logged an error, and the cluster served on, "perhaps from the wrong copy", as the maintenance guide said.
A payment that was computed from a wrong balance then made that balance true in every copy. The finding lived in the leader's memory, so an election ended even the alert.

While fixing this we found a second fault. If an outvoted copy was the only one left in service, it agreed with itself, and its finding was closed as repaired.

## Where to keep the finding

| place | why not |
|---|---|
| A record of its own | Every gateway and store needs it too, so it would need its own way to spread, and to be kept in folders |
| A mark at each store | A store that was away would return without it |
| The routes, as a partition without a copy | A batch waits for all of its records, so one partition would stop every stream |
| **The layout** | Chosen. It is already a record in the log, reaches every process, and is kept in every folder |

Only the last was built. A *ruling* says whether the partition is refused, which copies are suspect, and which are trusted. It needs format 7, because 1.1.0 would drop it from the next layout.
A majority and an operator make the same kind of ruling, so one path repairs after both.

## Who refuses what

- The leader replaces each command that touches the partition with a refusal, just before its batch runs. The refusal is recorded like any reply, so a resent batch gets it again.
- The leader ignores a read of the partition. Reads of many clients share one request, so the gateway takes those commands out first.
  Our first plan was to refuse them when the records had come. But the dispute could end in between, and the wrong copy's records would be served. A job of the leader remembers what was refused while it fetched, for the same reason.
- A store scans on into its next partitions, which the leader has not chosen it for. So the gateway ends a page before any partition that has a ruling.
- A store neither supplies nor exports the partition. One that is itself damaged or stranded still supplies, since the cluster may need that to become writable, and choosing a copy is a write. The partition stays refused meanwhile.
- Holds in the partition cannot expire, so no NOFUNDS is final for a payer with held money.

The records of streams and of the layout are still read from a disputed partition. Refusing them would stop a whole gateway, and the very write that settles the dispute. A stream in use has its record overwritten in all copies by each batch.

## What it costs

Without a ruling, each batch and each read tests one empty set. With one, about 1 in 85 transfers is refused for each disputed partition, since a transfer names three records. A site that needs a whole copy cannot rejoin until the dispute is settled.
A new leader does not know which rebuilt copies were once seen to agree, so even four copies against one can be a dispute that needs an operator, if the four [may be copies of each other](bug-scrub-outvotes-the-right-copy.md).

A wrong copy is still served until the scrub finds it. If a leader dies between releasing a ruling and spreading it, its successor learns of it from the log in its first moments, and may serve the partition until then.

## What a test with real processes found afterwards

**Trusting a site could make money.** The two copies of the last site disagreed, and the operator ran `holdout scrub --trust ash`, as the scrub advised.
Both copies became trusted, so the wrong one was served until the next comparison, and accounts that had held 100 held 190 for good. We had assumed that a site speaks with one voice.

| option | outcome |
|---|---|
| Trust the site's first store | That picks the wrong copy half of the time |
| Record in the ruling which parties agree | It would save the operator one command when they do, but it changes the layout, and the record can be out of date |
| **Refuse a site that has two parties, and ask for a store** | Chosen, and the only one built. An operator now always trusts exactly one copy |

The refusal also covers a site whose winning copy is away and whose losing copy is in service, where the site's name would have meant the loser. `TestAnOperatorTrustsExactlyOneCopy` has both cases.

**A WATCH stalled other clients.** A WATCH also reads the account of each name, which `Touches` did not count. So the gateway sent the read on, and the leader ignored it along with the other clients' reads that shared the request, for 10 s.
An EXEC likewise compared a watched account with a disputed copy. `TestACommandTouchesEveryRecordThatIsFetchedForIt` now compares `Touches` with the list of keys that are fetched.

**A payment waited for a sweep that could not come.** A payment that only held money could cover is deferred until the overdue holds are released, which cannot be shown during a dispute. It got UNKNOWN after 10 s, and now gets UNAVAILABLE at once.
Our test had missed it by sending the payment outside a chain, as a gateway of 1.1.0 does. `TestAPaymentDoesNotWaitForASweepThatADisputeHoldsUp` sends it in one.

## A party that lost its log

The same round of tests gave an empty disk to the log of the site with the right copy, during the dispute. Its intact store then needed a new copy of everything, and the other party withheld the disputed partitions.
`holdout scrub --trust` said that they were served again, though they stayed refused, and `holdout backup --disputed` would not read the store.

The first command now refuses a store that cannot serve the partitions, and the second reads such a store as it stands. The tests are `TestOnlyACopyThatIsInServiceCanBeTrusted` and `TestAStrandedCopyIsExportedOnlyAsEvidence`. We ran that backup only for a site of one store.

The copy still could not return to service. The store could keep its disputed partitions and fetch the rest, since no client writes to them during the dispute.
But it would have to prove that they were refused throughout the entries that it missed, and the records of streams and of the layout in them do change. A mistake would lose acknowledged writes, so we built nothing then. [A later fix](bug-outage-bars-the-right-copy.md) found the proof.

## Tests

`TestADisputedPartitionIsRefusedUntilAnOperatorChooses` runs real processes under load, with a forged copy at one of two sites. It kills every process, brings back an empty site, trusts the right copy, and ends with only the repaired site.
`TestRulingsOutlastLeadersAndAbsences` has a new leader take each step of seven stories. `TestNoCommandOrExpiryUsesADisputedPartition` and `TestNothingIsReadFromASuspectCopy` cover the leader.

Index: the operator's commands | a partition whose copies disagreed went on serving, and an election forgot it

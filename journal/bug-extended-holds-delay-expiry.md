# Extended holds delayed the expiry of all others

**Who found it.** An independent model testing the system's limits.

**How it showed.** Two million holds had one deadline, and ADJUST extended them all. After the old deadline, an unrelated hold was released 31 to 59 s late, and payments that lacked funds got no outcome.

**Cause.** A store applies effects without reading, so it did not know the old deadline, and left that entry in its index. The search then read the record of each stale entry before it came to a live one.

| option | why not, or why |
|---|---|
| Read the old record at the write-back | A random read for each ADJUST at every site, under the commit lock |
| Look for stale entries ahead of the clock | It reads holds that would have ended anyway, and misses those that are extended just before their deadline |
| **Name the former deadline in the record** | Chosen. An ended hold already names its last one |

**Fix.** From format 10, the record has the deadline that the hold had before the log's entry that moved it. A store sees only an entry's last record of an id, so two ADJUSTs in one entry keep the first former deadline. The next entry that loads the hold to change it drops the field.
The store deletes that entry with the write-back. The tombstones of one deadline are then [covered like those of one payer](bug-ended-holds-block-statements.md).

A deadline can move back to where it was. If a search had already given Pebble the new entry, the pending deletion would have removed it, and the hold would never have expired. So a write-back adds the entry of each newest record again, and an addition outranks a deletion.

In two runs of the same case on three cores, the latest hold was released 0.4 and 1.0 s after its deadline.

**Test.** `TestAHoldWhoseDeadlineMovesLeavesNoEntryBehind`.

**Cost.** About eight bytes in the record of an extended hold. A hold that was extended before format 10 still leaves its old entry until that is due.

Index: availability | ADJUST left the old deadline in the stores' index, in front of live holds

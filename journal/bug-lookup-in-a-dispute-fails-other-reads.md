# A LOOKUP that led into a disputed partition failed other clients' reads

**Found by** an independent model testing the copies of the data, on real processes.

## How it showed

With one partition disputed, forty clients read an account in another, while others looked up recent payments. Now and then, many of the reads waited for 10 s and failed.

## The cause

A LOOKUP takes two rounds: the id's record names a posting, which is then fetched. The gateway checked only the keys that a command names, and so sent the posting's key although it was disputed.
The leader ignores a whole request that has a disputed key, and the reads of many clients share one request. [WATCH had the same fault](bug-disputed-partition-is-served.md#what-a-test-with-real-processes-found-afterwards), but its test covered only the keys of the first round.

## The fix

The keys of a request come from the commands and from their earlier rounds. One function, `refuseDisputed`, now checks both kinds, and is the only source of the second. The LOOKUP gets UNAVAILABLE at once, and the other reads go on.

The leader could instead answer the other keys and name the refused ones. That would also help while a gateway has yet to hear of a dispute, but it needs a new message, and that wait ends with the next layout. We did not build it.

## Test and cost

`TestALookupThatLeadsIntoADisputedPartitionIsRefusedAlone` fails without the fix. Without a dispute, each read costs one more look at its call.

Index: the operator's commands | a LOOKUP that led into a disputed partition failed other clients' reads

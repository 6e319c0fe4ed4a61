# After a failover during the pause, payments need every store

**Open.**

**Who found it.** The model that wrote [the stored waitlist](bug-resent-payment-is-overtaken.md), by reading. That fix, 3ee744a8, caused it. A test of the sequencer shows it, and it was not tried on real processes.

**How it shows.** Expiry is paused, some commands wait, and the leader changes while a partition has no live copy at any site. Every command with an id then gets UNAVAILABLE, and not only those that need that partition. Reads and writes of keys go on. It ends when the store returns, or expiry is resumed.

**Cause.** The waitlist's slots are spread over the partitions by their numbers. Any slot may hold a payment that has a claim on any payer's money, so a new leader must read them all before it debits anyone.

**Options.** None of these was built.

| option | objection |
|---|---|
| Treat unread slots as an incomplete waitlist | Plain debits pass an incomplete list. One could take the money of an acknowledged payment that waits, which is worse than the delay. So is undoing 3ee744a8 |
| Keep all slots in one partition | A fault in that one still stops all payments |
| Put a filter of the waiting ids and payers into each entry | One that is small enough fills up with a few hundred commands |
| Keep each item in the partitions of its id and its accounts, and read each partition by itself | This is the right fix. It needs a count of slots for each partition, and a way to end an item when only some of its copies can be read. There was no time to build and test it |

**Test.** `TestAPaymentWaitsForNoStoreThatHasOnlyAPartOfTheWaitlist` is expected to fail.

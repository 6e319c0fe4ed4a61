# After a failover during the pause, payments need every store

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Open,** but it takes a rarer fault than we first wrote.

**Who found it.** The model that wrote [the stored waitlist](bug-resent-payment-is-overtaken.md), by reading. That fix, 3ee744a8, caused it. A test of the sequencer shows it, and real processes have not.

**How it shows.** Expiry is paused, some commands wait, and the leader changes. Every copy of some partition goes on applying the log and reporting, but answers no fetch.
A payment whose records are in the leader's memory needs no fetch, and would succeed. With a waitlist, every command with an id gets UNAVAILABLE until a copy answers or expiry is resumed.

**A wrong guess.** We first wrote that a dead store is enough, and that writes of keys go on. But while a partition has no current copy, the leader refuses all writes, whether or not anything waits.
On real processes we killed one of the two stores of a restored cluster with one site. Ten payments and ten SETs all got "128 partitions have no current copy in touch", both with 100 waiting payments and with none, and payments resumed when the store returned.
No change to the waitlist can help in that case.

**Cause.** The waitlist's slots are spread over the partitions by their numbers. Any slot may hold a payment that has a claim on any payer's money, so a new leader must read them all before it debits anyone.

**Options.** None of these was built.

| option | objection |
|---|---|
| Treat unread slots as an incomplete waitlist | Plain debits pass an incomplete list. One could take the money of an acknowledged payment that waits, which is worse than the delay. So is undoing 3ee744a8 |
| Keep all slots in one partition | A fault in that one still stops all payments |
| Put a filter of the waiting ids and payers into each entry | One that is small enough fills up with a few hundred commands |
| Keep each item in the partitions of its id and its accounts, and read each partition by itself | This would fix it. It needs a count of slots for each partition, a way to end an item when only some of its copies can be read, and a way to merge the reprieves that were granted meanwhile. There was no time to build and test it |
| The same, by choosing a slot whose number falls into the wanted partition | That changes no key, but 2,000 items in one partition take half a million slots |
| Keep the waitlist in every log's memory, as the accounts are | This would fix it wherever a payment can do without the store. The scans that load that memory and check it would have to cover the waitlist too |

**Test.** `TestAPaymentWaitsForNoStoreThatHasOnlyAPartOfTheWaitlist` is expected to fail.

Index: availability | after a failover during the pause, a last copy that follows the log but answers no fetch stops all payments; open

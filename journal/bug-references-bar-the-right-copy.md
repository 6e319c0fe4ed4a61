# One payment with a REF barred a party to a dispute

**Who found it.** An independent model that reviewed the code, and a second that showed it with ordinary payments.

**How it showed.** Two sites disputed a partition. The one with the right copy was down for longer than its log reached, while clients made payments with references. It never caught up, and only the wrong copy could be trusted.

**Cause.** "What a command writes" was stated twice. The leader let a payment through whose reference hashed into the disputed partition, as one in 256 does. The store counted the listing of that reference as a client's write. So the other party could no longer show that nothing had been written.

**Fix.** [One table](../internal/engine/schema/kinds.go) says of each kind of record whether a dispute freezes it. The leader's refusals, the store's proof and the copy for a returning party all read it. Listings are not frozen: they follow from the postings, and a party fetches those that it has missed.

| option | verdict |
|---|---|
| Refuse a payment whose reference lies in a disputed partition | Not built. Captures, refunds and expiries inherit references, so a dispute would stop more payments and hold up more expiries, for an index |
| Stop counting listings, and nothing else | Not built. The party would come back without them, and FIND would miss payments |
| Stop counting them, and send them to the party | Chosen |

**Cost.** It waits for format 10. A store passes its proof on with each copy, and an earlier binary that took it over would send a party no listings. A party takes the listings of its absence from a copy that may be wrong, as it always took the blocks of postings.

**Tests.** `TestAPartyReturnsWithTheListingsThatWereAddedToItsPartition` fails without the fix. `TestNoEntryChangesAFrozenRecordOfADisputedPartition` runs every writing command, scripts, transactions and expiries during a dispute, and checks what was written. It fails for a command that it does not try. `TestEveryNamespaceIsAKind` keeps the table complete.

Index: the last copy | a payment's reference counted as a write to a disputed partition, so only the wrong copy could be trusted

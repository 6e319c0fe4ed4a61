# Stores that could not go back were taken for one history

Fixed. `holdout recover` joins stores only on proof that they share one history, and no flag waives the proof.

**How it showed.** An independent review planned a recovery from two stores of one site, in terms 2 and 5000, with 150 writes each. Neither could go back, and the plan put them together without a word.

**Cause.** Equal counts of writes were taken to mean that no write lies between two stores. If old disks had elected a leader, and only one store had followed it, the counts can be equal and the writes different. Those are then half applied.

## The options

| option | result |
|---|---|
| Refuse unless `--from` names the site (release 1.1.0) | Failed. The refusal itself advised the flag, and healthy stores on either side of an election looked the same, so the operator had nothing to judge by. With real processes, transfers came out half applied. |
| Always refuse | Safe, but it strands healthy stores that stopped an election apart, which may be the last copy. |
| Keep the position of the last write, and join stores that name the same one (commit cd3299e) | It works, but adds about 50 bytes to every batch, and state to the window and the writer. A rebuilt store has to ask a peer for its last write, which needs a new field in the offer. That version also had a flag, `--one-history`, with which a test lost money again. |
| Keep the position at which each term ended | Chosen. |

## The fix

When a store's writer crosses from one term into the next, it adds one key with the last position of the old term, in the batch that moves the store's own position. These keys are the store's lineage ([lineage.go](../internal/store/db/lineage.go)).
A term and its mark name one leader, and a leader writes each index once. So a store whose lineage has that term and mark, up to at least some index, has applied that very entry and all before it.
This proves more than equal last writes do: the expiries that one store has applied are the other's too.

Stores with equal counts of writes are joined if some surveyed store, at any site, has passed through both positions. Otherwise they must go back to one position, where each checks the term and the mark. Otherwise the command refuses.

The keys need no new format. Release 1.1.0 does not read them, and they stay true while it runs, because they are never changed and travel with the data in checkpoints.

**Cost.** One key of about 30 bytes for each election, and one comparison for each batch. Nothing is added to a write.

**What is left.** No lineage covers an election that a store followed under release 1.1.0, or one from before its last rebuild. Healthy stores on either side of such an election are refused if they also cannot go back and no other store has the proof. That costs service and gives no wrong answer.
In format 5 a term has no mark, so [only its number](bug-two-histories-share-a-term.md) tells two leaders apart.

**Tests.** `TestStoresOfTwoHistoriesThatCannotGoBack` was the expected failure, and now demands the refusal with and without `--from`. `TestAStoreOfAnotherSiteCanProveOneHistory` and `TestStoresOfTwoTermsGoBackToOnePosition` cover the healthy cases.
`TestAStoreProvesJustThePositionsThatItHasPassed` checks the lineage of a real store, before and after a crash.

Index: the operator's commands | stores of different terms that could not go back were taken for one history

# A hold's account was read from the copy that had lost a dispute

**Found by** an independent model testing the copies of the data, on real processes.

## How it showed

Bad memory had raised some balances at the leader's site by 1,048,576. The scrub disputed their partitions, and the operator rightly trusted the other site.
Each account had a hold that then expired or was captured. Afterwards both sites had the wrong balances, so money had been made.

## The cause

A store that is asked for a hold sends the hold's accounts along, to save a round trip. The routes chose the store for the hold's partition only, and the leader kept the accounts without asking whether that store might answer for them.
The rule against losing copies was enforced where a question is sent, and these records come without a question.

## The fix

The leader now applies the rule where records arrive. Each one passes `doubts.admit` in the sequencer, whether it was asked for or sent along. A record from a losing copy is dropped and fetched from another store.
The rulings at the time of the question and of the answer both count, since the store read the record in between. This also closes two narrow cases: a ruling that comes while a fetch is under way, and an answer that is delayed until after the repair.

| option | why not |
|---|---|
| The store leaves out what its layout withholds | The store may learn of a ruling later than the leader |
| No accounts are ever sent along | Each cold CAPTURE from another site would cost a second round trip, and the two narrow cases would stay |

Neither was built. We looked for other records that a store volunteers:

- A SCAN runs on into later partitions, and the gateway already cuts the page before any partition with a ruling.
- A step of a query for postings names all of its partitions, and is routed by them.
- The log's memory loads only what the routes give to a store, and drops each partition that has a ruling.
- The keys that a store nominates for expiry are only names. The leader fetches each record itself.

## Test and cost

`TestNoRecordIsTakenFromALosingCopy` has the three cases, and each makes money without the fix.
Without a ruling, an answer costs a few unions of empty sets, and a record one test of a flag. With one, each record costs a hash.

Index: the operator's commands | after `scrub --trust`, a hold's accounts came along from the losing copy, and money was made

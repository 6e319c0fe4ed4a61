# The holds of a disputed account stopped the expiry of all others

**Found by** an independent model testing the copies of the data, on real processes.

## How it showed

A payer's partition was disputed, and its 70,000 holds came due. They rightly stayed open. But no later hold of anybody expired until the dispute ended.

## The cause

A store names what is due in the order of the deadlines, up to a limit. It left out the holds whose *ids* were in a refused partition, but a hold's id is seldom in the partition of its accounts.
The leader fetched those holds and dropped them, and the next answer had the same ones.

## The fix

The store now applies the leader's own test, `engine.Touches`, to each record that is due, and passes over those that the dispute holds up. That covers the second queue too, which has the holds with very long names.
It claims no proof that it has named every hold meanwhile, so NOFUNDS stays as careful as before.

Merely skipping them would read every such hold ten times a second, and a million would again delay the rest by many seconds. So the mark from which each search starts moves past them. It goes back to the beginning when the set of disputed partitions changes.

| option | why not |
|---|---|
| The leader sends the refused partitions with its question | That needs a new format. The store's own layout will do, since a nomination can be wrong or late without harm |
| The leader asks for the next page | That needs a new format too, and it would fetch every held-up hold in each cycle |

Neither was built.

## Test and cost

`TestHoldsThatADisputeKeepsOpenHideNoOthers` fails without the fix. It also checks that the second search reads little, and that the holds are named once the dispute has ended.
During a dispute, a store reads the record of each hold that is due, where it otherwise only samples a large backlog. So a mass expiry of cold holds is slower then. Without a dispute nothing changes.

Index: the operator's commands | overdue holds of a disputed account stopped the expiry of all others

# Most connections of a retry storm were never recognised

## How it showed

`TestABulkLoadOnManyConnectionsIsNotRefusedEvenBesideAStormFromItsHost` failed once in CI: beside a storm of twice the cluster's capacity, nothing was ever refused.
The test's model has no clock and one goroutine. Its only source of chance is `engine.Hash`, whose seed differs in each process, and which chooses a payment's slot in `admission.Payments`.

The first guess was that the test was merely unlucky, and needed a fixed seed. That was wrong. Counting the storm's 32 connections by class showed that the runs which passed were nearly as bad as the one that failed.

## Cause

The gateway recognises a retry by finding its first attempt in a table. The table had 32,768 slots, which was meant to be "over a second of samples", since clients time out after about a second.
But a connection that is held back is read more slowly than its client writes. In this storm, a retry that was sent 1 s after its first attempt was read 4 to 8 s after it, and by then 63 to 86% of the slots had been overwritten.
A retry whose first attempt is lost looks like a new payment, and so counts as evidence that its client is patient. The share of recognised retries fell just below the fifth that marks a connection as retrying.

Chance then took a few connections over the threshold. Those were read at full speed, and their samples overwrote what was left of the others'. After about 12 s the retries lie more than 10 s behind, and no longer count at all.
So this was a fault of the controller: a strong storm on shared connections could keep its own payments late for as long as it lasted. Other hosts kept their turns.

## Options

Each run has another hash seed. Connections wait for the window; the results for the budget are in brackets.

| option | runs | storm connections recognised, of 32 | cost |
|---|---|---|---|
| As it was | 16 | 4, and in one run none (4 to 12, and in one run all) | |
| A payment does not overwrite a sample that is under 10 s old, and is then no evidence either way | 8 | all, by 6 to 7 s (all) | At most 3,300 samples a second are tracked, instead of 20,000. [Too thin a sample](bug-overload-never-ends.md) has already made recovery slow on many connections. |
| **262,144 slots, which hold 10 s at the highest rate of sampling** | 8 | all, by 6 s (all) | 8 MiB for each gateway, instead of 1 |

## Tests

`TestMostRetriesAreRecognisedBehindALongBacklog` is deterministic, and fails with the small table. The test that had failed keeps its workload and its assertions, and now also requires every connection of the storm to be recognised.

After the fix it passed with 88 hash seeds out of 88, and the other tests on the same model with 10 out of 10.

Index: replies | the table of recent payments forgot first attempts before their retries were read

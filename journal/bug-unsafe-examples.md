# Three examples led their readers into mistakes

People copy examples, so a wrong example is a bug in the product. These three were found by using the manual as a new user would. None of them had a test that tried its failure case.

## A script that was called safe to retry

The example called TRANSFER and then set the order's key to `paid`. A repeated TRANSFER returns its first outcome and moves nothing, but the SET ran again. So a redelivered message turned a refunded order back to `paid`.
And because the order and the id were separate arguments, a second order under the same id was marked as paid without any money.

We considered `SET NX`. It fails for an order that already has a state, such as `new`, and it does not cure the second fault. We also considered remembering a script's reply under an id, so that a repeat would not run at all.
That changes what EVAL means for existing programs. The example now asks LOOKUP whether the id is new, and uses the order's name as the id.
`TestTheExampleOfAScriptIsSafeToRetry` runs the page's own commands twice, with a refund in between.

## A cluster file with `format = 5`

The example was written for release 1.0.0, and a file without that line also meant format 5. Whoever copied it ran a new cluster without the safety fixes of format 6.

Reading a missing line as the newest format would have been wrong: a running cluster may use such a file, and a new binary would then raise its format in the middle of a rolling upgrade.
But `holdout format` runs only for a new cluster. It now writes the newest format into the logs' and witnesses' data directories, and the other processes learn it from them. The example has no `format` line, so it cannot go stale again.
A file that states an older format still gets it, and status then asks for `holdout finish-upgrade`. `TestTheExampleOfAClusterFileGivesTheNewestFormat` starts a cluster from the page's own text.

## Clients that retried ERR

The rule in both example clients was that only a number or a refusal is an outcome. A payment to oneself gets ERR, so it was sent again for a minute. The client then stopped, and dropped the payments behind it.
They now report it as `invalid`, and go on. Not every ERR may be treated so: a gateway that is full answers a new connection with `ERR max number of clients reached`, as Redis does, and that says nothing about the payment.

Index: commands and scripts | a script that was not safe to retry, a cluster file with an old format, and clients that retried ERR

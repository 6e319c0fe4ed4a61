# Scans and huge reads cost the next command a round trip

**Open.** Letting payments pass a SCAN or DBSIZE [gave wrong answers](bug-one-pipeline-is-refused-by-an-idle-cluster.md), and was undone.

**Who found it.** The model that fixed [pipelines with statements and scans](bug-one-pipeline-is-refused-by-an-idle-cluster.md).

**How it shows.** Every command waits for the answer to a SCAN, DBSIZE or ACCOUNTS before it, and a write waits for a read of over 4 MiB. Such a mix runs at about ten scans a second on the demo.

**Cause.** These reads cannot travel in the stream of writes, and no bookmark can date them. Waiting keeps the connection's order.

**What a fix would take.** A store would have to answer as of a place within an entry.

**Test.** `TestScansAndHugeReadsCostTheNextCommandNoRoundTrip` is expected to fail.

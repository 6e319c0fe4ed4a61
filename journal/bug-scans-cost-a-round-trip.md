# Scans and huge reads cost the next command a round trip

**Open.** No fix has been tried.

**Who found it.** The model that fixed [pipelines with statements and scans](bug-one-pipeline-is-refused-by-an-idle-cluster.md).

**How it shows.** A payment waits for the answer to an ACCOUNTS or a read of over 4 MiB before it, and a command on keys waits for a SCAN or DBSIZE. Such a mix runs at about ten scans a second on the demo.

**Cause.** These reads cannot travel in the stream of writes, and no bookmark can date them. Waiting keeps the connection's order.

**What a fix would take.** A store would have to answer as of a place within an entry.

**Test.** `TestScansAndHugeReadsCostTheNextCommandNoRoundTrip` is expected to fail.

# Scans and huge reads cost the next command a round trip

**Fixed while no key changes, and otherwise open.**

**Who found it.** The model that fixed [pipelines with statements and scans](bug-one-pipeline-is-refused-by-an-idle-cluster.md).

**How it showed.** Every command waited for the answer to a SCAN, DBSIZE or ACCOUNTS before it, and a write waits for a read of over 4 MiB. Such a mix ran at about ten scans a second on the demo, and a faster one made payments fail.

**Cause.** These reads cannot travel in the stream of writes, and no bookmark can date them. Waiting keeps the connection's order.

**What failed.** Letting payments pass a SCAN or DBSIZE [gave wrong answers](bug-one-pipeline-is-refused-by-an-idle-cluster.md), and was undone.
Having a store answer afterwards, as of the scan's place, was rejected. That place lies within an entry, and a store keeps old versions for only seconds. After a failover the scan could not be answered at all, since later commands would have run.

**Fix.** Read first, and check afterwards. From format 8, the scans that wait on a connection that writes are read ahead. In its turn each sends a command through the stream, and the later commands follow at once.
The leader confirms that no key has been written since the oldest page, and that none of the listed keys has expired. For ACCOUNTS it confirms that none has been opened. Otherwise it defers the command and all behind it, and the scan is read as before.

The first version fetched each scan by itself, which was not enough. On a small database a scan takes a page from each store, and each page is priced at 64 KiB. So equal scans now share a fetch.

| median wait, at 200 a second beside 200 payments for 10 s | each by itself | shared |
|---|---|---|
| SCAN | 0.09 s | 0.09 s |
| DBSIZE | 3.6 s, and growing | 0.12 s |
| ACCOUNTS | 6.3 s, with 867 errors | 0.09 s |

These are from `BenchmarkSharedConnection`, with the whole demo on three cores. In runs of a minute, none of its nine kinds of read had an error, nor had their mix, and the last command waited at most 0.34 s.
Another run had 100 DBSIZEs and 100 payments a second, a key written every 2 s, and two leaders killed. No reply failed or was older than an earlier one.

**Cost.** While keys keep changing, a scan that waits is fetched twice. The failed check takes the place of the scan's usual stand-in, so it adds no round trip.

**What is still open.** Any client's write of any key fails the check, so scans are as slow as before while keys are written many times a second. The same holds for ACCOUNTS while accounts are being opened.
Nothing is read ahead on a connection that only reads, nor are pages of over 2,000 keys, as in a DBSIZE of over 1,000. A write still waits for a read of over 4 MiB.
To do better, the leader would have to keep the names of the keys that were lately written, and send those of the page's range.

**Tests.** `TestAPaymentDoesNotWaitForAScanThatWasReadAhead`, `TestAScanThatWasReadAheadOfAChangeIsReadAgain`, `TestScansKeepTheirPlaceWhileKeysAreWritten` and `TestAListingIsConfirmedOnlyWhileItIsTrue`.
`TestScansAndHugeReadsCostTheNextCommandNoRoundTrip` shows a read that was not read ahead, and is expected to fail.

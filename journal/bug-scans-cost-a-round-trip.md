# Scans and huge reads cost the next command a round trip

**Payments no longer fail. The round trip remains while keys come and go, and for huge reads.**

**Who found it.** The model that fixed [pipelines with statements and scans](bug-one-pipeline-is-refused-by-an-idle-cluster.md).

**How it showed.** Every command waited for the answer to a SCAN, DBSIZE or ACCOUNTS before it, and a write waits for a read of over 4 MiB. Such a mix ran at about ten scans a second on the demo, and a faster one made payments fail.

**Cause.** These reads cannot travel in the stream of writes, and no bookmark can date them. Waiting keeps the connection's order.

**What failed.** Letting payments pass a SCAN or DBSIZE [gave wrong answers](bug-one-pipeline-is-refused-by-an-idle-cluster.md), and was undone.
Having a store answer afterwards, as of the scan's place, was rejected. That place lies within an entry, and a store keeps old versions for only seconds. After a failover the scan could not be answered at all, since later commands would have run.

**The first fix.** Read first, and check afterwards. From format 8, the scans that wait on a connection that writes are read ahead. In its turn each sends a command through the stream, and the later commands follow at once.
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

**The second fix.** Any client's write of any key failed that check. The leader now keeps the hashes of the last 8,192 keys that were written, and of as many accounts that were opened. The check names the range of hashes that its pages cover, and up to 128 of their keys. It passes if each write in that range left one of those keys alive.

Where the round trip remains, the scans now give way. If a client keeps its pace, and a scan or a huge read has waited a third of its deadline among writes, it is refused. A client that waits for its replies is only slowed, as before, and time in an outage does not count.

| 3,000 payments in 15 s, beside as many SCANs, DBSIZEs and SETs | failed payments before | after | median wait before | after |
|---|---|---|---|---|
| each SET overwrites a key | 2,474 | 0 | 9.7 s | 0.08 s |
| each SET makes a new key | 2,384 | 0 | 9.7 s | 3.4 s, and 1,728 scans were refused |

Each write of a key costs the leader 24 more bytes to store.

**What is still open.** A key that is created or deleted in the range fails the check, and so do over 8,192 writes since the page was read.
Nothing is read ahead on a connection that only reads, nor are pages of over 2,000 keys, as in a DBSIZE of over 1,000. A write still waits for a read of over 4 MiB.
To do better, the leader would have to keep and log the names of the new keys, and the gateway would have to patch its pages. That was not built. A huge read cannot be helped so, since its reply does not fit the log.

**Tests.** `TestAPaymentDoesNotWaitForAScanThatWasReadAhead`, `TestAScanThatWasReadAheadOfAChangeIsReadAgain`, `TestScansKeepTheirPlaceWhileKeysAreWritten`, `TestAScanIsRefusedBeforeTheWritesBehindItUnlessItsClientIsPatient` and `TestAListingIsConfirmedOnlyWhileItIsTrue`.
`TestScansAndHugeReadsCostTheNextCommandNoRoundTrip` shows a read that was not read ahead, and is expected to fail.

Index: availability | scans and huge reads cost the next command a round trip; open

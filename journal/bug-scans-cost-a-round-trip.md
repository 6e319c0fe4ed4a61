# Scans and huge reads cost the next command a round trip

**Payments no longer fail, and from format 10 the round trips of scans no longer add up. One scan still costs them, and so does each huge read.**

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

**What that left.** A key that was created or deleted in the range failed the check. Pages of over 2,000 keys were not read ahead, as in a DBSIZE of over 1,000.

## The third fix: revise the page

From format 10 the leader keeps the names of those writes too. It answers the check with the present state of each name in the range that was written since the oldest page, and with its own stamp. The gateway merges that into the page, drops the keys that have expired by the stamp, and renders the reply again. [HOLDS](bug-holds-are-refused-on-an-idle-cluster.md) works the same way.

The commands behind a check have run by the time that its answer comes, so a check that succeeds must be enough for an exact reply. That decided each detail:

| detail | why |
|---|---|
| The ring is rolled back with a command that is undone | An undone write only made the old check fail. It would now put a key into a reply that never existed |
| The check names the page's first 128 deadlines | Nobody may be told of an expiry before the time is proven. Without them the leader would have to wait for a proof at every check |
| A page of ACCOUNTS ends one account sooner if a new one follows its last | Its cursor is the hash of the next account, whose name the gateway does not know. To list the new one could repeat it, and to leave it out could miss it |
| The check pays for three times the changes that the last one brought, from 1 to 48 KiB | Its reply goes into the log. If that is too little, it is deferred and sent again with more, and the page is kept |

Reading afterwards and undoing the later writes would cost no round trip at all. It cannot work, since a blind SET does not know whether its key existed.

| one connection on the demo for 8 s, each after a payment | a second | refused | median payment | slowest |
|---|---|---|---|---|
| SET of a new key, and SCAN | 200 | 0 | 0.15 s | 0.51 s |
| the same with DBSIZE, from 1,600 keys to 3,200 | 200 | 0 | 0.23 s | 0.77 s |
| the same, beyond 10,000 keys | 200 | 0 | 0.25 s | 1.06 s |
| SET with a lifetime of 0.3 s, SCAN and DBSIZE | 100 | 0 | 0.29 s | 0.85 s |
| OPEN, and ACCOUNTS | 200 | 0 | 0.14 s | 0.46 s |
| SET of a new key, and DBSIZE | 1,000 | 42% | 3.6 s | 4.3 s |
| MGET of 4.5 MB | 20 | 72% | 3.4 s | 3.4 s |

Each is one run on three cores, where a payment alone takes about 0.08 s.

**Cost.** The leader copies the name of each key that is written and each account that is opened, and keeps up to 2 MiB of each kind. Each check logs the names that it brings. Pages of any COUNT are now read ahead, and one whose reply turns out to be over 128 KiB is read twice.

**What is still open.** The first scan of a run is not read ahead, and the others wait for their pages, so a payment can be two round trips late. The waits still add up if a check would bring over 48 KiB of names, if over 8,192 writes follow the page, or if a reply is over 128 KiB.
Nothing is read ahead on a connection that only reads. A write still waits for a read of over 4 MiB, whose reply does not fit the log. That could be read ahead and checked as a WATCH is, which was not built.

**Tests.** `TestAPaymentDoesNotWaitForAScanThatWasReadAhead`, `TestAScanThatWasReadAheadOfAChangeIsRevised`, `TestRevisedPagesAreThoseThatAReadAtTheirConfirmationWouldGive`, `TestRevisedPagesOfAccountsMissNoneAndRepeatNone`, `TestARevisionShowsNoUnprovenExpiry`, `TestScansKeepTheirPlaceWhileKeysAreWritten` and `TestAScanIsRefusedBeforeTheWritesBehindItUnlessItsClientIsPatient`.
`TestScansAndHugeReadsCostTheNextCommandNoRoundTrip` shows a read that was not read ahead, and is expected to fail.

Index: availability | scans and huge reads cost the next command a round trip; open, but those of scans no longer add up

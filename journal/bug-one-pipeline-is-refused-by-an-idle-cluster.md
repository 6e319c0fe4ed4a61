# An idle cluster refused most of one pipeline

**Who found it, and how it showed.** An independent model testing clients sent one pipeline of 300 payments, each followed by a statement. 350 commands failed. SCAN and DBSIZE did the same.

**Cause.** For statements it is [the round trip at each switch](bug-statements-beside-payments-miss-deadlines.md). Scans were worse: the session fetched their pages itself, and read no further command meanwhile.

**Fix.** The script's pipeline now takes 0.2 s. A scan is one request, whose steps run outside the session, and it shares the pipeline of pages with statements.
It begins once all before it have taken effect. Nothing behind it leaves until it has ended.

**What still waits.** Keys are not append-only, so no bookmark can date a scan. Every command waits for a scan before it.
Letting reads pass was rejected, since a GET could then miss a key that the SCAN before it had listed. Unless its scans can be [read ahead](bug-scans-cost-a-round-trip.md), such a mix runs at about ten scans a second on the demo, and one long pipeline of it is [slowed and not refused](bug-bulk-load-meets-its-deadline.md).

**Wrong guesses.** We let a local BALANCE pass a scan too. `TestALocalReadIsNeverBeforeWhatItsConnectionHasSeen` showed that it could then be older than the scan, so local reads wait.
At first DBSIZE still reached only 37 a second on an empty cluster, because each page was priced for 10,000 keys. It now asks for 1,000 until it has found as many, which costs a large count a round trip more.

**What it reached while payments passed scans.** In `BenchmarkSharedConnection`, 200 SCANs a second beside 200 payments waited 0.08 s in a run of 7 s. In a run of a minute that shared three cores with another loaded demo, SCAN and DBSIZE each had no error, but fell about 20 s behind.

**The first fix gave wrong answers** (scan-shows-more-than-the-read-behind-it). Commit 2ba62ea3 let commands on money, reads of postings and other scans pass a scan, because they can neither change nor see a key.
An independent model testing that fix paid and set a receipt key in one MULTI, while another client pipelined SCAN or DBSIZE and then BALANCE. In half of the pipelines the scan listed a receipt whose payment the balance lacked.
Our mistake was to ask what a command touches, though a MULTI ties keys to money. The local BALANCE above was the same fault, and we had mended only that case.
A write's reply shows a balance too, so nothing passes a scan now. A pipeline that takes commands back also no longer forgets a scan that keeps its place.
The cost is that [each scan holds up its connection for a round trip](bug-scans-cost-a-round-trip.md) again. Three tests had required a payment to pass a scan, and no longer do.

**Tests.** `TestNoReplyIsOlderThanAScanBeforeIt`, `TestEveryCommandBetweenPayments` and `TestAScanShowsTheKeysBeforeItAndNoneBehindIt`.

Index: availability | pages and scans in a pipeline of payments ran into the deadline

# A MULTI of refusals passed the limit on the log

**Found by** an independent model testing clients, on real processes.

**How it showed.** A MULTI of 10,000 refused POSTs with names of 1 KiB and memos grew each log by over 20 MiB. Another gateway's payments stalled for 0.8 to 1.8 s.

**Cause.** The details in an id's record were exempt from `MaxLogBytes`, like postings, so that no MULTI that format 6 accepted would be refused later. A refusal has no posting, but its record has the first leg's names and the memo, and the log carries it whole.

**Fix.** A refusal's record counts in full.

**Test.** `TestTheRecordsOfRefusalsCountTowardsTheLimitOfACommand`. It replaces the row for refusals in `TestPostingsDoNotCountTowardsTheLimitOfACommand`, which demanded the exemption.

**Cost.** A MULTI of thousands of refusals with long names, which used to be answered, now gets ERR and takes no effect. Postings stay exempt, as the manual says, so the same MULTI still logs more than 4 MiB if its payments succeed.

Index: availability | the names and memos of refused payments did not count as log

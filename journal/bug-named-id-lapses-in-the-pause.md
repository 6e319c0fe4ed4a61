# A lost refund could not be sent again once its original had lapsed during the pause

**Who found it.** An independent model testing the books over long times.

**How it showed.** A forced recovery lost a refund and a LATE payment, whose original and hold were near the end of `id_retention`. Those ids were forgotten before the clients resent. RESEND then answered for ever that it needed "a write that is yet to be sent again".
The runbook's remedy for that is to resend the original, which would have paid it twice.

**Cause.** Only holds were paused. The horizons of ids and postings went on.

**Fix.** Both horizons stand still from a restore or a forced recovery until expiry is resumed, as they do after a raise of the retention. A lost write ran at a horizon no earlier than the one that was kept, so all that it named is still there.
Clients are told no wider window than `id_retention`, since the pause can end at any moment. An import pauses expiry too, but has lost nothing, and forgets as before.

We did not stop the uptime instead. That would also lengthen the time for retries, but the stores' files and sums go by it, and have never seen it stand while writes go on.

**Cost.** The stores grow during the pause, as a young cluster's do.

**Tests.** `TestALostWriteCanNameAnOldIDHoweverLongThePause`. `TestEveryReceiptOfASweepTellsWhatEachALLMoved` had let an id lapse during a pause, and now resumes expiry first.

Index: the books | ids and postings went on lapsing while lost writes that named them waited to be sent again

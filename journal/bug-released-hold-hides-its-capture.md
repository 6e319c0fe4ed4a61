# LOOKUP of a released hold hid what it had paid

**How it showed.** After `HOLD h u shop 5000`, `POST c HOLD h KEEP LEGS u shop 3000` and `RELEASE h`, LOOKUP said `released` and 5000, just as if nothing had been paid. A shop that went by it would charge again. An expired or an open hold looked the same.

**Cause.** Until format 7 a hold could pay only by ending as `captured`, so the pair `captured` was given only in that state. KEEP broke that rule, and the model in the tests was written from the same table as the code.

**Fix.** Every granted hold has the pair. The record already kept the sum in every state, so holds of all releases show it, and no format is needed. The dashboard lists whatever pairs LOOKUP gives.

**Options.** A new state such as `partly captured` would break programs that know the six states. Putting the pair in one place for all states would move the pairs behind it, and scripts read pairs by their places. So it stays where it was for a captured hold, and comes last otherwise.

**Tests.** The transcript `ledger/captured.txt`, the engine's naive book, the golden clusters of every release, and the wallet's model in the independent check.

Index: replies | LOOKUP gives `captured` in every state of a hold

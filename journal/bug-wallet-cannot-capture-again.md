# The example wallet could not capture after a refusal

**Who found it.** An independent model listed it as a lead, with no script.

**How it showed.** A capture whose tip lacked funds, or whose customer was frozen, spent the id `capture:ORDER`. A capture without the tip then got IDCONFLICT, and the money stayed held for a week.

**The cause.** An order had one id for its capture, and a refusal spends an id.

**The fix.** A request numbers its `attempt`, as a refund has a name, and the id includes that number. The capture that pays ends the hold, so no second one can. The first attempt keeps its old id.

The service could instead step to the next id by itself after a refusal. That was not built, because it gives wrong answers: a late copy of a refused request could pay after its caller was told NOFUNDS, and once the first id is forgotten, a retry or a refund would not find the second.

**The test.** `TestTheWalletCapturesAgainAfterARefusal`.

**The cost.** A caller must keep the number of the attempt that paid, to refund it.

Index: availability | a refused capture left the example wallet's money held

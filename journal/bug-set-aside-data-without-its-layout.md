# Data that was set aside was refused after a change of layout

**Fixed.**

**Who found it.** An independent model that tested the operator's tools on the real programs.

**How it showed.** A site was given a second store, and the operator's cluster file was from before the partitions moved. After the four steps for going back, `holdout recover` said that 128 partitions were missing, although every store ran with its data intact.

**The cause.** A process kept only its newest layout, so the new era's replaced the last one under which the data was written. The old file gave the stores other partitions.

**The fix.** A process that leaves an era first saves its last layout of that era, as `layout-of-era-N.json`. One that starts without `layout.json` takes up the saved layout of its cluster file's era. The four steps stay as they were, and the rule is the same for every role and every kind of change.

Putting the layout into the `lost-TIME` folder would not do: the process has replaced it before it judges its data, and a process that sets nothing aside needs it too. Having `recover` count whatever a store serves would found an era whose layout does not match its stores.

**The test.** `TestGoingBackToBeforeARecoveryFindsTheLastLayoutOfThatEra`.

**The cost.** One more synced file at each process for each recovery. A process that left its era under release 1.4.0 or earlier has no such file, and needs a cluster file from after the last change.

Index: the last copy | the old era's layout was not kept with the data that a recovery set aside

# A process that missed the file admits a removed user

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** A process whose copy of the new file broke off went on admitting the removed user. So does one that got no copy.

**Cause.** Each process goes by its own file, and keeps the previous list if the file is unfit. Nothing carries a removal between processes.

**What a fix would take.** Refusing everybody after a bad copy would turn a typo into an outage, and would not help where no copy came. Removals would have to travel between processes, which is a new feature.

**Test.** `TestAProcessThatMissedTheFileRefusesARemovedUser` is expected to fail.

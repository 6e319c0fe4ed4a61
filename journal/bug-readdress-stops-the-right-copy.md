# Readdressing can take away the only right copy

**Fixed.**

**Who found it, and how it showed.** An independent model testing the guards on changes of layout ran `holdout layout readdress` on a party to a dispute. The command succeeded without a warning, and stopped the store.
At its new address the store began on an empty folder, as the manual allows. No peer may send it a disputed partition, so its site lost its vote, and only the wrong copy was left to trust. Release 1.2.0 does the same.

**Cause.** The leader counts every partition that another store serves as a spare copy, even one that the dispute withholds. `holdout site retire` asks about disputes and refuses, but readdressing does not ask.

**Fix.** The leader asks `InService.NeedsDiskOf`, and refuses to move a running store that is a party to a dispute. It also refuses a trusted store while no other trusted copy is in service, which is the same mistake one step later.
A store that is down can still be moved, since its disk may go to a new machine. The command then warns, and asks.

**What was not built.** The first test expected the planner to refuse, as it does for `site retire`. But the planner knows nothing of what runs. It would have refused a party whose machine had died, and a dispute cannot be settled for a party that cannot return.
So that test has moved to the log's package, where it runs real logs and stores.

**The same mistake elsewhere.** "Can lose" and `safe-to-stop` counted a copy that had been ruled against: see [that entry](bug-status-counts-what-cannot-serve.md).

**Tests.** `TestAPartyToADisputeIsNotReaddressed` and `TestACopyThatWasRuledAgainstIsNoSpare`. On the real programs, the running party was refused. It was then stopped, moved with its folder and trusted, and all balances were right.

**Cost.** A party must be stopped a second or two before it is moved.

Index: replies | a party to a dispute could be moved onto an empty folder

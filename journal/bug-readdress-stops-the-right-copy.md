# Readdressing can take away the only right copy

**This bug is open.**

**Who found it, and how it showed.** An independent model testing the guards on changes of layout ran `holdout layout readdress` on a party to a dispute. The command succeeded without a warning, and stopped the store.
At its new address the store began on an empty folder, as the manual allows. No peer may send it a disputed partition, so its site lost its vote, and only the wrong copy was left to trust. Release 1.2.0 does the same.

**Cause.** The leader counts every partition that another store serves as a spare copy, even one that the dispute withholds. `holdout site retire` asks about disputes and refuses, but readdressing does not ask.

**What was tried.** Nothing yet. A fix must still let an operator move a party whose host has died, together with its disk.

**Test.** `TestAPartyToADisputeIsNotReaddressed` is expected to fail.

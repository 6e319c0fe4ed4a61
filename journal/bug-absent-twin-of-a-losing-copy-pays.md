# The twin of a losing copy was away at the decision, and paid later

**Found by** an independent model testing the core, on real processes.

**How it showed.** Bad memory had raised a balance at one site, and a second site had been refilled from it. While the second was down, the others outvoted the first. The second returned, took the lead, and paid out the wrong balance.

**Cause.** A majority's ruling suspected only the copies that it had heard, and earlier suspects. An operator's `--trust` already suspected every other copy.

**Fix.** A decision suspects every copy that it has not heard. So does the discovery of a further wrong copy. Each is cleared as soon as it returns and agrees.
We thought of sparing a copy that had agreed with the majority earlier. But it may have been refilled since, and a store that is down cannot say.

**Cost.** While a site is down, a finding stays `repairing`. If that site's copy is the only one in service before it has been compared, the partition is refused until another returns or an operator trusts it.

**Test.** `TestRulingsOutlastLeadersAndAbsences` has a new case, and fails without the fix. Five of its other cases had an absent copy that went unsuspected, and now demand that it is suspected.

Index: the operator's commands | a copy of an outvoted copy was away at the decision, and later paid a wrong balance

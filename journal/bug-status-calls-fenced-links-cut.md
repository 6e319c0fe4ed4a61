# Status called sound links cut during an unfinished recovery

**Found by** an independent model testing interrupted recoveries.

**How it showed.** Status said that no answer crossed some links, and told the operator to check a network that had no fault.

**Cause.** A fenced log or witness answers no probe. Only the remedy allowed for that, and not in every case. The list of links and the concerns did not.

**Fix.** The rule is now where a link gets its state. A silent link is `unknown` if either end is suspended, is a log that heeds a fence, or is a witness while a gateway waits for a recovery. The remedy's exception for suspended hosts is gone, so it now names a real cut between two others.

**Cost.** A real cut at such a host shows only once the recovery is finished or abandoned. The metric `holdout_link_up` still says only whether probes are answered, so its alert can fire meanwhile.

**Test.** `TestTheSilenceOfAFencedHostIsNotCalledACut` fails without the fix.

Index: the operator's commands | status blamed the network for the silence of fenced hosts

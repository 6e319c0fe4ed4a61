# From far away, an upgrade was finished too soon

**Found by** an independent model testing access and keys, on real processes.

**How it showed.** From 240 ms away and with an old file, `finish-upgrade` raised the format while four processes that the file lacked still ran 1.1.0. That shut them out.

**Cause.** The command [went by the old file](bug-far-operator-skips-added-processes.md), and the leader relies on the command's check.

**Fix.** The command starts from the logs' layout, or fails. After the operator has agreed, `RaiseFormat` takes the layout from the leader, and checks its processes. So it also sees those that were added while the prompt was open. The check and the order are still two requests, so add no process of the old release while the command runs.

**Test.** `TestAFarOperatorWithAnOldFileMissesNoProcess`.

**Cost.** Two more requests.

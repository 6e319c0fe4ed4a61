# From far away, an upgrade was finished too soon

**Found by** an independent model testing access and keys, on real processes.

**How it showed.** From 240 ms away and with an old file, `finish-upgrade` raised the format while four processes that the file lacked still ran 1.1.0. That shut them out.

**Cause.** The command [went by the old file](bug-far-operator-skips-added-processes.md), and the leader relies on the command's check.

**Fix.** The command starts from the logs' layout, or fails. After the operator has agreed, `RaiseFormat` takes the layout from the leader, and checks its processes. So it also sees those that were added while the prompt was open.

The check and the order are two requests, and at first a process could be added between them. The order now lists the processes that the cluster had at the check, and the leader refuses it if there are more. The layout's version would not do, since each move of a partition raises that. A leader of 1.2.0 refuses unknown fields, so only a raise to format 8 or later has the list.

**Tests.** `TestAFarOperatorWithAnOldFileMissesNoProcess`, `TestARaiseIsRefusedIfAProcessIsAddedAfterTheCheck`.

**Cost.** Two more requests.

Index: availability | the format was raised for good while four added processes ran 1.1.0

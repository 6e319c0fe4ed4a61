# A push skipped the last machine

**Found by** an independent model testing access and keys, on real processes.

**How it showed.** The last line of `machines` had no newline. `deploy/push` exited 0, and that machine's gateway still let a removed user write.

**Cause.** The shell's `read` fails on such a line, though it fills the variables. `deploy/roll` and both loops of the deployment guide had the same fault.

**Fix.** All four loops go on while `read` has given a host.

**Test.** `TestPushAndRollReachALastMachineWithoutANewline`.

**Cost.** None.

Index: availability | without a final newline in `machines`, a removed user went on writing

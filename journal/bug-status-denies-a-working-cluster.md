# Status called a working cluster not writable

**Found by** an independent model testing access and keys, on real processes.

**How it showed.** The leader's machine missed the push of a new user. For that user, status said "NOT WRITABLE: ash leads. Start ash", while every write was acknowledged. An expired certificate at the leader does that to every user.

**Cause.** Status believed a gateway only if the leader said the same, and took a process that denied the login for a dead one.

**Fix.** If the leader that a writable gateway names denies the login, and no other log is writable, the gateway's word counts. The headline is then DEGRADED with "margin unknown", and `can_lose` is 0. Status never advises starting a process that denied the login. Its tables still show that process as down, and one concern explains why.

Believing every gateway was rejected, since a silent leader may have died a moment ago. `safe-to-stop` asks the leader itself, so it still refuses.

**Test.** `TestAProcessThatDeniesTheLoginIsNotTakenForDead`.

**Cost.** None.

Index: availability | the leader denied the login, and status advised starting it

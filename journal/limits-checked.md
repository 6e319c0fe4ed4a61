# Which of five open bugs are limits

A study of the known issues argued that five of them have no fix, because two runs look the same to the program and need different answers. Calling a bug a limit removes the pressure to fix it.
So a model that had not written those arguments read each against its test and its entry in the journal. It asked two things: whether the two runs really look the same, and whether the test shows that very case. Nothing was built for this check.

| case | the argument | verdict |
|---|---|---|
| [The balancer hides a reset](bug-balancer-hides-a-reset.md) | A killed gateway sends nothing, whether or not the command had left it | **A limit** |
| [An order outlives both its signers](bug-reset-admin-voids-the-recovery-order.md) | An order from unknown signers is what anybody can forge | **A limit** |
| [An outage bars the right copy](bug-outage-bars-the-right-copy.md#what-remains) | The entry that would show a missed write was lost with its log | **A limit** |
| [Stores share no position](bug-no-common-position.md#what-is-open) | One store has forgotten the old half of a write, and the other never saw its new half | **Still a bug,** but for a part |
| [Two damaged copies](bug-two-damaged-copies.md) | Where the bad blocks overlap, the readable bytes are the same whether or not an account was lost there | **Still a bug,** but for a part |

**The balancer.** The argument is not quite right: the kernel of a killed gateway does send a reset, and HAProxy turns it into an orderly close. `TestHAProxyPassesOnAReset` has no gateway in it, and tests only HAProxy with our configuration.
But the conclusion holds. The gateway cannot choose what a proxy tells the client, and the manual's rule is that only a reply says that a command was not run. A client that follows it counts nothing twice. Earlier releases promised more, and that promise stays withdrawn.

**The order.** `isGenuine` has only the present users and authorities to go by. `TestAnOrderOutlivesBothItsSigners` resets the admin and drops the authority, which is the cure for stolen keys. Its order is then just what the thief could sign, and heeding it would let the thief stop the cluster.
The case also needs a false `--destroyed`, which was outside the fault model already.

**The party.** In its test a forced recovery carries the peer over an entry that it never applied, and the only store that did apply it has other partitions. So no disk says whether that entry wrote to the disputed one. The entry in the known issues described only this case.

**No common position.** The argument shows that nothing can be done once the past is gone. It does not show that the past had to go. In `TestAStoreWithNoRoomForACheckpointCanBeRecovered` the store gives it up for room, and it could have stopped following its log instead.
The bound of 1 GiB on the redo log is our choice too. Those are trade-offs, so they stay a known bug with that test. The argument covers only a store whose checkpoint is damaged, or which has just been rebuilt and never had the earlier state. `TestADamagedPastIsNeverUsed` is an ordinary test of the first.

**Two damaged copies.** The argument holds for two bad blocks that overlap and are both older than the lower copy's position, and for ids if neither copy knows its losses. `TestWhatMayBeLostInBothCopiesIsNotPatchedOver` is an ordinary test of such a refusal.
But none of the three cases of `TestCopiesThatHaveEverythingBetweenThemButCannotShowIt` is of that kind. They are a bad block in the first later flush, one copy alone that does not know its losses, and a lost MANIFEST. The bug's own entry says that each could be mended, so the test stays a known bug.

Neither of the two bugs that stay loses data or answers wrongly: the stores refuse, and delete nothing.

Index: availability | three cases that became limits of the fault model, and two whose proofs do not cover their tests

# Leads on changes of layout

Independent models suspected these, by reading or for want of time. Only one led to a change in the code.

**Retiring the last entry point that lives.** While its gateway runs, the leader refuses (`TestTheLastLiveGatewayStaysInTheLayout`). With no gateway, the command warns that no witness is left, and goes ahead.
The witness stays in the layout until it has helped to unseat itself, so the last site keeps a quorum (`TestRetiringTheLastLiveWitnessLeavesAQuorum`).

**`Network.Reset` might cost a peer its reminder of the layout.** It does forget that its lane was ever connected. But each lane has its own sender, a log resets only the lane of entries, and reminders follow the control lane (`TestAResetOfTheBulkLaneCostsNoReminder`).

**A dead log cannot be readdressed while its site has the only copies.** This is true on the real programs. With chi's store and ash's log dead, the command says that nothing was changed, since a change of layout is a write.
The guard on needed processes is not the cause. Ash's stores stand still without their log, so the cluster is not writable, and the leader cannot fetch the layout's own record.
Changing a layout without a write would be a new feature. The manual's way for the last voter's log works here too: stop every process, edit the addresses, and start each on its own folder.

That needs the log's folder. With an empty one, the log began at the leader's newest entry, and the store was left behind it, although chi's log was being kept for chi's own store. Writes then waited for chi's store, and status said so.
That is the loss of a disk at each of the last two sites. It was a bug, and [is fixed](bug-emptied-log-strands-the-only-copy.md).

**The runbook had no row for full stores.** The table under HoldoutNotWritable now has one.

Index: availability | suspected faults in changes of layout, and what became of each

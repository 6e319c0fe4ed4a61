# One bit in an old segment discarded the only log

**How it showed.** In the case `old-segment-kills-last-site`, a bit changed in entries that the stores had flushed long before. The last site moved its whole log aside, and never served again. If a returning site had the entries read, the process first stopped.

**The cause.** Any damage was taken for a lost vote or acknowledgement.

**The fix.** Every record repeats the state and names the position that it follows. So the log opens behind the last damaged record, in any segment, if all that it loses was applied: that is what a trim could have done. A lost header's salt is worked out from the first record. No file is moved, so a good copy can be put back, and the ordinary trim removes them once the stores are past. A read that meets such damage has the log begin behind it, and stops nothing.

Two siblings were mended with it. A record of the log, or a witness's slot, that passes its checksum and does not decode was taken for damage or an empty disk; now the process refuses to start. And four errors advised emptying a folder, which may hold the last copy; none does now.

**The tests.** `TestDamageToAppliedEntriesCostsOnlyWhatATrimWould` flips, cuts and removes each segment. Also `TestAnyHistoryWithDamageIsRefusedOrRight`, `TestAReadThatFindsAnAppliedEntryDamagedStopsNothing`, `TestTheLastSiteOutlivesDamageToEntriesThatItsStoresHave`, and the seeds of `FuzzOpen` and `FuzzStateFile`.

**The cost.** A site that is behind the damage is rebuilt, and cannot catch up from this log. If that is a store of the last site, an operator must [go on from the stores](../docs/runbooks.md#a-damaged-last-copy). Damage to the last record, or to an entry that was not yet applied, still has the log moved aside.

**What was not done.** Skipping whole segments was tried first. It does nothing for a log whose only segment is the last, and gives up entries that a store may need. And a log that went on writing to a damaged segment was lost to a second fault there, so it now begins a new one.

## The attempt to break it

An independent review ran 50,000 random histories of writes, trims and reused files, with up to eight kills each and up to three harms at each. It found two holes, and none once they were mended.

- **A voter lost acknowledged entries and a vote.** Any seal fits some salt. With the header and the first seal of the last segment both damaged, the log worked out a wrong salt, saw no later record, and opened. A second seal must now bear the salt out. `TestADamagedSealGivesNoSalt` shows it.
- **A panic at every start.** A log that has lost its oldest segments looks trimmed. If they held entries that were not yet applied, the voting core panicked. Such a log is now moved aside. `TestALogThatHasLostItsOldestSegmentAndUnappliedEntriesIsSetAside` shows it.

Release 1.0.0 has no salvage. After a rollback it moves aside a log that still has a damaged segment; that was read, and not run.

A second review read both mends, and found no hole. No intact log is moved aside by the second: both releases trim only up to the applied index that is synced.

Index: the last copy | one bit in an old segment discarded the only log

# Copies took the last room from payments, and status gave no warning

**Found by** a model that ran [trials at the peak](slow-parts-at-the-peak.md) on disks of 8 GiB.

**How it showed.** Four sites returned while the last site's disks were two thirds full. Writes were refused on and off, for up to 8 s at a time, and the copies went on. In one run status had given no warning.

**Cause.** Status named a store only once it was short of space, which at the last site is the moment when writes are refused.
A copy takes no room at its source, except through its views. Each lasted 15 s, and kept every file that a merge or a compaction replaced meanwhile. We found that by reading, and a test shows it. How much of the trial's shortage it made is not known.
The rest is the set-up: on 8 GiB the reserve and the headroom take 1.8, and the redo log grows and shrinks by a flush's worth.

**Fix.** A store is [running low](../internal/wire/messages.go) while its room is under twice the headroom, or under the headroom and a tenth of its data. Status then warns, and its copies take a new view every second.
Stopping the copies would free no more than that, and would keep the cluster at one site.

**Cost.** Views are opened 15 times as often at such a store. No format changed.

**What remains.** A backup still keeps its view until the disk is nearly full, since giving that up fails the backup. A receiver that stops reading keeps its source's view for up to 30 s. The trial has not been repeated.

**Tests.** `TestASourceThatRunsLowOnRoomKeepsNoReplacedFileForACopy`, and a case of `TestWhatTheOperatorIsTold`.

Index: availability | a copy's views kept replaced files while payments were refused; status now warns beforehand

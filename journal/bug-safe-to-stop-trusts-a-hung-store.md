# safe-to-stop allowed stopping the only store that kept up

**Who found it.** An independent model testing the operator's tools beside hung disks.

**How it showed.** One of two copies had syncs that hung, and was passed over. `safe-to-stop` said that the other might be stopped, and all writes then stopped until it was back. A drain went through too, and so did a retirement, which cannot be undone. Status said at the same time that writes needed that copy.

**Cause.** A store that is passed over was left out of the copies that can take writes. But the check consulted that set only for partitions on a full disk.

**Fix.** It consults it for partitions on a store that is passed over too, with an error of its own. A drain or a retirement asks the same question.

**Cost.** A drain is refused for as long as the only other copy is behind.

**Test.** `TestAStoreThatIsPassedOverIsNoSpare`.

Index: the operator's commands | safe-to-stop and drain could leave writes with only a store whose disk hung

# `recover` called the old voters fenced, and they were not

**How it showed.** The voters had dropped a site, which came back on an empty or old disk beside the survivors. `recover` counted it, and said that the voters "are fenced". They started again, and the same money was paid on both sides.

**Cause.** Every host that answered counted, though one that has lost its disk has forgotten the changes that it agreed to.

**Fix.** A host counts only if it names a voting set and is no suspect. And "fenced" is said only if it holds after any one more disk has gone back. The other verdicts name the hosts that they rest on, and each says to switch the voters off.

**Tests.** `TestTheVotersAreCalledFencedOnlyIfNoOneDiskCanUndoThat`.

**Cost.** "Fenced" is said less often. In format 6 it allows for the fact that a host on an old disk [is a suspect](bug-fenced-voters-revive.md).

## The attempt to break it

An independent review read the verdicts, and found no false one. It said "are fenced" with three witnesses that had run on, and stopped saying so once they had restarted.

Index: the operator's commands | `recover` called the old voters fenced, and both sides paid

# A store that could never catch up hid the remedy

**How it showed.** At two sites one log died, and its stores ran on. Then a store of the other site died. Writes hung, and status said that all that is needed runs.

**Cause.** The routes took any store that reports for a current copy, so the leader called itself writable, and waited for that store for ever.

**Fix.** Another site's store that lacks an entry released over 5 s ago is no copy, and the usual refusal names the store to start.
That goes by the log's own position. To compare stores with each other would miss the case in which the log has restarted, and has never heard the dead store.

**Test.** `TestAStoreThatCannotCatchUpIsNoCopy`.

**Cost.** While the only copy of a partition is that far behind, writes are refused where they used to wait.

## The attempt to break it

An independent review read the change, and found no fault. It ran no variation.

A later review took the rule out, and its test failed.

Index: availability | a store that could never catch up passed for a copy, and hid the remedy

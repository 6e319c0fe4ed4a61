# One huge write stops all writes while it crosses a thin link

**Open.**

**How it showed.** An independent review worked it out from the code, and a second showed it in the voting simulator. One voter of five has links of 2 Mbit/s, the leader takes one write of 4 MB, and another site dies.
Writes have not resumed 10 s later, which breaks promise 5. With a write of 1 MB they have. The death adds nothing to the cause: 4 MiB need 17 s on that link. No answer is wrong.

**Cause.** It is a cost of [the fix for floods](bug-flood-costs-copies.md). A write is one entry. Promise 1 needs every voter to have a released entry within the lag bound, so one that is larger than any one value
is released only once every voter that is worth waiting for has it. All later writes are behind it.

**Why it is open.** No fix has been tried. Releasing it sooner would break promise 1, and dropping the voter would let one client cost a copy, which was the worse bug.
What is left is to refuse a write that the thinnest voter's link cannot carry in a few seconds, which needs that link's limit before it has been filled, or [to cut the write into several entries](bug-neighbour-latency.md).

**Test.** `TestWritesResumeWhileAHugeOneCrossesAThinLink` is expected to fail.

## The attempt to break it

There is no fix to break.

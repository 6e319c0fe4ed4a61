# MULTIs of COMMAND killed a gateway

**How it showed.** Six connections, each with 9,900 COMMAND in a MULTI, took a gateway past 2.5 GiB at EXEC.

**Cause.** A reply that the gateway makes itself is queued encoded, and was counted so. EXEC decodes them all, and an item of one byte then takes 64.

**Fix.** Such a reply counts 64 bytes more for each item: towards the MULTI's size, the gateway's memory for open MULTIs, and the price of the EXEC. COMMAND INFO shares its descriptions.
Replies that wait for a slow client had the same fault, by a factor of six, as for a BALANCE of 10,000 accounts. They count their items too. A packed command of many empty arguments kept four times its size, and no longer does.
And CONFIG GET made 40 bytes of garbage for each byte of a pattern, for each setting; it now reads only as much as the name can use.

**Tests.** `TestUnreadRepliesCountTheirItems`, `TestAMULTICountsTheRepliesThatItWillDecode`, and the constants in `TestNoCommandAllocatesMuchMoreThanItIsCharged`.

**Cost.** A MULTI holds about a thousand COMMAND, and some seventy if it also writes.

## The attempt to break it

An independent review sent MULTIs of 60 ECHOs of 1 MiB on 100 connections, from one host and from two. The gateway peaked at 748 MiB.

Index: commands and scripts | local replies in a MULTI were counted at a tenth of their memory

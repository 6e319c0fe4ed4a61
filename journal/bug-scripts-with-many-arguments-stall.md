# Scripts' arguments stalled the executor

**How it showed.** Beside a MULTI of 600 scripts with 30,000 empty arguments each, a client of another gateway waited 0.6 s.

**Cause.** An empty argument was charged one byte, and each script unpacked its arguments before it saw that the budget was spent.

**Fix.** An argument costs 16, so the gateway refuses that MULTI by itself. The budget is checked before unpacking.

**Tests.** `TestTheArgumentsOfScriptsAreCharged`.

**Cost.** Nothing for a MULTI that could have run: its budget allows for 65,536 arguments in all.

## The attempt to break it

An independent review read the charge and its place before the unpacking, and found nothing. It ran no new case.

Index: commands and scripts | an empty argument cost one byte

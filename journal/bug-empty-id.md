# Payments without an id passed for repeats

**How it showed.** Some client libraries send a missing value as the empty string. Two payments of 100 with that id were both answered 900, and only one was made.
The store did what it promised, since the empty string was an id like any other. But no application means that.

**Options.**

- *Refuse it when the gateway parses the command.* That is the cheapest. But a hold that 1.1.0 granted under the empty id could then never be settled, and a retry across the upgrade would get ERR for a payment that was made.
- *Refuse it when the command runs, unless the id is remembered.* Chosen. It is one test in `machine.execute`, so it covers MULTI and scripts, and any later command that has an id.

A refusal writes nothing, so the rule needs no new format. It holds as soon as the leader runs the new release.

**A relative.** RELEASE of a mistyped id answers 0 and records `released`, to bar a HOLD that comes late. LOOKUP then read as if a hold had been released, but for the missing `amount`. It now adds `hold` = `none`.

**Tests.** `TestAnEmptyIDIsRefusedUnlessItIsRemembered`, and `testdata/money/holds.txt` in the engine.

Index: replies | payments without an id passed for repeats of the first

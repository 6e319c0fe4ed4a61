# The engine's records have a package of their own

`internal/engine` had 51 source files, and a package may have 35. Stores, backups and gateways also imported the whole machine to ask what a record is.

## What moved

Everything that is no method of the machine and needs none of its state: the records (`schema`), the clocks (`logclock`), the entry (`logentry`), its unfinished writes (`writeset`),
replies from pages (`paging`), the records that a command reaches (`reach`), and two small structures (`keyset`, `arena`). Each record's encoder went beside its decoder.
A program moved the declarations by their types, and reported every reference that would have led back into the engine.

## What did not

- **Money, keys and scripts as packages.** They are all methods of one machine, and share its overlay, meter and savepoints. Apart they would need an interface on the payments' path.
- **The table and the preparation.** The executor reads their lists directly, for speed.
- **The meter.** All its fields would have been exported, so its package would have hidden nothing.
- **The tests.** Nearly all drive the records through commands, and stay with the engine.

The price is that the fields of a record are exported. The ten types in the engine's own signatures keep their names there as aliases.

## Speed

Fifty alternate runs of `BenchmarkRights` on a busy machine gave medians of 1.38 µs for a transfer before and 1.53 µs after, which looked like a loss. But the disassembly of a payment's functions has the same length
and the same calls in both. Another 120 runs each gave 1.68 and 1.66 µs.

Index: running it, and changing it | which parts left the engine, and why the rest stays together

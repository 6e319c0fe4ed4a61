# Readers that one payroll woke delayed another host's payments by seconds

**Who found it.** An independent model testing the clients' commands.

**How it showed.** A payment of 9,999 legs woke 2,000 readers in XREAD BLOCK. Another host's lone payment then waited 4 to 8 s, on two cores.

**Cause.** A reader renders its reply from the cache, and pays only afterwards. So dozens of them were rendering megabytes at once, and each step of the payment waited behind them for a core.

**Fix.** Replies of over 64 KiB take turns to be rendered, on at most half of the cores. The wait for a turn does not use up a reader's patience with the cache.

| on two cores, one run each | longest payment | readers answered | the gateway's peak |
|---|---|---|---|
| before | 6.44 s | 1,997 in 17.4 s | 1,534 MiB |
| memory reserved before the turn | 0.11 s | 250, and 1,750 were refused | 318 MiB |
| memory reserved in the turn | 0.08 s | 2,000 in 11.0 s | 294 MiB |

The second row is commit 5ae74bec. It lost because those that waited used up the memory.

**Cost.** Many readers of large replies cannot use the other half of an idle gateway's cores. That was not measured. Payments and small replies cost the same.

**Test.** `TestReadersThatAPayrollWakesTakeTurnsToRender` fails without the fix.

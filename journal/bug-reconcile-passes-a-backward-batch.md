# A reconciliation passes when every payment went backward

**Open.** No fix has been tried.

**Who found it.** The model that fixed [single backward payments](bug-reconcile-passes-a-backward-payment.md) noted it, and an independent model testing that fix showed it on real processes.

**How it shows.** Payer and payee were swapped in all three top-ups of a file. `holdout reconcile --account visa` printed the direction and exited with 0.

**Cause.** The direction is taken from the ledger that is being checked, because the file names no accounts.

**What a fix would take.** The operator would have to state the direction. A required flag breaks existing commands, and an optional one leaves the default unsafe.

**Test.** `TestAFileWhosePaymentsAllWentBackwardDoesNotPass` is expected to fail.

# A reconciliation passed when every payment went backward

**Who found it.** The model that fixed [single backward payments](bug-reconcile-passes-a-backward-payment.md) noted it, and an independent model testing that fix showed it on real processes.

**How it showed.** Payer and payee were swapped in all three top-ups of a file. `holdout reconcile --account visa` printed the direction and exited with 0.

**Cause.** The direction was taken from the ledger that was being checked, because the file names no accounts.

**Fix.** `--account` needs `--direction in` or `--direction out`. The vote among the payments is gone, and with it one pass over the work directory.

We looked for a default that would keep existing commands working, and ruled these out on paper:

| default | why not |
|---|---|
| The majority, unless the flag is given | The default stays unsafe |
| Always `in`, or always `out` | It passes the backward batch of a processor, or that of a shop |
| `out` for an UNLIMITED account, and `in` for any other | This fits the manual's examples. But the account in the tester's case was funded in advance, so its backward batch would still pass. So would a bank's file of payouts |

In the tester's case both accounts were opened alike. The ledger is then the same as that of a right file for a shop, so no rule that sees only the file and the ledger can tell them apart.

**Test.** `TestAFileWhosePaymentsAllWentBackwardDoesNotPass`.

**Cost.** Every command with `--account` needs the new flag. Until it has that, it fails at once and says so.

Index: availability | a reconciliation passed when every payment went backward

# Reconcile cannot read prose

This is a stated limit, and `TestProseThatContradictsTheLedgerIsSeen` shows it. [An independent test](independent-test-of-the-books.md) left three places in which a file could contradict the ledger and pass. Each was narrowed by a rule, and none can be closed without a flag for ordinary files.

| place | now read or refused | a wrong file that still passes | a right file of the same form |
|---|---|---|---|
| a note | a known status within it, as in `Card declined`, if the amount is positive and no column gives statuses or types | `never arrived` | `birthday present` |
| a title | a common currency's name, as in `Canadian dollars account`, unless it begins a proper name | `Euro Savings` | `Euro Car Parts` |
| the name of the amounts | a currency's name, or an abbreviation: up to three letters, or four capitals | `Satoshi` | `Summa` |

The only complete rule is to refuse every note, every title and every unknown name. Nearly every file would then need `--ignore-column` or `--ignore-units`, and those flags also switch off the checks that work. So titles are printed, and the manual says what is not read.

A refund's note is not searched, because `Order cancelled` is an ordinary reason for one. Nor is the note of a row whose status has its own column, as with `First try failed` beside `paid`.

A wrong `--whole-rows` is a limit of the same kind: a short row with a stray separator has the bytes of a right row. `TestAShortRowThatIsSaidToBeWholeIsSeen` shows it.

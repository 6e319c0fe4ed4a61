# Reconcile passes only what it has understood

[A later test](independent-test-of-the-books.md) changed how units are read from titles and names, and closed other ways in which a wrong file passed.

## The problem

`holdout reconcile` read two columns of a file, and judged everything else by its looks. Five files of patterns, 374 lines in all, decided whether a cell was a date, a reference, a caption or half an amount. Nine entries of this journal each added a pattern, and two bugs were still open: `z,12:50 kr` above the header passed as a title, and so did `z,Smith, Ann,,700`.

An independent model then tried processors' layouts on the real programs. A file with 120 yen passed against 120 dollars, because the currency stood in a column of its own. Right files from Stripe and Adyen could not be read with any flags. Reading the code showed the rest of that kind: a row marked `failed` or `debit` matched a payment just as well.

## Columns

| option | why it lost, or won |
|---|---|
| Refuse a list of alarming names, such as `status` and `currency` | Every name that the list lacks is a wrong answer: `S/H`, `Zustand`, `x` |
| Judge a column by its cells | Two rows cannot show whether `H` is an initial or a direction. Numbers are not harmless either: `392` is the yen, `05` a declined card, and a date under `reversed_at` is a status |
| Refuse every further column until a flag names it | It is safe, but it breaks nearly every file that worked, for a date or a note |
| **Pass a list of harmless names, read the common names of currencies and statuses, and refuse the rest** | A gap in a list costs the user a flag, and never a wrong answer |

Only the first of the four can be wrong in silence, and none but the last was built. A harmless column whose cell is nothing but `FAILED` or `JPY` is refused too. A status in the middle of a note is not seen.

Three first ideas were wrong, and were dropped on paper.

- *Skip `failed` and `voided` rows unasked.* Some files list a sale, and then its voiding under the same id. Skipping the second row would pass a payment that was undone. So the user must give `--skip`.
- *Take `credit` for money received.* A card processor means a refund by it.
- *Take `payment` and `deposit` both for the usual way.* In a bank's file they are opposites. A column may now use only one such word unexplained.

A currency can only be compared with an asset that is named for one. Euros used to match an asset called `BTC`, since that is no ISO 4217 code. Such an asset now needs `--asset-currency`. So does a header such as `Amount (kr)`, which the first version of these rules passed, because it looked only for currencies that it knew. Likewise `--decimals 2` made 120 yen match 12,000, so a currency with other decimal places needs its own.

## Processors

A report that is known by its header stands for a set of flags, and is otherwise treated like any file. Adyen's columns and types were checked against [its description of the report](https://docs.adyen.com/developers/reporting/settlement-detail-report/settlement-detail-report-structure), and Stripe's against excerpts of [its reporting categories](https://docs.stripe.com/reports/reporting-categories) and the headers in public importers' tests. No real export was at hand.

Those pages showed what a made-up sample had hidden. Adyen's `Merchant Reference` is that of the payment in a refund's row too, so a right file repeats ids. Refunds therefore have a record of their own for each id, and meet the ledger's postings by the id that those refund. Stripe lists a partial capture as the whole amount and a reversal, which are summed.

## Titles

A prototype made every title need `--header-line`. That is simplest, but a title is the commonest thing that a spreadsheet adds. The rule is now that a line could be a payment if it has cells for both columns, and a numeral in the amounts' column or after it, under any of the four separators. Nothing around the numeral is looked at, so `Printed,2027-01-08` above `id,amount` needs the flag. Every title is printed.

## Shifted rows

The prototype also asked for `--whole-rows` whenever a numeral followed the amount, which is true of most real files. But a stray separator moves every later cell, so it is harmless wherever a cell that is checked moves too: the id, a currency or a status. That leaves two cases, and only they need the flag.

- An unchecked column stands just before the amount, and a numeral follows it.
- The separator is a comma, the next cell begins with a numeral, and the amount does not end with a point and cents.

One pattern remains: a cell that is a whole date with its year is not taken for the real amount, and in a column of dates not for half a cell. Without it, `id,amount,date` would need the flag.

The old tests were run on the new code before they were rewritten. Every file that they refused is still refused, and so are all eight files of the two known bugs. Many of their right files now need a flag, and those with a number after the amount in a row of another width than the header must be edited.

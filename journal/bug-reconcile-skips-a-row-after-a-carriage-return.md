# A reconciliation skipped a payment after a lone carriage return

**Who found it.** An independent model testing backups, as a lead that we repeated.

**How it showed.** One short row ended with a carriage return alone. The next row was a payment that the ledger lacked, and the file passed.

**Cause.** Go's CSV reader ends rows only at line feeds, so it read both rows as one, which fitted the header's width. Only the lines up to the header were checked for such line ends.

**Fix.** A carriage return outside quotes is refused if text follows it. The check reads the file's bytes, because cells show neither whether they were quoted nor the white space that began them. A separator may still follow, as when a script has added a column to a file from Windows, but only if the first column has the ids or the amounts. Otherwise it could begin a payment.

**Test.** `TestACarriageReturnHidesNoPayment`.

**Cost.** A note with a carriage return inside it must be in quotes.

Index: availability | a reconciliation skipped a payment after a lone carriage return

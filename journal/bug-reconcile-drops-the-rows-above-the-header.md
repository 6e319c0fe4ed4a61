# Payments above the header were taken for titles

**Who found it.** An independent model testing the operator's tools.

**How it showed.** A file was sorted together with its header, which put `chargeback-1,5000` above `id,amount`. The ledger lacked that chargeback, and the file passed.

**The cause.** Every line before the header was skipped unread.

**The fix.** Those lines are divided as the header is. One that has something like an amount in the amounts' column stops the command, unless it is a total.
That test is looser than the parser on purpose: with the parser's own, `50¢` would again have passed for a title. We did not read such lines as payments, since `Merchant,4242` is a title.

**The test** is `TestAPaymentAboveTheHeaderIsNoTitle`.

**The cost.** A title such as `Merchant,4242` must be removed, if its number stands in the amounts' column.

Index: availability | payments above a file's header were taken for titles

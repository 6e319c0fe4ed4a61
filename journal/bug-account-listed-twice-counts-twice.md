# An account that was listed twice counted twice

**Who found it.** An independent model, by reading.

**How it showed.** In a test whose ledger repeats some names, the replay gave their rows twice. An audit then failed sound books, or passed with too high a sum if the account had no postings.

**Cause.** ACCOUNTS may list an account twice, as its manual says, and the replay assumed that it does not. A cursor is 53 bits of a name's hash. So this takes two names with the same bits at the end of a page, and a store that has to find its place again. We have not seen it on a real cluster.

**Fix.** The work directory notes each account that has been counted.

**Test.** `TestAnAccountThatIsListedTwiceCountsOnce`.

**Cost.** One more record is written for each account. On three shared cores, `BenchmarkListingAMillionAccounts` took 3.2 to 3.4 s before, and 4.1 to 5.9 s after, in three runs each.

## Two leads from the same reading that were no bugs

| lead | verdict |
|---|---|
| `reconcile` with ids in base 64 | It takes a file's ids as they are, and only its report encodes them. An id that is not UTF-8 is therefore reported as extra, and is never matched wrongly: see `TestAnIDInBase64IsNotTakenForAnother`. Decoding would misread a processor's id that begins with `base64:`, so it would need a new option |
| `reconcile` with a refund of a payment from before an upgrade | The ledger refuses such a REFUND with NOORIGINAL, which the tests in `lab/upgrades` check. The money goes back by a plain transfer. With `--account` that matches a negative amount, as in `TestAFileOfChargebacksAgrees`. Without, it is reported as different |

Index: availability | an export of balances could have an account twice; two leads on `reconcile` that were no bugs

# A reconciliation asked for quotes that were already there

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing the latest fixes.

**How it showed.** With `--decimals 0`, the right row `"a","1250","7-Eleven",` was refused, and the error asked for quotes.

**Cause.** The check of rows with a surplus cell ignored quotes. That showed once d6f731a3 looked for a decimal comma among whole amounts, to catch `12,50 Kč`. That commit also loosened the test of `7-Eleven`, which had caught the regression.

**Fix.** A separator beside a quoted cell cannot have split anything, and both checks of rows know it. `looseSeparators` reads the row's bytes, since the CSV reader's positions do not show whether a last cell is quoted. Among whole amounts, a number that a hyphen joins to a word is no fraction, so the unquoted row passes again too.

**Tests.** `TestACellInQuotesIsNoPartOfAnother`. `TestANoteThatCannotContinueTheAmountMayBeginWithANumber` has its original case back.

**Cost.** One more pass over each row's bytes.

Index: availability | a reconciliation asked for quotes that were already there

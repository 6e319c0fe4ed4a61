# An audit failed at an account that a forced recovery had given up

**Who found it.** An independent model testing backups.

**How it showed.** A forced recovery fell between an audit's ACCOUNTS and its ACCOUNT, and gave up the OPEN of a listed account. The audit exited 1 on sound books.

**Cause.** A listed account that did not exist was always an error.

**Fix.** The page is read again, so the case is the same as a recovery just before the page. A listing that is wrong three times is still an error. Beginning the whole job anew would have repeated a long audit 20 times before it reported a listing that is really wrong.

**Test.** `TestAPageIsReadAgainIfAnAccountWasGivenUp`.

**Cost.** None.

Index: availability | an audit failed at an account that a forced recovery had given up

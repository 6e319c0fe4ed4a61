# The examples changed an id

**Found by** an independent model testing clients and access, on real processes.

**How it showed.** The Go example paid the first line of a file twice when that line was sent again. The Node example reported `müller-1` and `möller-1` of a Latin-1 file as posted, and paid one.

**Cause.** Go kept the file's byte order mark in the first id. Node decodes each byte that is no UTF-8 as U+FFFD. The wallet had the second fault too: `encoding/json` does the same, also with a lone surrogate such as `\ud800`.

**Fix.** Both clients drop a leading byte order mark. They stop at a line that is no UTF-8, or has U+FFFD, a later mark or U+0085. Go and JavaScript disagree on whether those last two are spaces. The wallet answers 400 if a name has U+FFFD once it is decoded.

Passing the bytes through would keep the two ids apart. But the same file, saved again as UTF-8, would then pay again.

**Tests.** `keepIDsAsTheyAre` in `TestExamplesInGo` and `TestExamplesInNode`, and `TestTheWalletCapturesAgainAfterARefusal`.

**Cost.** The Go example no longer takes Latin-1.

Index: availability | a byte order mark made an example pay twice, and two ids that were no UTF-8 became one

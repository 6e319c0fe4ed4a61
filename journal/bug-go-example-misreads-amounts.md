# The Go example misread amounts

**How it showed** (the case `go-example-misreads-amounts`). The Go example paid 64 for `0100`, 2 for `2,500`, 12 for `12.50` and 1 for `1e3`.

**The cause.** `fmt.Sscan` reads octal and stops at the first odd character, and its error was ignored. The siblings: the Go example ended in silence at a line that was too long, and the Node example ignored further fields, and left a connection open after a timeout.

**The fix.** Both take a number in its one plain spelling, and refuse any other line.

**Tests.** `TestExamplesInGo`, `TestExamplesInNode`.

**The cost.** Nothing.

**Attempts that failed.** None.

## The attempt to break it

An independent review read both examples' parsing, and found no spelling of an amount that is misread.

A later review let the Go example read octal again, and its test failed.

Index: replies | the Go example paid 64 for 0100

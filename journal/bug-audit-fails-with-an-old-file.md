# An audit failed with an old cluster file

**Who found it.** An independent model testing the operator's tools.

**How it showed.** After every gateway had been replaced, `holdout status` worked with the old file, as the manual promises. `holdout audit` failed.

**Cause.** Audits, exports and reconciliations dialled only the file's gateways.

**Fix.** Once all of those have failed, they ask the logs for the layout. Asking first would delay every run on a machine that cannot reach the admin ports. Gateways that were named with `--gateway` are never replaced.

**Test.** `TestGatewaysThatReplacedTheKnownOnesAreFound`.

**Cost.** None while a known gateway answers. A user who may not read the layout, or cannot reach a log, still needs a current file.

Index: availability | an audit failed with an old cluster file

# An audit with an old file looked for gateways only once

**Who found it.** An independent model testing backups.

**How it showed.** An audit with an old cluster file began while the only log restarted, which took 8 s. It failed a minute later.

**Cause.** [The last fix](bug-audit-fails-with-an-old-file.md) asked the logs once, even if none answered. A gateway that was replaced later in a long job was never found either.

**Fix.** It asks whenever the known gateways have failed, with 5 s between searches.

**Test.** `TestASearchThatFoundNoGatewayIsRepeated`.

**Cost.** None while a known gateway answers.

Index: availability | an audit with an old file looked for gateways only once

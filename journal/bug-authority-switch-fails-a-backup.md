# A change of the authority failed a running backup

**Who found it.** An independent model saw it once. We repeated it on a demo with keys.

**How it showed.** A backup began before `holdout authority add`, and failed after `holdout authority switch`.

**Cause.** A command read `authority.crt` only when it started, but makes a new connection for each request. It took the stores' new certificates for another cluster's.

**Fix.** Every admin command reads that file anew for each connection.

**Test.** `TestACommandOutlastsAChangeOfTheAuthority`.

**Cost.** One small file is read for each request.

**What we left.** An export, an audit or a reconciliation keeps its connection, so a switch alone does not disturb it. If it must connect again, it fails after a minute, and goes on from its checkpoint when it is run again.

Index: availability | a change of the authority failed a running backup

# A connection without a login can fill a gateway's cores

**Found by** an independent model testing clients and connectors.

**How it showed.** Sixteen TLS connections never logged in, and sent empty lines. The gateway read them for as long as they sent, with all its cores, and the payments of a user who had logged in slowed down. Empty arrays, and one command that never ends, did the same. It showed in ten runs of ten.
Such a connection should be closed after 256 commands of 8 KiB. It gets no access to data.

**Cause.** The limit counts commands. `resp.Reader` skips empty ones, and discards an overlong one, without returning to the session that counts. Nothing counts the bytes.

**Still open.** No fix has been tried. The likely one counts the bytes beneath TLS until the login, and closes the connection at the limit. The peer and admin ports have not been tried.

**Test.** `TestAConnectionWithoutALoginIsClosedAtItsLimitOfBytes` is expected to fail.

Index: security | nothing counts the bytes that a connection sends before its login; open

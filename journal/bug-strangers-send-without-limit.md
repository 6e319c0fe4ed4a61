# A connection without a login could fill a gateway's cores

**Found by** an independent model testing clients and connectors.

**How it showed.** Sixteen TLS connections never logged in, and sent empty lines. The gateway read them for as long as they sent, with all its cores, and the payments of a user who had logged in slowed down. Empty arrays, and one command that never ends, did the same. It showed in ten runs of ten.
Such a connection should be closed after 256 commands of 8 KiB. It gets no access to data.

**Cause.** The limit counted commands. `resp.Reader` skips empty ones, and discards an overlong one, without returning to the session that counts. Nothing counted the bytes.

**Fix.** `preauth.Pending` counts the bytes beneath TLS until the login, for all three kinds of port, and closes the connection at 2 MiB and 32 KiB. That includes what a gateway swallows while it hangs up.

| option | |
|---|---|
| only close at 2 MiB | A stranger comes again at once, and a port allows 1,000 handshakes a second. That is 2 GiB a second, so the cores stay full. Not built |
| close at 64 KiB | It needs no rate, but a client that pipelines some commands before its AUTH would be cut off, where the manual allows it 2 MiB. Not built |
| **close at 2 MiB, and share one rate** | Past their first 32 KiB, all strangers at a port share 2 MiB a second, and one that would wait over a second is closed. A handshake and a login fit the free part, so no flood delays them here. Chosen |

**The other ports.** A peer's port already read only a handshake and a greeting of 4 KiB, within a deadline. An admin port answers a stranger four times a second, but two answers skipped that turn: the one to `OPTIONS *`, which `net/http` gives by itself, and the refusal of another origin. The first now takes a turn, and the second ends the connection.

**HTTP.** A gateway refused a request by its first line or its Host header. One with an unusual target and no Host could still have its body run. It now also refuses Content-Length and Transfer-Encoding, without which a request has no body.

**Tests.** `TestAConnectionWithoutALoginIsClosedAtItsLimitOfBytes`, `TestAConnectionIsClosedAtItsLimitUnlessItProvesItself`, `TestStrangersWhoComeAgainShareOneRateAndDelayNoLogin`, `TestOnlyALoginMaySendWithoutLimit` and `TestARequestFromAnotherOriginEndsItsConnection`.

**Cost.** One atomic load for each read of a socket under TLS. An anonymous health check that keeps its connection must open a new one after about 14,000 requests.

Index: security | nothing counted the bytes that a connection sent before its login

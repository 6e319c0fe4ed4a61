# Commands sent the admin's secret to a gateway

**Found by** an independent model testing access and keys, on real processes.

**How it showed.** A stand-in with a gateway's key got the admin's own secret from `audit`, `export`, `reconcile` and `bench`. `trial record` shares the code of `bench`. The manual promises that commands never send it.

**Cause.** Only the admin port took a signature. These commands use the client port, and logged in as any application does.

**Fix.** AUTH also takes `proof:` and a signature of the connection's TLS channel binding (RFC 9266), and the commands send that. The signed text differs from the admin port's.

Refusing to run as an admin was rejected, since other users' secrets would still be sent. So was falling back on the secret at an old gateway, or until a format is active, since a thief would claim to be old.

A demo's own traffic still sends the secret that the demo made, since it must work while gateways run the old release. [The dashboard's search](bug-dashboard-search-sends-the-secret.md) was fixed later.

**Test.** `TestEveryDoor`, in "overheard logins". It also replays what was heard at the real gateway.

**Cost.** With keys, these commands need upgraded gateways, and no proxy on the way may end TLS. Each of their connections costs a signature and its check.

Index: availability | `audit`, `export`, `reconcile` and `bench` logged in as applications do

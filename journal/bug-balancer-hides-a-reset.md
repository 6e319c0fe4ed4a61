# The balancer hides a reset

**What remains of this is now [a limit of the fault model](limits-checked.md).**

**Who found it.** An independent model that tested recovery and the deployment files.

**How it showed.** A client behind `deploy/haproxy.cfg` had an INCR in the log when its gateway was killed. It saw an orderly close, which the manual said means "never run", and sent the INCR again. Five of five counted twice.

**The cause.** [An earlier fix](bug-stop-drops-replies.md) put one bit of information into the way a TCP connection ends. A proxy has two connections, and need not copy that bit from one to the other. The manual mentioned proxies in one sentence, gave the advice without it on another page, and recommended HAProxy on a third.

**Attempts that failed.** The first guess was `option nolinger`, which HAProxy's manual says emits a reset. With it in the frontend, five of five INCRs still counted twice.
HAProxy 2.6.12 was then put before a plain socket that resets. The client read an orderly end of file with that option in the frontend, with it in the defaults, and with it beside each of `option abortonclose`, `timeout client-fin 1ms` and `option splice-response`. These were edits of the configuration alone, and were not committed.

HAProxy's source (2.6.0) shows why no option helps. `sc_app_shutw_conn` sends the client a FIN unless that side has `SC_FL_NOLINGER`, and `nolinger` resets only after that FIN. In TCP mode, only a write timeout and the action `silent-drop` set the flag.
So commit c71445ca had a Lua action relay the replies, and `silent-drop` follow when the gateway's connection ends. Before a plain socket, an unprivileged HAProxy then did pass on a reset, but with a TTL of 1, which crosses no router.
As root it sent nothing, and after an orderly close it sent nothing in either case. A client without a timeout would wait for ever, which is worse, so the commit was reverted.

A second reading went through every place that sets the flag, in 2.6.0 and in 3.6-dev2, and found no other way. From 2.7, `silent-drop rst-ttl` would cure the TTL. But it still needs the Lua relay, which `tcp_inspect_response` forbids to yield once a slow client's buffer is full.

The FIN can be stopped from outside, as a system call filter would. With `option nolinger` and every `shutdown` made to do nothing, 2.6.12 did pass on the reset. But then no orderly close got through in either direction. A client could no longer give up a command by closing, so that was not shipped.

An orderly end could instead carry a sign that every balancer passes on. Under TLS it already does, since only `closeGracefully` sends `close_notify`. But that cures nothing, because the client at risk is the one that looks only at the end of file.

Two changes to the gateway were weighed and not built. It could send an error before each orderly close, but a library would take that for the reply to its next command. Or a stopping gateway could answer UNAVAILABLE to what still arrives, but many libraries reconnect after a close and not after an error. Nor could it answer a command that crosses its FIN on the wire. And neither changes what a client sees when its gateway is killed.

**What changed.** The manual now has one rule for every client: only a reply says that a command was not run. The examples already followed it. The gateway still resets a connection that loses replies.

**What is still open.** HAProxy still hides the reset, so a client that follows the old advice behind it can run a command without an id twice. The money commands have ids, and are not affected. No change to the gateway can cure this, because a killed process sends nothing: a kill just before the command left and one just after look the same to the client.

**The test.** `TestHAProxyPassesOnAReset` is expected to fail.

Index: availability | behind HAProxy, a killed gateway looks like an orderly close

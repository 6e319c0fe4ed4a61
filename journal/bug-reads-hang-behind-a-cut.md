# Reads failed for as long as a link was cut, while writes worked

**How it showed.** At two sites, an entry point could not hear one of them, and a store of the other died. Each read of that store's keys waited 10 s and failed. Writes worked, and so status said nothing.

**Cause.** A store answers a read straight to the gateway, and the leader chose stores without regard to whom the gateway hears.

**Fix.** Gateways already tell the leader which sites they cannot hear. For such a site's store, the leader now asks in its own name, and passes the answer on ([relay.go](../internal/lognode/relay.go)).
That covers scans, heavy reads, hedges and reads that spill. Gateways of 1.0.0 accept such an answer, so it needs no new format. Sending the read through the log after two timeouts would have been slow, and left out `SCAN`.

**Test.** `TestReadsAreServedBehindACut`.

**Cost.** Such reads take a detour, and the leader's links carry them. A cancelled one is still answered.

## The attempt to break it

An independent review found no fault. The relayed fetch keeps its position, term and time, so the gateway checks the answer as it does a direct one, and its ids meet no others of the leader's.
In 24 schedules of the whole system an entry point was cut off from all followers and a store of the leader died. Then a log or a gateway was killed or frozen. 1,541 fetches were relayed, and no answer was wrong.

Index: availability | reads failed behind a cut link, while writes worked

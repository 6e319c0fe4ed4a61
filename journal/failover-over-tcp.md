# A failover over real TCP

## The problem

On separate machines, the loss of the leader's site delayed a payment by up to 1.9 s. The demo, whose links are proxies, showed 0.4 to 0.8 s.
[The table of waits](where-the-time-goes.md) suspected the new leader's cold connections, which no trace had confirmed.

Index: speed, in the order of the work | what TCP adds to the loss of a leader, and opening its windows during the election

# Whose word status takes

Status matters most when there is no leader to ask, so it asks every process at once, waits a second at most, and
believes the best informed log: a leader under its lease, or else the highest term.

That fails in the worst case. When all who voted last are down, the only logs that answer are of sites that were dropped
earlier. Each still believes in the set that it last saw, so status would name the wrong voters, and send the operator to
revive the wrong sites.

- *Ask the witnesses.* They keep a term and a marker, which show that a log is behind but not who is ahead.
- *Let the demo remember.* That does nothing for a real cluster.
- *Let the gateways remember.* They hear from the leader every 100 ms anyway, and stand outside the sites. Chosen: a leader's
  `Standing` carries the roster, and a gateway keeps the newest in memory. It decides nothing.

The limit: if the gateways have restarted too, status shows the set that the surviving logs know, which may be old.
Writes are refused all the same.

Index: running it, and changing it | whose word status takes when nobody leads

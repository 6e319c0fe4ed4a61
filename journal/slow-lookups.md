# A slow lookup is not a dead process

## The problem

An independent model gave a cluster host names, and put a silent name server before the working one. Each lookup then took the resolver's 5 s. The cluster went on serving, but status told the operator to start sites that ran, and backups failed. Their deadlines of 1 to 3 s included the lookup, and each request began a new one.

Between processes it was less visible. Only one attempt at a time may take 10 s, so a connection came back after 5 s at best. A gateway's probe of its siblings has half a second, and could never succeed.

## Options

Only the last was built.

| option | why it lost, or won |
|---|---|
| Lengthen the deadlines | There are some thirty, and a dead site would then hold up every command |
| Stop each deadline's clock during a lookup | A backup makes many requests in a row, and each would still take 5 s more |
| Look each name up once, at the start | A process that comes back at another address would never be found |
| **Let a lookup outlive its caller, and use the last result while the next is late** | No deadline changes, and every dial still starts a lookup |

A dial waits 100 ms for a fresh answer, which leaves most of the transport's shortest attempt. Only the name server's word that a name does not exist withdraws an address.

A new command has no last result, so it waits for its lookups before any deadline begins, and again for the names of a newer layout.

## Two first ideas that were wrong

*Status should wait for every name.* A lost data center may take its own zone with it. Status would then take 10 s in just the outage that it is for. So once any name is found, it gives the others 200 ms, and names those that are missing.

*A process whose lookup failed is not silent, since nothing was asked of it.* That would have barred a forced recovery for as long as the lost sites' names were gone. Only a lookup that is still running excuses a process in that way. An error of the name server is also kept apart from the host's: its ECONNREFUSED would otherwise have proved that a process had stopped.

## Measured

Three sites and an entry point ran on one machine, with name servers on loopback. Each figure is of one run.

| name servers | what happened |
|---|---|
| The first of two is silent | Status says HEALTHY after 5 s. `safe-to-stop`, `layout` and `cert status` take 5 to 6 s, and a backup works |
| The same, and a site and the only gateway restart | Writes resume after 27 s, and all three sites then vote. A process looks up each address that it listens on in turn, which was left as it is |
| All are silent | Status says UNKNOWN after 10 s, and names the lookup. Writes go on |

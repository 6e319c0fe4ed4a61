# Local reads

## The problem

A confirmed read costs 36, 26 and 46 ms from the demo's three entry points, and waits through every failover. The nearest site is 6, 16 and 10 ms away.
No linearizable read can come near that, since it must hear from a quorum. So the gain needs a weaker promise, which a connection asks for with READONLY:
one released position, at most a second old, and never before one that the connection has seen.

## How to know that a position is under a second old

These options were compared by argument. Only the last was built.

| option | why it fails, or what it costs |
|---|---|
| Compare the log's time at the position with the gateway's clock | It compares the clocks of two machines. The log's time also runs slow on purpose while few clocks are in touch, and a deposed leader can tie a gateway's stopwatch to its own stale time |
| The site answers while it has heard a leader within a second | A site behind a thin link hears heartbeats on time, while its entries are many seconds late. A heartbeat that waited in a socket during a pause looks new. The leader that it hears may have been deposed |
| The site confirms a position with the quorum, ten times a second | This is sound, but rests on one clock, and gives every follower a second read path to the leader |
| The gateway confirms a position, ten times a second | It reuses the ordinary read path unchanged, and costs nothing while no client is in READONLY |

The gateway's *probe* is an ordinary read of no keys. Its position includes every write that was acknowledged before it began, whatever any clock says.
Any position at or after it is therefore under a second old until a second after that beginning. Only an interval on one machine is measured.

A virtual machine can be frozen together with its clock, and would then trust an old probe. So each site tells the gateway a reading of its own clock, a probe notes the readings that came
before it began, and a local read carries one back. The site refuses if a second has passed by its own clock. Either clock is then enough.

The read also carries the probe's position with its term and mark, and the site must have that very entry. A site of another history or era cannot answer.

## Going on through a failover

A dying leader has usually told the gateway of a later position than it told the nearest site. Three things would each have made local reads wait for the election:

- Using all that the gateway has answered as the floor. The floor is kept for each connection instead.
- Using the newest probe. The gateway takes the newest one whose position the site is known to have.
- Sharing one request between a connection that has just written and others. Those that are ahead of the site take a second path.

A fourth is that a site which is being elected holds ordinary reads, and with them their whole connection. Local reads have a lane of their own.

## The floor of a connection

Before this, a connection's position rose only with replies from the read path. It now also rises when any command leaves the stream, even one that was answered UNKNOWN,
when a retry takes the answer of its original, when postings come from the gateway's cache, and when a read is refused as too large.
The first three do not name their position, so they take the furthest that the gateway has answered from. PING, HELLO and READONLY do not raise it, or a client that connects during a failover would have to wait.

## Measurements

These are medians of GET from one run of an idle `holdout demo` on three cores, through redis-py: 20 ordinary reads and 60 local ones at each entry point.

| | nyc | den | lax |
|---|--:|--:|--:|
| the round trip to the nearest site, which is the roofline | 6 | 16 | 10 |
| an ordinary read, in ms | 36.9 | 26.9 | 47.2 |
| a local read | 6.8 | 17.1 | 10.9 |

Ash was then killed, which both led and was nearest to nyc. The slowest local read at nyc took 139 ms.
In the simulation, 70 schedules of mixed faults broke no promise: `go test ./internal/lab/clustersim -run 'TestLocalReads$' -schedules 70`.

One guess was wrong: the first read from each store takes three round trips, because the store must first connect to the gateway. That was left, since keeping
every store connected to every gateway would cost an idle cluster more than it saves.

## What was left out

Heavy reads, scripts and transactions stay linearizable. There is no token that carries a position from one connection to another; a client that needs that can make one ordinary read first.

Index: who is in charge | how a gateway knows that the nearest site is under a second behind, without comparing clocks

# Each burst of writes takes a few seconds to leave the leader. None waits out the
# lag bound, so no single stall shows that the others would do better without it.
The cluster is down to 3 sites and three witnesses.
Call the leader L.
The clients stop. 1 s passes.
Each write has 10000 bytes.
The links from L to the sites carry 0.1 Mbit/s.
The clients carry on. 400 ms pass. The clients stop. 3 s pass.
The clients carry on. 400 ms pass. The clients stop. 3 s pass.
The clients carry on. 400 ms pass. The clients stop.
Within 3 s, one of the sites but L leads.

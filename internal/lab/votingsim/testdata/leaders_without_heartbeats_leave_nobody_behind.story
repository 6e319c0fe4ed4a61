# No heartbeat is answered, so each leader has only the lease that its votes gave it,
# and can drop nobody. Such leaders must not go on writing without a voter that is dead.
The cluster starts.
Each entry point sends a request every 20 ms.
Heartbeat replies from everyone to everyone are lost. Sea dies.
40 s pass.
The cluster recovers.

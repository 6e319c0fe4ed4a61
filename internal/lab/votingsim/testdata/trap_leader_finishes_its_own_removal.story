# Sea is being dropped when the leader dies, and it wins the election. It cannot
# abort the change, so it completes it and steps down.
The cluster starts. Chi takes the lead.
The clients stop.
Heartbeat replies and probes from sea to the sites are lost.
Within 3 s, a change is proposed.
Commit notices from chi to the sites are lost.
Within 1 s, a change is half done. 100 ms pass.
Chi dies. Messages flow again.
Pre-votes from ash, dal and sjc to everyone are lost.
Within 4 s, sea is elected.
Within 1 s, sea has said "it has left the voting set".
Messages flow again. The clients carry on.
Writes resume as promised.

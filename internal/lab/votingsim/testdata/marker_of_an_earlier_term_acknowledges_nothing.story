# Only nyc records chi's last entries. Ash is elected without them, and then hears
# that marker from nyc. It is far along, but in another history.
The election timeout is 1.2 s.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
The clients stop. 300 ms pass.
Messages from chi to ash are lost. Messages from ash to chi are lost.
The leader takes 20 writes, 1,000 a second.
900 ms pass.
Messages from chi to den and lax are lost. 500 ms pass.
Chi is paused.
Within 3 s, ash is elected.
Heartbeats from ash to nyc and lax are lost. 500 ms pass.
Ash dies. Chi resumes. Messages from chi to lax get through.
Within 5 s, chi is elected.
The cluster recovers.

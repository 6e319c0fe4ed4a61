# Ash takes writes from the moment that it is elected, though nobody hears from it again.
# Its voters elect no other until the lease that they gave with their votes is over.
The election timeout is 1.2 s. Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead. The clients stop. 300 ms pass.
Round trips from everyone to everyone take 2 ms.
Pre-votes from the sites but ash to everyone are lost.
Heartbeats and appends from ash to everyone are lost.
Chi restarts. Within 2 s, ash is elected.
Messages from ash to everyone are lost. Messages from everyone to ash are lost.
The clock of ash falls behind 500 ms.
Pre-votes from dal, sjc and sea to everyone get through.
Within 3 s, one of dal, sjc and sea leads.

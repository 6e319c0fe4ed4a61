# One leader presides over a change from ash, chi and dal to chi, sjc and sea. Those that it
# dropped never hear of a later term, and with it they are all of the first membership.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Chi is told to keep the lead. 1 s passes.
Sjc and sea return. Within 30 s, five sites vote.
Messages from everyone to ash and dal are lost. Messages from ash and dal to everyone are lost.
Within 10 s, only chi, sjc and sea vote. 1 s passes.
Each entry point sends a request every 20 ms.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
The clock of chi stops.
Within 4 s, one of sjc and sea leads. 2 s pass.

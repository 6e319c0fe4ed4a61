# The leader of the last two keeps one witness, and its peer gets the other two.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Messages from chi to ash, den and lax are lost.
Messages from ash to chi and nyc are lost.
The disk of chi stalls.
Within 3 s, ash leads. Within 1 s, chi steps down.
The cluster recovers.

# Sea returns and answers, but gets no entries. To a new leader, which has timed
# only its own entries, it does not look far behind.
The cluster is down to ash, chi, dal, sjc and the witnesses. Chi takes the lead.
8 s pass.
Appends from the sites to sea are lost.
Sea returns. 2 s pass.
Ash takes the lead. 8 s pass.
Sea does not vote.
Messages flow again. Within 10 s, sea votes again.

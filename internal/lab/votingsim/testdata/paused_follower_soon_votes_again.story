# A pause of a second costs one of the last two its seat. While the other votes alone, that one's death stops writes.
# So the first return takes a second of health, and not five. A relapse takes the usual ten.

The cluster is down to chi, dal and the witnesses.
For every one of chi and dal, called X:
Call the voters but X Y. Y takes the lead. Y is told to keep the lead.
Either X is paused, or X is frozen, or X is isolated.
1 s passes. X does not vote.
X resumes. X thaws. The network heals. Within 2 s, X votes. 300 ms pass.
Either Y dies and then within 3 s, writes resume,
  or X is paused and then within 4 s, X does not vote and then X resumes and then for 9 s, X does not vote.

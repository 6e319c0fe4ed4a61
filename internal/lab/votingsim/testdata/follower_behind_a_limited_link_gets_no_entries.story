# The link between the last two has shown a limit, so the follower's lag is put down to that. But it
# gets no entries at all. At the lag bound it must be dropped, or the two would take turns to resign.
The cluster is down to ash, dal and the witnesses. Dal takes the lead.
The links from dal to everyone carry 0.1 Mbit/s. 15 s pass.
Appends from ash to everyone are lost. Appends from everyone to ash are lost.
Writes resume as promised.

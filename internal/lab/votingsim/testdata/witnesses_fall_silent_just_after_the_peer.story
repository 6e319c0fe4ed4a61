# In a change of panel the leader loses its peer, and a moment later all witnesses but den. When
# the peer seems dead they still pass for being in touch, and den's marker must not move on that.
The cluster is down to ash, chi, nyc and den.
Ash takes the lead.
Lax returns.
At every step of the change:
Call the leader L.
L is cut off from the sites. 100 ms pass.
Messages from L to nyc and lax are lost.
For 10 s, writes never pause for more than 5 s.

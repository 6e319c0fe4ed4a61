# Two sites, and a change of panel. The leader loses its peer and the incoming
# panel's majority, but keeps one witness. It can commit nothing, so it must not
# move that witness's marker: its peer needs the witness's vote.
The cluster is down to ash, chi, nyc and den.
Ash takes the lead.
Lax returns.
At every step of the change:
Call the leader L.
L is cut off from everyone but den.
For 10 s, writes never pause for more than 5 s.

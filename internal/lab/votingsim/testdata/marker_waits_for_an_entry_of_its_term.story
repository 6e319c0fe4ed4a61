# A new leader dies before its first entry is on any other disk. Had the panel
# recorded that leader's term, no survivor would be good enough for it.
The cluster is down to ash, chi and the witnesses. Ash takes the lead.
The clients stop. 300 ms pass.
Appends from chi to ash are lost.
Ash is asked to hand over to chi.
Within 1 s, chi is elected. 300 ms pass.
Chi dies. The clients carry on.
Writes resume as promised.

# Sea gets no entries, and short terms keep it in its seat. Then everybody forgets for how long.
Leadership moves for speed after 60 min.
The cluster starts.
Appends from the sites to sea are lost.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Ash takes the lead. 1 s passes. Chi takes the lead. 1.2 s pass.
Sea still votes. Everyone restarts.
Within 3 s, one of the sites leads. Dal takes the lead. 1 s passes.
Within 10 s, sea is voted out. Within 1 s, writes resume.

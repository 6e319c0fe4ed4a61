# Dal gets the entries that sea lacks seconds late. Their age counts from the leader's word all the same.
Leadership moves for speed after 60 min. The lag bound is 12 s.
The cluster starts. Ash takes the lead. 2 s pass.
Appends from the sites to sea are lost. Appends from ash to dal are lost. 3.5 s pass.
Chi takes the lead. 3.5 s pass. Sjc takes the lead. 3.5 s pass.
Sea still votes. Dal takes the lead.
Within 10 s, sea is voted out. Within 1 s, writes resume.

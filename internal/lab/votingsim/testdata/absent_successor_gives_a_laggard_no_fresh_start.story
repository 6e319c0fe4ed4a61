# Dal is away while sea begins to miss entries. It learns of them only on its return,
# and must not take that for the time of their release once it leads.
Leadership moves for speed after 60 min. The lag bound is 12 s. a silent host is dropped after 1 min.
The cluster starts. Ash takes the lead. 2 s pass.
Either dal dies, or dal is isolated, or dal is paused. 0.1 s pass.
Appends from the sites to sea are lost. 3 s pass.
The dead return. The network heals. Appends from the sites to sea are lost. Dal resumes.
0.3 s pass. Chi takes the lead. 3.5 s pass. Ash takes the lead. 3.5 s pass.
Sea still votes. Dal takes the lead.
Within 10 s, sea is voted out. Within 1 s, writes resume.

# Sea gets no entries while leadership changes every second, and its first word of that comes late.
Leadership moves for speed after 60 min.
The cluster starts. The clients stop. 1 s passes.
Probes from sea to the sites are lost. Appends from the sites to sea are lost. The clients carry on.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Probes from sea to the sites get through.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Sea is voted out.

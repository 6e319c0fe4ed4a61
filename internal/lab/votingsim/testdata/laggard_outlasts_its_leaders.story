# Sea gets no entries while leadership changes every second. No leader sees it lag
# for long, but the lag bound is about writes, and not about terms.
Leadership moves for speed after 60 min.
The cluster starts.
Appends from the sites to sea are lost.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Ash takes the lead. 1 s passes. Chi takes the lead. 1 s passes.
Sea is voted out.

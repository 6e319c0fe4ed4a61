# A site that was away for seconds has learnt nothing about delays from that.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead.
Either chi is paused, or chi is isolated.
5 s pass. Everything heals.
Within 10 s, five sites vote. Chi takes the lead. 1 s passes.
Chi dies. Within 400 ms, one of the sites but chi leads.

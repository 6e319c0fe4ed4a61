# A leader whose pauses grow keeps the lead, through a pause that would have cost it
# the lead at first. A minute after the last one, failover is quick again.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead. We start counting.
Chi is paused. 120 ms pass. Chi resumes. 3 s pass.
Chi is paused. 200 ms pass. Chi resumes. 3 s pass.
Chi is paused. 300 ms pass. Chi resumes. 3 s pass.
Chi is paused. 450 ms pass. Chi resumes. 3 s pass.
The leader has changed at most 0 times. Chi has not said "stopped leading".
1 min passes.
Chi dies. Within 400 ms, one of the sites but chi leads.

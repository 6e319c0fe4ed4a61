# The emptied witness has no vote, but its answer shows that no forced recovery has fenced the twins.
# A candidate counted that, and a leader did not. So twins once elected a leader for ever, and none had a lease.

Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
Lax returns on an empty disk. Nyc restarts.
Either nothing happens, or the followers restart.
500 ms pass. Within 3 s, writes resume.

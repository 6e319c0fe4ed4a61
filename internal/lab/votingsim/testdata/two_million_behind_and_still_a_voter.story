# With the lag bound widened, a site can be far behind and still vote. When the
# leader dies the laggard must not win, and nothing may be lost on the way down.
The lag bound is 10 min.
Sites may hold up writes for 10 min.
The cluster is down to ash, chi, dal and the witnesses.
Chi takes the lead.
The links from dal to ash and chi carry 0.5 Mbit/s.
The leader takes 2,150,000 writes, 1,000,000 a second.
Dal is at least 2,000,000 entries behind. Dal still votes.

Chi dies. Within 3 s, ash is elected.

# Ash alone is no majority, so writes wait for dal.
For 3 s, writes are refused.
The network heals. Within 1 min, writes resume.
Within 5 s, only ash and dal vote.

Ash dies. Within 3 s, dal leads.
Within 20 ms, dal has every acknowledged write.

# Either the leader keeps up all the same, or no other site would carry clearly more.
The cluster is down to 5 sites and three witnesses. 30 s pass. We start counting.
Call the leader X.
The hosts of the sites take 25% of their time.
Either a burst needs 50% of an executor, or a burst needs 200% of an executor.
The hosts of X take 30% of their time.
30 s pass.
The leader has changed at most 0 times.

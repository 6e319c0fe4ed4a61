# An overloaded leader answers late, so even the least of its recent round trips
# is long. Any other site would be as slow once the load had followed the lead there.
The cluster starts. Within 10 s, chi leads.
We start counting.
Messages between chi and the entry points queue for up to 150 ms.
For 2 min, chi still leads.
The leader has changed at most 0 times.

# A standby has none of its twin's votes. It is taken in by an ordinary change, once its twin is voted out.

Ash and chi share a region. The cluster starts. The only sites left are ash, chi, dal and sea. 6 s pass.
Ash dies. Within 2 s, writes resume. Within 10 s, only chi, dal and sea vote.
Ash returns. For 10 s, only chi, dal and sea vote. Ash is ready to take over.
Chi and dal die at once. 1 s passes. For 5 s, nothing is answered.

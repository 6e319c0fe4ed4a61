The cluster starts. Within 10 s, chi leads.
Chi has said "chi leads term ..., elected by the voting set ash, chi, dal, sjc, sea".
Ash refuses with "chi leads".

Sea dies. Within 2 s, chi says "dropped sea: silent for 1.5 s".
Lax dies. Within 2 s, chi says "unseated lax: silent for 1.5 s; the panel is ash, nyc, den".
Lax returns. Within 7 s, chi says "seated lax: healthy for 5.0 s".
Sea returns. Within 7 s, chi says "took back sea: caught up, and healthy for 5.0 s".
Within 1 s, the cluster settles.

Chi is isolated.
Within 1 s, chi refuses with "the leader has no lease: chi has the support of chi, which is no quorum".
Within 1 s, chi says "chi stopped leading term".

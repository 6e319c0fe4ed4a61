# Three of the old voters come back with logs that the recovery keeps, and cannot
# hear its founder. They would be a majority of the old membership.
The cluster starts. Chi takes the lead. 1 s passes.
Messages from chi to the sites are lost. 100 ms pass.
The sites die at once. 1 s passes. Messages flow again.
An operator forces a recovery from chi.
Within 3 s, writes resume.
Chi is isolated. The dead return. Ash, dal and sjc says "its log is kept".
For 10 s, the sites but chi are not elected.
The cluster recovers.

# The two nearest voters give the winning pre-votes, but one of them cannot sync a vote.
# The others' tickets came too late for the first round, and must serve in the next.
Leadership moves for speed after 60 min.
The cluster starts. Sea takes the lead.
The clients stop. 300 ms pass.
Pre-votes from the sites but chi to everyone are lost.
The disk of ash stalls. Sea dies. The clients carry on.
Writes resume as promised.

# A healthy site without a vote is usually about to get one, and the lead stays until then. A standby never is.

Dal and sjc share a region. The cluster starts. Sjc does not vote.
Sea takes the lead. Within 15 s, sea does not lead.

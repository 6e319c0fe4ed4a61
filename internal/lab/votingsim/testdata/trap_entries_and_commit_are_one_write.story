# Five shrink to three. Ash learns that the change began from the very message that
# ends it, and loses power after one write. Back under the set of five, it and the
# two that were dropped would be a majority.
The election timeout is 1.2 s.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead.
For 4 rolls of the dice:
Messages from ash, chi and dal to sjc and sea are lost.
Within 3 s, a change is proposed.
Commit notices from the sites to ash are lost.
Within 1 s, a change is half done. Appends from chi to ash get through.
Within 1 s, ash has synced the proposal. The disk of ash stalls.
Within 1 s, three sites vote.
Ash restarts. The disk of ash recovers.
Messages from chi and dal to ash are lost. Messages from ash to chi and dal are lost.
Messages from ash to sjc and sea get through.
4 s pass.
Sjc and sea are voted out.
The cluster recovers.

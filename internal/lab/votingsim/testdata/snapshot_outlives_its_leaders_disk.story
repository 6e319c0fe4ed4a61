# The leader commits writes with the panel alone, and sends a returning site a snapshot
# of them. It goes back to an old disk before any disk says that they are committed.
Logs keep only 16 entries.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Each entry point sends a request every 50 ms. 5 s pass.
The disk of chi is backed up.
Append replies from dal to chi are held back. Snapshots from chi to dal are held back.
Dal returns. 1 s passes.
Ash dies.
Within 2 s, a change is proposed.
The disk of chi stalls. 200 ms pass.
Append replies from dal to chi get through. What was held back arrives. 100 ms pass.
Chi returns on the backup. The disk of chi recovers. Messages flow again.
Within 1 s, dal has said "too far behind for the leader's log".

# The panel knows of entries that no site has any more, so nobody may be elected.
Ash returns. For 10 s, writes are refused.

# Chi lags, and is about to be dropped, when ash dies. A proposal of "ash and dal"
# could never be withdrawn, and without ash it could never finish.
Either the election timeout is 1.2 s, or nothing happens.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi and dal. Dal takes the lead.
Each entry point sends a request every 20 ms. 300 ms pass.
Appends from dal to chi are lost. 900 ms pass.
Ash dies. 1 s passes.
Messages flow again.
Writes resume as promised.
Within 3 s, only chi and dal vote.

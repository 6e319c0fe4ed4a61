# With five sites that is chi. Wherever leadership is put, it goes there, once.
The cluster starts.
For every X among ash, dal, sjc and sea:
X takes the lead.
We start counting.
For 20 s, writes never pause for more than 1 s.
Chi leads. X has said "handed over to chi, because writes wait ... ms less at chi".
For 2 min, chi still leads.
The leader has changed at most one time.

# Only most of the panel fences the last site. Two witnesses that have not restarted rule that out.
The cluster is down to chi and the witnesses.
1 s passes.
Either nothing happens, or sea is retired and then everyone learns the layout and then 1 s passes.
For every one of the witnesses, called X:
Chi dies. 5 s pass. X dies. 5 s pass. Chi returns.
Within 4 s, writes resume. Within 1 s, reads resume.

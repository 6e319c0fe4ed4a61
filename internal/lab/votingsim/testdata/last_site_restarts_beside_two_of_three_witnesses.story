# In format 7 only most of the panel fences the last site. Two witnesses that have not restarted rule that out.
Either nothing happens, or the format is 6.
The cluster is down to chi and the witnesses.
The format is raised. Everyone learns the layout. 1 s passes.
Either nothing happens, or sea is retired and then everyone learns the layout and then 1 s passes.
For every one of the witnesses, called X:
Chi dies. 5 s pass. X dies. 5 s pass. Chi returns.
Within 4 s, writes resume. Within 1 s, reads resume.

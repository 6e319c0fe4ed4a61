# The top-ranked of two is needed for every decision. It is unfit while it rebuilds
# its copy, but its log is current, and that is all that a commit asks of it.
Logs keep only 16 entries.
The cluster is down to sea.
The disk of sjc is backed up.
10 s pass.
Sjc returns.
Within 10 s, a change is half done.
Sjc returns on the backup. Sjc loses a store.
# With no witness, nobody can tell what sjc has forgotten. The operator knows that it never led.
1 s passes. For 3 s, writes are refused.
An operator looks at the doubted. The operator vouches for the doubted.
Within 5 s, writes resume.

# Promise 4. Two of three vanish together, and nobody can tell the survivor that
# they are not carrying on without it.
The cluster is down to three sites and three witnesses.
For every order of the voters, called A, B and C:
A and B die at once.
For 30 s, writes are refused.
C refuses with "no quorum of the voting set...service resumes when enough of".

# One alone is not enough: it may be on an old disk, and have forgotten what it
# decided with the other.
A returns. For 15 s, writes are refused.
One of A and C has said "A restarted and may be on an old disk".

B returns. Within 4 s, writes resume.
The voting set has changed at most two times.
The cluster recovers.

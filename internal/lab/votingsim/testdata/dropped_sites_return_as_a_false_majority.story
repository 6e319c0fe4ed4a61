# Three sites are dropped one by one, and come back together. By the voting set
# that the first of them remembers they are three of five; they must not serve.
The cluster starts.
For every three of the sites, called X:
For every order of X, called A, B and C:
A dies. Within 5 s, A is voted out. 1 s passes.
B dies. Within 5 s, B is voted out. 1 s passes.
C dies. Within 5 s, C is voted out. 1 s passes.
Call the voters V.

# They have all the witnesses to themselves, too.
Either V die, or V are isolated.
X return.
For 15 s, writes are refused.
X are not elected.
The cluster recovers.

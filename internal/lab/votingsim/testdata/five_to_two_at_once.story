# Promise 4. Three of five vanish together.
The cluster starts.
For every three of the sites, called X:
X die at once.
For 30 s, writes are refused.
The sites but X refuse with "no quorum of the voting set".

# With one back there is a majority, but it hangs on a disk that may be old.
For every one of X, called A:
A returns. For 10 s, writes are refused.

Call one of the dead B.
B returns. Within 4 s, writes resume.
Within 5 s, four sites vote.
The cluster recovers.

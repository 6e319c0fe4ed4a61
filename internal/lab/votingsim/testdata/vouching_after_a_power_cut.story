# All lose power and one stays down. The others say whom to vouch for.
For every N of two, three:
For every W of three, two:
The cluster is down to N sites and W witnesses. Call the living L.
For every one of the voters, called X:
L lose power. L but X return.
For 5 s, writes are refused.
One of the voters says "service resumes...holdout vouch".
An operator looks at the doubted. The operator vouches for the doubted.
Within 3 s, writes resume.
The cluster recovers.

# A thief with a witness's key makes whichever site leads look worse placed than the others.
For every N of 2, 3 and 5:
The cluster is down to N sites and three witnesses. 6 s pass.
Either nyc answers no probes, or nyc answers no probes of a leader.
30 s pass. We start counting. 60 s pass.
The leader has changed at most 3 times.
The leader dies.
Within 8 s, writes resume.

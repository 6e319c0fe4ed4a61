# Three of five are lost at once. The other survivor keeps its log, and has no vote until it is taken back.
The cluster starts. Chi takes the lead.
Sea is isolated. 500 ms pass.
Ash, chi and dal die at once. The network heals.
For 3 s, writes are refused.
An operator forces a recovery from sjc. Sea says "its log is kept".
Within 3 s, writes resume.
Within 10 s, only sjc and sea vote.
The cluster recovers.

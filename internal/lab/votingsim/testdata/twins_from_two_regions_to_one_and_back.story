# A standby takes up its vote when its region is the last, and gives it back when another returns.

Ash and chi share a region. The cluster starts. The only sites left are ash, chi and dal.
Each entry point sends a request every 20 ms.
Only ash and dal vote. Within 2 s, chi is ready to take over.
Either ash takes the lead, or dal takes the lead.
Dal dies. Within 1.5 s, writes resume. Within 7 s, only ash and chi vote. The panel has two votes.
For every one of ash and chi, called X:
Either X dies, or X is frozen, or X returns on an empty disk.
For 5 s, writes never pause for more than 1 s.
X resumes. X returns. Within 20 s, only ash and chi vote.
Dal returns. For 15 s, writes never pause for more than 400 ms.
Dal votes. Two sites vote. The panel has one vote or none.
Ash and chi die at once. Within 1.5 s, writes resume.

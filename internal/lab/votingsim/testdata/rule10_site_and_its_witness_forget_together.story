# With no outside witness, ash breaks the tie at four. It and chi drop the others.
# Chi dies, and ash returns from before: one disk, but two votes forgotten.
The cluster is down to ash, chi, dal and sjc. Ash takes the lead.
Messages from ash and chi to dal and sjc are lost. 100 ms pass.
The disk of ash is backed up.
Within 4 s, only ash and chi vote. Within 1 s, writes resume.
Chi dies. Ash returns on the backup. Messages flow again.
For 5 s, writes are refused.
# Ash may have gone on alone after the death of chi, so its return settles nothing.
Chi returns. For 15 s, writes are refused.
An operator forces a recovery from chi.
The cluster recovers.

# The successor never gets the last entries, or never the word to take over.
# Writes pause, but not for long.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Each entry point sends a request every 20 ms.
Either appends from chi to ash are lost, or takeovers from chi to ash are lost.
200 ms pass.
Chi is asked to hand over to ash.
For 4 s, writes never pause for more than 1.5 s.

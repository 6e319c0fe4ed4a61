# Ash is elected by dal, which then forgets that. Dal and the old leader, whose clock
# has stopped, are a majority that knows of no later term.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Each entry point sends a request every 20 ms. 300 ms pass.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
Pre-votes from dal to everyone are lost.
The clock of chi stops. 100 ms pass. The disk of dal is backed up.
Within 2 s, ash leads. Within 1 s, writes resume.
Ash dies. 100 ms pass. Either dal returns on the backup, or dal returns on an empty disk.
2 s pass.

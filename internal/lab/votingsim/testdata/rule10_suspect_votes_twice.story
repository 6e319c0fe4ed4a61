# Dal helps to elect ash, forgets that, and is asked by sea for the same term.
The cluster starts. Chi takes the lead.
The clients stop. 300 ms pass. The disk of dal is backed up.
Pre-votes from the sites but ash to everyone are lost.
Messages from ash to chi and sea are lost. Heartbeats and appends from ash to everyone are lost.
Chi is paused.
Within 3 s, ash is elected.
Ash and sjc die. Dal returns on the backup. Chi restarts.
Pre-votes from sea to everyone get through.
5 s pass.
Sea is not elected.
The cluster recovers.

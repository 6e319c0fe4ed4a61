# A joint membership cannot be undone. Whoever leads next must finish it, whatever
# has happened since.
The cluster starts. Chi takes the lead.
Sea dies.
Within 3 s, a change is proposed.
Either nothing happens, or later entries from chi to the sites are lost.
Within 1 s, a change is half done.
Either ash dies, or sea returns, or 300 ms pass and then chi dies.
Messages flow again.
Writes resume as promised.
The cluster recovers.

# A retirement costs nothing at a restart, unless a witness is away that still has its seat.
The cluster is down to chi and the witnesses.
Either sea is retired, or lax is retired. Everyone learns the layout. 10 s pass.
Either nothing happens, or the layout forgets those who are gone.
Everyone learns the layout.
Either nothing happens, or den dies and then 3 s pass, or den dies and then 15 s pass.
Either chi restarts, or nyc restarts, or the living restart.
Within 6 s, writes resume.

# With fewer than two witnesses, twins vote as any two sites do.

Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
Nyc dies. Within 3 s, the panel is ash, den and lax. The panel has two votes.
Den dies. Within 3 s, the panel is lax. The panel has one vote or none.
Lax dies. Within 3 s, the panel is ash. Ash and chi vote. Within 1 s, writes resume.
The witnesses return. Within 20 s, the panel has two votes.

# A last site gains a twin, and then another region, whose second site only stands by.

Ash and chi share a region. Dal and sjc share a region.
The cluster is founded without chi, dal, sjc and sea.
Chi joins. Everyone learns the layout. Within 10 s, only ash and chi vote. The panel has two votes.
Dal and sjc join. Everyone learns the layout. For 20 s, writes never pause for more than 500 ms.
Two sites vote. The standbys are at least 2. The standbys are ready to take over.
Ash and chi die at once. Within 2 s, writes resume.

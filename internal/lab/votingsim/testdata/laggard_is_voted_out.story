# A voter answers every heartbeat, but gets no entries. Nobody waits for it, so
# nothing but the lag bound keeps it from being the survivor that has nothing.
The cluster starts. Chi takes the lead.
Appends from the sites to sea are lost.
8 s pass.
Writes resume as promised.
Sea is voted out.

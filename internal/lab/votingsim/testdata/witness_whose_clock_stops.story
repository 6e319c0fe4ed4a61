# Its promise never ends, or too late, so it would elect no successor. It loses its seat until its clock runs again.
The cluster is down to ash, chi, nyc and den.
Either the clock of den stops, or the clock of den runs at 0.1 times true speed.
Within 4 s, the panel is nyc. The leader has said "its clock has stopped".
For 20 s, the panel is nyc.
The clock of den runs at 1 times true speed.
Within 15 s, the panel is ash, den and nyc.
# The leader can unseat most of the panel at once, since those witnesses still answer it.
The clocks of den and nyc stop.
Within 4 s, the panel is ash.

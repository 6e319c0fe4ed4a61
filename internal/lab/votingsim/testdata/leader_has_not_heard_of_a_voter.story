# The membership names hosts that the next leader's layout does not. They are
# silent to it, and no more: it drops them, and takes them back once it knows.
The cluster is founded without sea and lax.
Sea and lax join. Chi learns the layout.
Chi takes the lead. Within 20 s, five sites vote. Within 10 s, the panel is the witnesses.
Chi restarts with the first layout.
Within 3 s, writes resume.
Within 3 s, only the sites but sea vote.
The cluster recovers.

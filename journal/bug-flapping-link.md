# "Can lose" counted on a link that failed every few seconds

**How it showed.** Three sites were left, and the link between the two followers was cut for 3 s and whole for 3 s, over and over. In each good spell status said that the cluster could lose two more sites.
The leader was then killed, and its successor 15 s later. Writes stopped, because the two survivors had never had a link that was steady enough to shrink the voting set safely. No answer was wrong.

**Cause.** A site forgives a link's outage as soon as it ends, so that a healed cut restores the figure at once. The only exception was an outage that began within 2 s of the last one's end,
which is how a lossy link looks over TCP. A link that lasted 3 s was forgiven every time.

**Options.**

| option | why not |
|---|---|
| Raise the 2 s | It hides a slower flap in the same way. It also reports the outage as packet loss of up to 40%, which moves seats and the lead, so a site that merely restarted twice would be kept out |
| Doubt every link for 40 s after any outage | "Can lose" would be too low for 40 s after each restart, and a rolling restart waits for that figure |
| Doubt a link after its second outage, if the host was reachable from elsewhere meanwhile | chosen |

Only the last was built.

**Fix.** A silence counts against the link only while another site is in touch with that host. If two such outages are under 40 s apart, no promise counts on the link until it has lasted twice as long as it did between them.
That is reported as the slightest loss which lowers "can lose", so it costs no seat and no election, and release 1.1.0 reads it in the same way.

**Tests.** `TestAFlappingLinkNeverLooksSteadyUntilItHasLasted` flaps a link with periods from 1 to 30 s. `TestOneCutAndAHostThatKeepsRestartingAreForgivenAtOnce` holds the other side.

**What is left.** After its first outage a link is still trusted, and so is one that lasts over 40 s between outages. Status cannot tell those from a link that has been repaired.

Index: availability | "can lose" counted on a link that failed every few seconds

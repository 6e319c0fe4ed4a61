# A witness that outbid every leader

**How it showed.** In the case witness-key-stops-writes, a witness's key answered each heartbeat with a later term. With all five sites up, no write was acknowledged in 40 s.

**The cause.** A leader or a candidate gave way to any host's later term. A leader also resigned if a witness said that it had lost entries, which only a site can.

**The fix.** To ignore a witness is always safe, since it is then as good as silent ([outbid.go](../internal/voting/outbid.go)). A candidate ignores its later term while it can win without it.
A leader gives way at once the first time, or if it has no lease without that witness. Otherwise it unseats the witness, and gives way again only after 30 s, which doubles up to 8 minutes. No rule of safety changes, so the Spin models do not.

**The tests.** The stories `witness_that_outbids_stops_nothing`, `witness_that_outbids_ends_no_candidacy` and `witness_cannot_have_lost_entries`, with a mutant each. In the case, all 272 writes are now acknowledged, and the term rises by 4.

**What it cost.** An honest witness that is left in a later term twice within 12 minutes is without its seat for 30 s or more. A thief still forces an election now and then, as the table says.
By answering some sites and not others it can also make the lead move. That [is damped](bug-witness-key-moves-the-lead.md).

## The attempt to break it

An independent review had a witness in the simulator forge each field of its three answers in turn, in up to five ways, with two to five sites, and then killed the leader. In format 6, none of that stopped writes or broke a promise.

**In format 5 it found a hole,** which came with the defences against old disks. A log believes a witness that names an entry which it lacks, until that witness has once named one that it has. In format 5 an honest witness names none.
So a thief could stop all sites at any time, with no restart, and until they were restarted. Now a witness that has nothing to say counts as having agreed, but only in format 5, and only while every other site is heard and none knows better.
`TestBeforeTheSecondFormatAWitnessThatTurnsLiarStopsNoLeader` fails without that. So does the story `witness_that_turns_liar_stops_nothing` when it is told in format 5; in format 6 it has a mutant.
What is left belongs to [the open bug](bug-stolen-key-keeps-restarts-out.md).

Index: security | a witness that outbids every leader

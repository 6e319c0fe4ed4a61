package mutants

// These rules keep clocks out of every answer.

var ticketRules = []mutant{
	without("a vote needs a ticket", "ticket_is_void_after_a_heartbeat", lostWrite,
		edit{"voter.go", "case !v.honours(req):", "case false:"}),
	without("a heartbeat voids a ticket", "ticket_is_void_after_a_heartbeat", lostWrite,
		edit{"voter.go", "v.voidTickets()", ""}),
	without("a vote voids a ticket", "ticket_is_void_after_a_vote", lostWrite,
		edit{"ticket.go", "\t\t\tv.voidTickets()", ""}),
	without("a restart voids a ticket", "ticket_is_void_after_a_heartbeat", lostWrite,
		edit{"ticket.go", "protocol.Ticket(nonce>>1 | 1)", "1"}),
	without("a round uses only the tickets that it was opened with", "ticket_is_void_after_a_heartbeat", lostWrite,
		edit{"election.go", "r.held[h]", "r.gathered[h]"}),
	without("a round with later tickets counts no earlier vote", "ticket_is_void_after_a_heartbeat", lostWrite,
		edit{"election.go", "n.election.round = r\n", "if repeats > 0 {\nr.granted = n.election.round.granted\n}\nn.election.round = r\n"}),
	without("only the term right after a resignation needs no ticket", "ticket_is_void_after_a_heartbeat", lostWrite,
		edit{"ticket.go", " && req.Term == req.Resigned+1", ""}),
	without("late tickets serve in the next round", "late_tickets_serve_in_the_next_round", noResuming,
		edit{"election.go", "false, r.gathered, r.repeats+1", "false, r.held, r.repeats+1"}),
	without("a leader refuses votes", "leader_gives_no_ticket", twoLeaders,
		edit{"election.go", "objection = protocol.StillGranted", ""}),
}

var readRules = []mutant{
	without("a read is confirmed", "frozen_leader_answers_nothing", fenced,
		edit{"confirm.go", "leader := q.leaderOf(term)\n\tif leader == nil {\n\t\treturn 0", "leader := q.leaderOf(term)\n\tif true {\n\t\treturn 1 << 62"}),
	without("a host in a later term confirms nothing", "frozen_leader_answers_nothing", fenced,
		edit{"confirm.go", " && a.Term <= leader.Term", ""}),
	without("an answer to an earlier round confirms nothing", "frozen_leader_answers_nothing", fenced,
		edit{"confirm.go", "a.Round >= round && ", ""}),
	without("a read counts suspicion", "reads_doubt_an_old_disk", fenced,
		edit{"confirm.go", "return q.latest[h].Suspect", "return false"}),
	without("only the seated disk confirms a read", "reads_count_only_seated_disks", fenced,
		edit{"confirm.go", " && leader.Members.Counts(a.From)", ""}),
	without("a read is counted in the present membership", "reads_use_the_present_membership", fenced,
		edit{"confirm.go", "q.latest[h], q.answered = ", "if was := q.latest[h]; was.Term == a.Term && was.Members != nil {\na.Members = was.Members\n}\nq.latest[h], q.answered = "}),
}

// These cost time or a copy, and never an answer.
var timerRules = []mutant{
	without("the promise follows the delays", "timers_follow_the_network", unexpected,
		edit{"timers.go", "max(t.Grant, min(max(expected, n.renewals.Value(n.awake))*3/2, longGrant))", "t.Grant + 0*expected"}),
	without("the promise follows the pauses", "timers_follow_the_pauses", unexpected,
		edit{"timers.go", "n.renewals.Add(n.now-before, n.awake)", ""}, edit{"timers.go", " + n.pauses.Value(n.awake)", ""}),
	without("an outage does not lengthen the timers", "failover_is_quick_after_an_outage", unexpected,
		edit{"linkstat/delay.go", "sample <= LongestDelay", "true"}),
	without("a delay is forgotten", "timers_follow_the_pauses", unexpected,
		edit{"linkstat/delay.go", "w.previous, w.current = w.current, 0", ""}),
	without("a successor does not wait for the dead leader's turn", "failover_is_quick", unexpected,
		edit{"survey.go", "if n.leaderOverdue() {", "if false {"}),
	without("a dead site does not hold up writes for long", "last_but_one_is_dropped_quickly", unexpected,
		edit{"health.go", " || n.seemsDead(h)", ""}),
	without("a site that another voter hears is not dead", "site_that_others_hear_is_not_dead", unexpected,
		edit{"timers.go", "theirs != nil && theirs.Reach.Hears.Has(h)", "theirs != nil && false"}),
	without("those that fell silent with it are out of touch first", "witnesses_fall_silent_just_after_the_peer", unexpected,
		edit{"timers.go", "n.silence(other) > n.cfg.Timing.Lately/2", "false"}),
	without("a far site may lag for longer", "far_site_gets_time_to_make_up_a_loss", unexpected,
		edit{"health.go", "n.lagAllowed(h)", "n.cfg.Timing.Stall"}),
	without("a link's usual gaps are no death", "last_two_keep_their_seats_on_a_lossy_link", unexpected,
		edit{"timers.go", ", l.LongestGap(n.awake)*5/2)", ")"}),
}

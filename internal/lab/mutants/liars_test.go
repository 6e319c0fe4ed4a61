package mutants

// These keep a witness whose key is stolen from stopping the cluster.
var liarRules = []mutant{
	without("a leader seldom makes way for a witness", "witness_that_outbids_stops_nothing", unexpected,
		edit{"outbid.go", "!needed && d.Waiting(", "!needed && false && d.Waiting("}),
	without("a witness that is not needed ends no candidacy", "witness_that_outbids_ends_no_candidacy", unexpected,
		edit{"election.go", "n.canWinWithout(from.Host(), r)", "false"}),
	without("a fault that follows the lead is not urgent for long", "witness_that_answers_no_probes_seldom_moves_the_lead", unexpected,
		edit{"survey.go", "r.Outside && n.restless()", "false"}),
	without("a witness that has agreed is not heard again", "witness_that_turns_liar_stops_nothing", unexpected,
		edit{"evidence.go", "n.agreed[w.who] = true", "_ = w"}),
	without("only a site can have lost entries", "witness_cannot_have_lost_entries", unexpected,
		edit{"lease.go", "case n.cfg.Witnesses.Has(h): //", "case false: //"}),
}

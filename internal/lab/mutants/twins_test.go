package mutants

const oneVote = "one vote a region"

var (
	ordinaryPair = edit{"twins.go", "= n.cfg.Regions.AreTwins(", "= false && n.cfg.Regions.AreTwins("}
	noSwap       = edit{"seats.go", "n.planStandingBy(p)", ""}
)

var twinRules = []mutant{
	without("the panel of twins speaks for either after a power cut", "twins_lose_power_and_one_returns", unexpected,
		edit{"quorum/half.go", "return 2\n", "return 1\n"}),
	without("the panel of twins refuses two old disks", "twins_return_on_two_old_disks", lostWrite,
		edit{"quorum/half.go", "return 2\n", "return 1\n"}, edit{"release.go", "n.members.Voters.Twins || n.members.Outgoing.Twins", "false"}),
	without("the panel is asked about each batch of twins", "twins_survive_any_one_machine", unexpected,
		edit{"release.go", "n.members.Voters.Twins || n.members.Outgoing.Twins", "false"}),
	without("the panel is asked until twins have been left behind", "twins_are_never_a_majority_of_three", unexpected,
		edit{"release.go", " || n.members.Outgoing.Twins", ""}),
	without("twins are given that weight", "twins_lose_power_and_one_returns", unexpected, ordinaryPair),
	without("twins with one witness vote as any two sites do", "twins_outlive_their_witnesses", unexpected,
		edit{"quorum/regions.go", " && h.Panel.Len() >= 3", ""}),
	without("a returning region replaces a twin in the same change", "twins_are_never_a_majority_of_three", oneVote, noSwap),
	without("a standby is given no vote", "standby_inherits_no_seat", oneVote, noSwap,
		edit{"seats.go", " &^ n.standbys())", ")"}),
	without("founders have one vote a region", "twins_found_a_cluster", unexpected,
		edit{"genesis.go", "cfg.Regions.Voting(cfg.Sites)", "cfg.Sites"}),
	without("voters that are labelled as twins give up a vote", "twins_are_labelled_while_they_vote", unexpected,
		edit{"seats.go", "n.planRelabelling(p)", ""}),
	without("a standby is not taken for a newcomer", "standby_keeps_its_probation", unexpected,
		edit{"seats.go", " &^ n.standbys())", ")"}),
	without("a standby has a short probation beside the last voter", "standby_soon_votes_under_a_new_leader", unexpected,
		edit{"seats.go", "& n.cfg.Sites).Len() > 1", "& n.cfg.Sites).Len() > quorum.MaxHost"}),
	without("standing by is held against nobody", "standby_keeps_its_probation", unexpected,
		edit{"twins.go", "p.excused|extra", "p.excused"}),
	without("another region is taken in before a twin", "standby_of_another_region_comes_first", unexpected,
		edit{"seats.go", "cmp.Or(earned&^n.cfg.Regions.Around(m.Voters.Sites), earned)", "earned"}),
	without("the lead does not wait for a standby to get a seat", "standby_holds_up_no_move_of_the_lead", unexpected,
		edit{"handover.go", " | n.standbys()", ""}),
	without("a standby replaces a twin that is worse", "standby_replaces_a_twin_that_is_worse", unexpected,
		edit{"seats.go", "n.planBetterStandby(p)", ""}),
	without("a standby must have been better for long", "standby_and_its_twin_flap_in_turn", unexpected,
		edit{"twins.go", "outdoesTwin.lasted(n.cfg.Timing.Probation,", "outdoesTwin.lasted(0,"}),
	without("an emptied witness shows a leader that it is in no later era", "twins_lose_one_witness_disk_as_another_restarts", unexpected,
		edit{"lastsite.go", "if suspects != 0 {", "if false {"}),
	without("only most of their panel fences twins", "twins_lose_power_and_one_returns", unexpected,
		edit{"quorum/half.go", "h.Twins || h.Fenced", "h.Fenced"}),
	without("twins fear a fence by most of their panel", "twins_old_disk_opens_no_fence", unexpected,
		edit{"quorum/half.go", "return h.Panel&^answered != 0 &&", "return false &&"}),
}

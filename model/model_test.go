// Package model checks the Promela models of the voting rules with Spin.
// README.md says what they cover.
package model

import (
	"flag"
	"testing"
)

var large = flag.Bool("large", false, "also exhaust the large sizes, which takes an hour of CPU time and up to 12 GB a job")

// A size is one instance of a model, with what must be true of it.
type size struct {
	model, name string
	defines     string
	large       bool
	// needs maps the flag that removes a rule to the property that then fails.
	needs map[string]string
	// reaches lists goals that some run must attain, or the proof would be empty.
	reaches []string
}

const (
	oneLeader   = "oneLeaderPerTerm"
	nothingLost = "leaderHoldsCommitted"
	fenced      = "oldLeaderIsFenced"
	oneLog      = "commitsFormOneLog"
	noStaleRead = "lateReadIsRefused"
	bothOld     = "twoOldDisksAreRefused"
	proves      = "positionProvesAllBefore"

	ticks = " PROMISE=3 DRIFT=1"

	lastSite   = "SITES=1 WITNESSES=3 TERMS=2 WRITES=1 FROM=A+W1+W2+W3"
	twoToOne   = "SITES=2 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+W1 TO=A+W1"
	threeToOne = "SITES=3 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+W1 TO=A+B+W1 THEN=A+W1"
	twins      = "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+W1+W2+W3+LAST"
	repeats    = " REPEATED_VOTES"
	newEra     = " FORCED_RECOVERY HONEST_DISKS"
)

var sizes = []size{
	{
		model: "membership", name: "three_witnesses", defines: "SITES=2 WITNESSES=3 TERMS=2 CHANGES=1 WRITES=0",
		needs: map[string]string{
			"NO_PANEL_MAJORITY":  nothingLost,
			"NO_MARKER_IN_VOTE":  nothingLost,
			"NO_JOINT_CONSENSUS": nothingLost,
		},
		reaches: []string{"REPLACE_THE_PANEL"},
	},
	{
		model: "membership", name: "down_and_up", defines: "SITES=2 WITNESSES=2 TERMS=2 CHANGES=2 WRITES=0",
		needs:   map[string]string{"NO_ONE_CHANGE_AT_A_TIME": nothingLost, "NO_COMMIT_WITH_ENTRIES": oneLeader},
		reaches: []string{"SHRINK_TO_ONE_AND_REGROW", "INHERIT_A_CHANGE"},
	},
	{
		model: "membership", name: "three_terms", defines: "SITES=2 WITNESSES=1 TERMS=3 CHANGES=2 WRITES=0",
		needs: map[string]string{"NO_OWN_TERM_COMMIT": nothingLost},
	},
	{model: "membership", name: "with_a_write", defines: "SITES=2 WITNESSES=1 TERMS=2 CHANGES=2 WRITES=1"},
	{model: "membership", name: "three_sites", defines: "SITES=3 WITNESSES=1 TERMS=2 CHANGES=1 WRITES=0"},
	{model: "membership", name: "three_sites_two_changes", defines: "SITES=3 WITNESSES=1 TERMS=1 CHANGES=2 WRITES=0"},
	{
		model: "membership", name: "four_sites", defines: "SITES=4 WITNESSES=1 TERMS=1 CHANGES=1 WRITES=0",
		reaches: []string{"BREAK_A_TIE"},
	},
	{
		model: "membership", name: "twins", defines: "SITES=3 WITNESSES=2 TERMS=1 CHANGES=1 WRITES=0 REGIONS",
		needs:   map[string]string{"NO_SECOND_VOTE_FOR_THE_PANEL": bothOld},
		reaches: []string{"TWINS_GIVE_UP_A_VOTE"},
	},
	{model: "membership", name: "skipped_change", defines: "SITES=3 WITNESSES=1 TERMS=1 CHANGES=1 WRITES=0 SKIPS", needs: map[string]string{"NO_SITE_MARKER_IN_VOTE": nothingLost}},
	{model: "membership", name: "skipped_in_two_terms", defines: "SITES=3 WITNESSES=0 TERMS=2 CHANGES=1 WRITES=0 SKIPS", large: true},
	{model: "membership", name: "twins_three_witnesses", defines: "SITES=2 WITNESSES=3 TERMS=2 CHANGES=1 WRITES=0 REGIONS", large: true},
	{model: "membership", name: "twins_down_and_up", defines: "SITES=2 WITNESSES=2 TERMS=2 CHANGES=2 WRITES=0 REGIONS", large: true},
	{model: "membership", name: "twins_two_terms", defines: "SITES=3 WITNESSES=2 TERMS=2 CHANGES=1 WRITES=0 REGIONS", large: true},
	{model: "membership", name: "three_sites_down_and_up", defines: "SITES=3 WITNESSES=1 TERMS=2 CHANGES=2 WRITES=0", large: true},
	{model: "membership", name: "three_and_three", defines: "SITES=3 WITNESSES=3 TERMS=2 CHANGES=1 WRITES=0", large: true},
	{model: "membership", name: "four_sites_two_terms", defines: "SITES=4 WITNESSES=1 TERMS=2 CHANGES=1 WRITES=0", large: true},
	{model: "membership", name: "five_sites", defines: "SITES=5 WITNESSES=1 TERMS=1 CHANGES=1 WRITES=0", large: true},

	{
		model: "marks", name: "two_histories", defines: "LOGS=3 LENGTH=3 TERMS=2 LEADERS=3",
		needs: map[string]string{
			"NO_MARK_DRAWN":               proves,
			"NO_MARK_OF_THE_ENTRY_BEFORE": proves,
			"NO_MARKS_OF_THE_ENTRIES":     proves,
			"NO_MEMORY_LOST":              proves,
		},
		reaches: []string{"SHARE_A_TERM_AND_AN_INDEX"},
	},

	{
		model: "lease", name: "two_to_one", defines: "SITES=2 WITNESSES=1 TERMS=3 FROM=A+B+W1 TO=A+W1" + ticks,
		needs: map[string]string{
			"NO_SITE_PROMISE":       fenced,
			"NO_WITNESS_PROMISE":    fenced,
			"NO_START_PROMISE":      fenced,
			"NO_START_PROMISE_KEPT": fenced,
			"NO_DRIFT_ALLOWANCE":    fenced,
			"NO_COUNT_FROM_SENDING": fenced,
			"NO_LEASE_GIVEN_UP":     fenced,
			"NO_LIMIT_ON_NEWS":      fenced,

			"NO_LENGTH_IN_REPLY":             fenced,
			"NO_PROMISE_KEPT_AT_ITS_LONGEST": fenced,
			"NO_LONGEST_PROMISE_AT_START":    fenced,
			"NO_PROMISE_IN_VOTE":             fenced,
		},
		reaches: []string{"HAND_OVER", "LEASE_IN_THE_LAST_TERM_AND_STAGE"},
	},
	{
		model: "lease", name: "two_to_three", defines: "SITES=3 WITNESSES=0 TERMS=3 FROM=A+B TO=A+B+C" + ticks,
		needs: map[string]string{"NO_LEASE_UNDER_OLD_HALF": fenced, "NO_LEASE_UNDER_NEW_HALF": fenced},
	},
	{model: "lease", name: "three_to_two", defines: "SITES=3 WITNESSES=0 TERMS=3 FROM=A+B+C TO=A+B" + ticks},
	{model: "lease", name: "new_panel", defines: "SITES=2 WITNESSES=2 TERMS=2 FROM=A+B+W1 TO=A+B+W2 PROMISE=2 DRIFT=1"},
	{model: "lease", name: "three_to_two_with_a_witness", defines: "SITES=3 WITNESSES=1 TERMS=3 FROM=A+B+C+W1 TO=A+B+W1" + ticks, large: true},
	{model: "lease", name: "twins_are_labelled", defines: "SITES=2 WITNESSES=2 TERMS=2 FROM=A+B+W1+W2 TO=A+B+W1+W2+LAST PROMISE=2 DRIFT=1", large: true},
	{model: "lease", name: "twins_swap", defines: "SITES=3 WITNESSES=2 TERMS=2 FROM=A+B+W1+W2+LAST TO=A+C+W1+W2 PROMISE=2 DRIFT=1", large: true},
	{model: "lease", name: "finer_ticks", defines: "SITES=2 WITNESSES=1 TERMS=3 FROM=A+B+W1 TO=A+W1 PROMISE=6 DRIFT=2", large: true},

	{
		model: "fencing", name: "three_sites", defines: "SITES=3 WITNESSES=0 TERMS=3 WRITES=0 FROM=A+B+C",
		needs: map[string]string{
			"NO_DOUBT_IN_ELECTIONS":    oneLeader,
			"NO_DOUBT_IN_HANDOVER":     oneLeader,
			"NO_DOUBT_UNTIL_CAUGHT_UP": oneLeader,
			"NO_FRESH_TERM_IN_PREVOTE": oneLeader,
			"NO_WAIT_FOR_ECHO":         oneLog,
			"NO_ROUND_BEFORE_ECHO":     oneLog,
			"NO_DOUBT_IN_READS":        noStaleRead,
			"NO_ROUND_AFTER_ARRIVAL":   noStaleRead,
			"NO_DISK_IDS_IN_READS":     noStaleRead,
		},
		reaches: []string{"SUSPECT_IS_ELECTED", "HANDOVER_WINS"},
	},
	{
		// Tickets matter only where a quorum takes three hosts or more.
		model: "fencing", name: "five_sites", defines: "SITES=5 WITNESSES=0 TERMS=2 WRITES=0 FROM=A+B+C+D+E",
		needs: map[string]string{
			"NO_COUNT_OF_HEARTBEATS":         oneLog,
			"NO_COUNT_OF_VOTES":              oneLeader,
			"NO_COUNT_OF_LEADING":            oneLog,
			"NO_NONCE_IN_TICKET":             oneLog,
			"NO_FROZEN_TICKETS":              oneLog,
			"NO_RESIGNATION_BEFORE_STANDING": oneLog,
		},
		reaches: []string{"ECHO_VOIDS_A_TICKET"},
	},
	{
		model: "fencing", name: "five_sites_repeats", defines: "SITES=5 WITNESSES=0 TERMS=2 WRITES=0 FROM=A+B+C+D+E" + repeats,
		needs:   map[string]string{"NO_FRESH_COUNT_IN_REPEAT": oneLog},
		reaches: []string{"REPEATED_VOTE_WINS"},
	},
	{
		model: "fencing", name: "five_sites_three_terms", defines: "SITES=5 WITNESSES=0 TERMS=3 WRITES=0 FROM=A+B+C+D+E", large: true,
		needs: map[string]string{"NO_HANDOVER_TO_NEXT_TERM_ONLY": oneLog},
	},
	{model: "fencing", name: "four_sites", defines: "SITES=4 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+D+W1"},
	{
		model: "fencing", name: "three_witnesses", defines: "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+W1+W2+W3",
		needs: map[string]string{"NO_QUORUM_IN_READS": noStaleRead},
	},
	{model: "fencing", name: "last_site", defines: lastSite},
	{
		// A is a quorum by itself.
		model: "fencing", name: "two_to_one_without_witnesses", defines: "SITES=2 WITNESSES=0 TERMS=2 WRITES=0 FROM=A+B TO=A",
		needs: map[string]string{"NO_DOUBT_WHEN_ALL_ANSWER": noStaleRead},
	},
	{model: "fencing", name: "first_witness", defines: "SITES=1 WITNESSES=1 TERMS=2 WRITES=1 FROM=A TO=A+W1"},
	{
		model: "fencing", name: "two_to_one", defines: twoToOne,
		needs:   map[string]string{"NO_DOUBT_IN_OLD_HALF": oneLeader, "NO_OLD_HALF_IN_READS": noStaleRead},
		reaches: []string{"CHANGE_ENDS_IN_DOUBT"},
	},
	{
		model: "fencing", name: "one_to_two", defines: "SITES=2 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+W1 TO=A+B+W1",
		needs: map[string]string{"NO_DOUBT_IN_NEW_HALF": oneLeader},
	},
	{model: "fencing", name: "one_to_two_three_terms", defines: "SITES=2 WITNESSES=1 TERMS=3 WRITES=0 FROM=A+W1 TO=A+B+W1"},
	{
		model: "fencing", name: "era_after_the_last_site", defines: lastSite + newEra,
		needs: map[string]string{"NO_PANEL_IN_READS": noStaleRead},
	},
	{
		model: "fencing", name: "era_during_a_change", defines: twoToOne + newEra,
		needs: map[string]string{"NO_FENCE_IN_BOTH_HALVES": noStaleRead},
	},
	{
		model: "fencing", name: "era_and_an_old_disk", defines: lastSite + " FORCED_RECOVERY",
		needs: map[string]string{"NO_FEAR_OF_A_FENCE": noStaleRead},
	},
	{model: "fencing", name: "era_and_an_old_disk_during_a_change", defines: twoToOne + " FORCED_RECOVERY"},
	{
		model: "fencing", name: "twins", defines: twins + " FORCED_RECOVERY",
		needs: map[string]string{"NO_PANEL_IN_FENCE": noStaleRead},
	},
	{model: "fencing", name: "last_site_fenced_by_its_panel", defines: lastSite + "+LAST FORCED_RECOVERY"},
	largeFencing("twins_with_a_write", "SITES=2 WITNESSES=3 TERMS=2 WRITES=1 FROM=A+B+W1+W2+W3+LAST FORCED_RECOVERY"),
	largeFencing("twins_two_witnesses", "SITES=2 WITNESSES=2 TERMS=2 WRITES=1 FROM=A+B+W1+W2+LAST FORCED_RECOVERY"),
	largeFencing("twins_to_one", twins+" TO=A+W1+W2+W3+LAST FORCED_RECOVERY"),
	largeFencing("one_to_twins", "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+W1+W2+W3+LAST TO=A+B+W1+W2+W3+LAST FORCED_RECOVERY"),
	largeFencing("two_to_one_fenced_by_its_panel", "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+W1+W2+W3 TO=A+W1+W2+W3+LAST FORCED_RECOVERY"),
	largeFencing("one_fenced_by_its_panel_to_two", "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+W1+W2+W3+LAST TO=A+B+W1+W2+W3 FORCED_RECOVERY"),
	largeFencing("last_site_is_upgraded", "SITES=1 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+W1+W2+W3 TO=A+W1+W2+W3+LAST FORCED_RECOVERY"),
	largeFencing("twins_are_labelled", "SITES=2 WITNESSES=2 TERMS=2 WRITES=0 FROM=A+B+W1+W2 TO=A+B+W1+W2+LAST FORCED_RECOVERY"),
	largeFencing("twins_lose_a_witness", "SITES=2 WITNESSES=2 TERMS=2 WRITES=0 FROM=A+B+W1+W2+LAST TO=A+B+W1 FORCED_RECOVERY"),
	largeFencing("twins_swap", "SITES=3 WITNESSES=2 TERMS=2 WRITES=0 FROM=A+B+W1+W2+LAST TO=A+C+W1+W2"),
	{
		model: "fencing", name: "three_to_two", defines: "SITES=3 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+W1 TO=A+B+W1", large: true,
		needs: map[string]string{"NO_MEMBERSHIP_IN_ANSWER": noStaleRead},
	},
	largeFencing("three_sites_repeats", "SITES=3 WITNESSES=0 TERMS=3 WRITES=0 FROM=A+B+C"+repeats),
	largeFencing("four_sites_repeats", "SITES=4 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+D+W1"+repeats),
	largeFencing("three_witnesses_repeats", "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+W1+W2+W3"+repeats),
	largeFencing("five_sites_three_terms_repeats", "SITES=5 WITNESSES=0 TERMS=3 WRITES=0 FROM=A+B+C+D+E"+repeats),
	largeFencing("two_to_one_repeats", twoToOne+repeats),
	largeFencing("three_to_two_repeats", "SITES=3 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+W1 TO=A+B+W1"+repeats),
	largeFencing("two_to_three", "SITES=3 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+W1 TO=A+B+C+W1"),
	largeFencing("three_to_four", "SITES=4 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+W1 TO=A+B+C+D+W1"),
	largeFencing("four_to_three", "SITES=4 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+D+W1 TO=A+B+C+W1"),
	largeFencing("four_to_five", "SITES=5 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+D+W1 TO=A+B+C+D+E+W1"),
	largeFencing("five_to_four", "SITES=5 WITNESSES=1 TERMS=2 WRITES=0 FROM=A+B+C+D+E+W1 TO=A+B+C+D+W1"),
	largeFencing("three_to_two_to_one", threeToOne),
	largeFencing("era_during_two_changes", threeToOne+newEra),
	largeFencing("new_panel", "SITES=2 WITNESSES=2 TERMS=2 WRITES=0 FROM=A+B+W1 TO=A+B+W2"),
	largeFencing("two_sites_lose_a_witness", "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+W1+W2+W3 TO=A+B+W1+W2"),
	largeFencing("last_site_loses_a_witness", "SITES=1 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+W1+W2+W3 TO=A+W1+W2"),
	largeFencing("four_sites_three_witnesses", "SITES=4 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+C+D+W1+W2+W3"),
	largeFencing("three_to_two_three_witnesses", "SITES=3 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+C+W1+W2+W3 TO=A+B+W1+W2+W3"),
	largeFencing("two_to_three_three_witnesses", "SITES=3 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+W1+W2+W3 TO=A+B+C+W1+W2+W3"),
	largeFencing("two_to_one_three_witnesses", "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+B+W1+W2+W3 TO=A+W1+W2+W3"),
	largeFencing("one_to_two_three_witnesses", "SITES=2 WITNESSES=3 TERMS=2 WRITES=0 FROM=A+W1+W2+W3 TO=A+B+W1+W2+W3"),
	largeFencing("five_sites_with_a_write", "SITES=5 WITNESSES=0 TERMS=2 WRITES=1 FROM=A+B+C+D+E"),
	largeFencing("five_sites_unreduced", "SITES=5 WITNESSES=0 TERMS=2 WRITES=0 FROM=A+B+C+D+E UNREDUCED"),
	largeFencing("four_sites_three_terms", "SITES=4 WITNESSES=1 TERMS=3 WRITES=0 FROM=A+B+C+D+W1"),
	largeFencing("three_witnesses_three_terms", "SITES=2 WITNESSES=3 TERMS=3 WRITES=0 FROM=A+B+W1+W2+W3"),
	largeFencing("two_to_one_three_terms", "SITES=2 WITNESSES=1 TERMS=3 WRITES=0 FROM=A+B+W1 TO=A+W1"),
}

func largeFencing(name, defines string) size {
	return size{model: "fencing", name: name, defines: defines, large: true}
}

func TestRulesAreSafe(t *testing.T) {
	t.Parallel()
	for _, s := range sizes {
		if s.large && !*large {
			continue
		}
		t.Run(s.model+"/"+s.name, func(t *testing.T) {
			t.Parallel()
			effort := fullEffort
			if s.large {
				effort = largeEffort
			}
			r := search(t, s.model, s.defines, effort)
			if err := r.proof(); err != nil {
				t.Fatalf("%s: %v\n%s", s.defines, err, r.output)
			}
			t.Logf("%s %s: exhausted %s", s.model, s.defines, r.summary())
		})
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for _, s := range sizes {
		for removal, property := range s.needs {
			t.Run(s.model+"/"+removal, func(t *testing.T) { wantViolation(t, s.model, s.defines+" "+removal, property) })
		}
	}
	if *large { // this counterexample takes millions of states to find
		const defines = "SITES=3 WITNESSES=1 TERMS=3 WRITES=0 FROM=A+B+W1 TO=A+B+C+W1 VICTIM=2 HONEST_DISKS NO_OWN_COMMITS_ONLY"
		t.Run("fencing/NO_OWN_COMMITS_ONLY", func(t *testing.T) { wantViolationWith(t, largeEffort, "fencing", defines, noStaleRead) })
	}
}

func TestGoalsAreReached(t *testing.T) {
	t.Parallel()
	for _, s := range sizes {
		for _, goal := range s.reaches {
			t.Run(s.model+"/"+goal, func(t *testing.T) { wantViolation(t, s.model, s.defines+" GOAL="+goal, "goalNotReached") })
		}
	}
}

// This is a stated limit: if one host is the whole fence and goes back to a disk from before, nobody is left who has heard of the era.
func TestOldDiskCanBreakTheFenceOfAnEra(t *testing.T) {
	wantViolation(t, "fencing", lastSite+" FORCED_RECOVERY FENCE_OF_ONE", noStaleRead)
}

func TestSearchCutShortIsNoProof(t *testing.T) {
	t.Parallel()
	shallow, cramped := quickEffort, quickEffort
	shallow.maxDepth = 40
	cramped.maxDepth, cramped.hashBits, cramped.memoryMiB = 1000, 16, 4
	for _, e := range []effort{shallow, cramped} {
		if r := search(t, sizes[0].model, sizes[0].defines, e); r.violated() != "" || r.proof() == nil {
			t.Errorf("with %+v, want neither a violation nor a proof:\n%s", e, r.output)
		}
	}
}

func wantViolation(t *testing.T, model, defines, property string) {
	wantViolationWith(t, quickEffort, model, defines, property)
}

func wantViolationWith(t *testing.T, e effort, model, defines, property string) {
	t.Parallel()
	r := search(t, model, defines, e)
	if got := r.violated(); got != property {
		t.Fatalf("%s: the search found %q violated, want %q\n%s%s", defines, got, property, r.story, r.output)
	}
	t.Logf("%s fails after:\n%s", property, r.story)
}

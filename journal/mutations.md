# Can the checks fail?

A simulator that passes says little until it is seen to fail. So [`internal/lab/mutants`](../internal/lab/mutants/rules_test.go) takes each rule out of the
voting core, tells one story, and demands a named violation from the judge. A story's own expectation does not count, nor does a panic. The whole core must
pass the same story.

    go test ./internal/lab/mutants -v                       # each catch, in the judge's words
    go test ./internal/lab/mutants -v -run 'Missed/a_vote_needs_a_ticket' -tell     # with its trace

## How a rule is taken out

- Switches in the core would put a way to be unsafe into every server.
- One overlay and one compilation for each mutant would link the simulator some seventy times.
- **Chosen:** one overlay, in which each edited function starts with a copy of its body for each mutant, and a variable of the environment picks one. An edit is
  plain text, and edits may overlap. If its text no longer occurs exactly once, or does not compile, the test fails and says which.

## What it took to see a rule missed

The rules overlap, so a story must get past the others to reach the one it is about:

- A restarted site is a suspect, and suspicion refuses it before its marker or its promise matters. So the marker's story cuts a site off instead of killing it,
  and the stories of the start promise and of synced votes restart *several* hosts, which suspicion does not allow for.
- Probes tell a stale site what was released, and then it does not stand. Stories about stale candidates have to lose the probes.
- Heartbeats go to unseated witnesses too, and their replies told the zombie leader of the new term. It must be cut off from them as well.
- A leader elected without a released entry was not always caught: followers that know the entry to be committed ignore it, and nothing is overwritten.
  The judge now checks each winner's log at its election.

## Rules that another covers

For these three the test shows all of it: the story passes without the rule, and without its cover, and fails without both.

| rule | cover | why |
|---|---|---|
| A candidate syncs its own vote | suspicion | Losing that vote takes a restart, and is then one host on an old disk. The rule keeps that allowance free for a real one |
| Entries and the commit index are one write | suspicion | Likewise: a site two memberships behind has just restarted, and it and the silent are a quorum of the old set |
| A laggard is voted out | the grace of its stores | Writes are held back at 5 s. Its stores lag too, so it is dropped for a hole at 10 s, and the pause stays within promise 5 |

A leader's refusal to vote looks needless for its lease, since Raft steps down before it grants a vote. It is needed for the echo, and is caught there.

## Not shown

- **A removed leader steps down.** Taken out, no promise broke in `trap_leader_finishes_its_own_removal`: Raft counts no acknowledgement from a leader
  that is no voter. Only the story's own expectation notices.
- **The panel is never sent the log.** There is no message that could carry it. `trap_panel_is_never_sent_the_log` watches the links.
- **Holes never leave fewer than two voters; damping; placement; a growth is reported only once known.** No check of the judge's rests on these, so they have no mutants.
- **An append is only for the seated disk.** Raft ignores the reply of an id that it does not list. This is argued, and not run.

Some rows guard progress and not safety: those that expect "promise 5" or "progress".

Index: how it is tested | taking each rule out of the core, to see the checks fail

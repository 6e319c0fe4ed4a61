# A lasting refusal over old disks named no remedy

**How it showed.** In the check's story `old-two-sites`, with seed 90417, two of three voters went back to old disks just after the third was cut off. After the heal the cluster refused for good, and status said that all that was needed ran.

**Cause.** The two had gone on for a moment, so the third lacks committed entries, and the refusal is right. Nobody can tell whether those held a client's write. But status took its remedy from one log's words, and the intact log knew only that it had lost an election.

**Fix.** Each log says whether it is behind. If every voter's log runs, and even the longest is, status says so and names `holdout recover`. It does the same if only a gateway refuses the leader. The story, with that seed, then gave the new remedy.

**Tests.** `TestEveryLastingRefusalOverOldDisksNamesItsRemedy`; the story `third_voter_lacks_what_two_old_disks_lost`; and `third_voter_outlasts_two_old_disks`, in which the third has all, and comes back by itself.

**Cost.** None.

## The attempt to break it

An independent review read the rule by which status picks the best voter, and found no hole. It ran no new case.

Index: old disks | status named no way out when every voter lacked committed entries

# Stores that could not go back were taken for one history

`holdout recover` no longer does so unasked. **With `--from SITE` it is open.**

**How it showed.** An independent review planned a recovery from two stores of one site, in terms 2 and 5000, with 150 writes each. Neither could go back, and the plan put them together without a word.

**Cause.** Equal counts of writes were taken to mean that no write lies between two stores. If old disks had elected a leader, and only one store had followed it, the counts can be equal and the writes different. Those are then half applied.

**Fix.** Such stores are refused, with the reason. They are used only if the operator names their site, and the plan then says that they are taken on the operator's word.

**What is left.** That word can be wrong. A store keeps one position and no lineage, so the survey looks the same for healthy stores that stopped on either side of an election.
To refuse even by name would strand those, which may be the last copy. A store could prove its history if it kept the position of its last write. That changes its format, and was not built.

**Test.** `TestStoresOfTwoHistoriesThatCannotGoBack` in `maintenance` demands the refusal, which fails without the fix. Its second half is expected to fail. It tests the plan, on faked processes.

**Cost.** Healthy stores that are an election apart, and cannot go back, need `--from`.

# `--keep-postings 1m` deleted all but a minute, without asking

Index: backups | prune refuses a value below `--keep`, and asks before it keeps postings for less time

**Who found it.** An independent model testing exports suspected it, and another showed it on the real programs.

**How it showed.** The flag takes `d` and `y`, so `m` reads as months. `prune --keep 35d --keep-postings 1m` replaced a remembered 7y, and deleted the only copy of 100 payments that were two minutes old.

**Cause.** Nothing compared the value with `--keep`, or with the one that the repository remembers.

**Fix.** A value above 0 and below `--keep` is refused, even with `--yes`: postings stay as long as their snapshots anyway, so it can only be a mistake. Any value below the remembered one needs a typed `yes`, or `--yes`.
So does any value while the remembered one is damaged. We kept the unit `m`, since it is Go's and every other duration has it.

**Cost.** A script that shortens the value needs `--yes`. One that repeats the same value does not.

**Test.** `TestPruneKeepsPostingsForLessTimeOnlyIfThatIsConfirmed`.

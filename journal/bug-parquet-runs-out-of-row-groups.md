# A large Parquet export failed at its last step

**Who found it.** A model that checked the code's assumptions against its libraries.

**How it showed.** Joining part 32,768 failed, and did so again at each resumption. With groups of 200,000 rows, a file could hold at most 6.5 billion postings, of a retention of 25 billion.

**The cause.** parquet-go allows 32,767 row groups in a file, and the join copied each group of each part.

**The fix.** If the parts may have more groups than that, the join regroups their rows, in groups that are just large enough: 763,000 rows for 25 billion. Larger groups throughout would not have been enough, since every checkpoint ends a group.

**The test** is `TestParquetJoinsMorePartsThanAFileCanHaveRowGroups`. It joins 32,768 parts of one row. No export of billions of rows has been run.

**The cost.** Such a join decodes and encodes every row again. Smaller exports are joined as before.

Index: availability | a large export failed for good at its last step

# A log that started over without its store claimed entries that it never had

**Who found it.** An independent model testing backups.

**How it showed.** A log returned too late to catch up and started over, while its store was down. After 345 MB more it restarted. Its base went back over the entries that it had skipped, and it called its sound disk damaged when the store asked for them. The site returned all the same.

**Cause.** At its start a log reads only its oldest segment and the last 256 MiB, and headers cannot show a reset within one term. So the reset must lie in one of those. But a trim judged the segments before a reset by the new base, and the absent store's need, which was older, kept them although they had no entry to give.

**Fix.** Any trim takes the segments before the last reset. A restart finds that reset again. Marking resets in the headers would have needed a new format.

**Test.** `TestAReaderThatIsFarBehindDoesNotHideAReset`.

**Cost.** None. A log that an earlier release has left in this state still gives the false alarm, and never a wrong entry.

Index: availability | a log that started over without its store claimed entries that it never had

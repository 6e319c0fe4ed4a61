# The trail missed some changes of users, and some refusals

**Found by** an independent model testing the trail, before it was released.

| how it showed | cause | fix | test |
|---|---|---|---|
| An admin was added, the previous file was put back, and then the new one again. The trail's last word was that the admin had been removed | Processes agree on an entry by making its id from the change and the day. The second addition had the first one's id, and was merged with it | The id also has the number of times that the process has seen this change today, which its file keeps | `TestAChangeOfUsersIsRecordedEachTimeThatItComes` |
| One push added a user with 40 patterns and an admin, and removed a third. The trail named only the first | All changes shared one entry, which is cut at 1 KiB | They take as many entries as they need | `TestNoChangeOfUsersIsCutOffBehindOthers` |
| An entry point was retired 10 s after 250 refusals, and the trail had 100 | The count of the rest was held back until its minute ended, against the promise of 5 s | A count is held for 3 s, and the next refusal begins another. While nothing can be forwarded it still takes the minute, so that the backlog stays small | `TestRefusalsBeyondAHundredAMinuteAreCounted`, which had expected the minute's wait |

For the first we also thought of putting the previous entry's id into each new one. A process that had once missed a file would then have disagreed with the others for ever.

**Not mended.** A NOPERM that the leader decides is answered before its entry is synced, so killing the gateway at once lost five of five. That reply is delivered by a shard that serves many connections, and must not wait for a disk. No money moves by a refusal, and the manual now states this limit.

**Cost.** A flood of refusals makes up to 20 rows of counts a minute at each process, where it made one.

Index: security | entries were merged, cut off, or held back too long

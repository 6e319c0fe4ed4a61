# A rebuilt log left a gap that the other sites could have avoided

**How it showed.** The object store took no uploads for about 30 s. Clients wrote 14 MB meanwhile, with a `log_size` of 32 MiB, and one site came back on empty disks.
The archive then had a gap from the start of the outage until the next snapshot, in two rounds of two. Status reported it, but those moments could never be restored. When the site only restarted, there was no gap.

**Cause.** A rebuilt log begins at the leader's present position. A site that lacked the next entry was meant to leave it to the others for 18 s, but it counted from the entry's release. After a longer outage that time had already passed.
So it uploaded a segment that began after the hole. All sites go on from the newest segment, and nobody went back.

**Fix.** Such a site first writes a small probe, and then waits until the end of the archive has stood still for 23 s. Any error, and any new segment, starts that again. The time covers another site's request that hangs.
The probe is needed because a store that is full or read-only still answers listings.

We also considered having sites fill holes behind the newest segment. That would cover a site that comes back much later too. But it needs a second rule for who uploads, and a listing from the hole at every turn, so we did not build it.

**Cost.** When no site has the entries, the archive resumes, and status says "gap", 23 s later than before. Until then status shows the age of the newest restorable moment, as during the outage.

**Test.** `TestASiteWithAShortLogLeavesNoGapThatAnotherCanAvoid` has three kinds of outage. Each failed before the fix.

**A wrong guess.** We expected the rebuilt site to win about one race in five, but eight rounds on an idle cluster left no gap. There the whole backlog fits into one segment, which another site is already sending, so that covers the hole. It took a backlog of more than one segment.

Index: the operator's commands | after an outage of the object store, a rebuilt log skipped entries that the other sites still had

# Sites whose uploads failed slowly kept a sound site from being tried

**Who found it.** An independent model testing backups.

**How it showed.** S3 answered 503 to the uploads of three sites of four. `holdout backup` gave up without trying the fourth, although `--from` worked there.

**Cause.** A store repeats an upload for 60 s, and a snapshot gave up 90 s after its first pass if nothing was saved. The snapshot after a gap uses the same code, and begins each time with the same sites.

**Fix.** The first pass at each site starts the 90 s again. A longer limit would only have moved the fault to slower failures or more sites.

**Test.** `TestEverySiteIsTriedHoweverSlowlyTheOthersFail`, which also checks that a snapshot still ends if all sites fail.

**Cost.** If every site's uploads fail, the command takes about a minute longer for each further site before it gives up. It prints each failure as it happens.

Index: availability | sites whose uploads failed slowly kept a sound site from being tried

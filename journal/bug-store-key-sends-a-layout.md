# A store's key could send a layout, through a forced recovery

**How it showed.** [An independent review](stolen-keys.md) had one store answer `holdout recover` with a layout of its own making, while the recovery went on from the honest stores of another site.
The command handed that layout to every process, in the admin's name, and the plan did not mention it. It had dropped an entry point, and could as well have dropped sites or changed addresses.

**Cause.** A log on an empty disk knows only its cluster file, so a recovery from stores took the newest layout of any store.

**Fix.** Such a layout counts only if a second process has the very same, or the operator names that store's site with `--from`. Otherwise the command refuses, and shows the places that the store claims.
If another site is named, that store's layout is left out. The plan says whose layout it goes by.

A sibling: a gateway's count of changes went into the era unchecked, and a huge one gave a cluster file that could not be used. Such a count is ignored.

**Tests.** `TestAStoresKeyCannotSendALayoutThroughARecovery` and `TestAGatewaysCountOfChangesCannotSpoilTheClusterFile`. Both fail without the fix.

**Cost.** If the last log is lost, the cluster file is out of date, and one store alone has the newest layout, the command takes `--from`. Its survey has one more optional field, and needs no format.

**What is left.** Two stolen keys second each other. And a store's key can still offer its site's data as the furthest, which is what the table calls lying about data.

## The attempt to break it

An independent review read it for an honest last site that it might strand, and found none: with a single store and no gateway, the `--from` that the refusal names is taken, and nothing is refused if a log has the layout.
But if the lone store was at another site than the one to go on from, the refusal named only that store's site, which may have fewer writes or no whole copy. It now names the other too, as `TestAStoresKeyCannotSendALayoutThroughARecovery` demands.
A second review read that change, and found no fault: it alters only the words of a refusal.

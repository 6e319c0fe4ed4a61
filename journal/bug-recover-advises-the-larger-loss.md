# `holdout recover` advised the site that loses more

**Who found it.** An independent model that followed the commands' own advice after disasters.

**How it showed.** One of chi's two stores stopped, and 300 payments followed. Then ash's stores stopped, 20 more followed, and every log was lost. The command planned to go on from ash, and advised `--from chi` "to keep" the 20. That gave up all 320.

**Cause.** The advice went by the furthest store of a site, and the recovery by the last position that all its stores can reach. The furthest store has only its own parts of the later writes.

**Fix.** Both now share one test of whether the stores are level, and the advice goes by `wholeCopy.reach`. It costs nothing.

The same lines had a second fault. A copy of another history also has "writes that this gives up", even if it has far fewer in all. The command now gives both counts, and does not advise it.

**Tests.** `TestAnotherSiteIsAdvisedOnlyIfAllItsStoresComeFurther` and `TestAShorterHistoryIsToldOfButNotAdvised`.

Index: the operator's commands | `recover` advised a site "to keep" 20 payments, and that site gave up 320

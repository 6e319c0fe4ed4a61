# Balances were refused for an instant before the oldest kept posting

**Who found it.** An independent model testing the operator's tools.

**How it showed.** `holdout export balances --at` was refused once the last posting before that instant had lapsed, although all later ones were kept.

**Cause.** The export found its place in the feed by the posting before the instant. It also used that posting as proof that the instant was not before an upgrade.

**Fix.** Without such a posting, it reads on from the instant's own time. The feed answers TRIMMED if any posting since then has lapsed, and an instant before posting number 1 is still refused.

**Test.** `TestBalancesNeedOnlyThePostingsSinceTheirInstant`.

**Cost.** None.

Index: availability | balances were refused for an instant before the oldest kept posting

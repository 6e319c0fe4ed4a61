# A reconciliation passed pesos for dollars

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing backups.

**How it showed.** `₱12.50`, `￥12.50`, `₿12.50` and `€12.50 USD` each matched a payment of 12.50 USD.

**Cause.** Only 13 common signs were compared with the asset, and any other matched everything. A sign beside a code was dropped unread.

**Fix.** The rule is reversed: a sign matches an ISO 4217 asset only if it is known to be that currency's. The library has at most one narrow sign for each currency, so a short table adds others, such as `₨`. Wide and small forms count as the usual ones. The same rule judges a sign beside a code, and two signs for one asset.

**Test.** `TestASignMatchesOnlyItsOwnCurrencies` tries every currency sign of Unicode against USD.

**Cost.** A right sign that neither the library nor the table knows is reported as a difference.

Index: availability | a reconciliation passed pesos for dollars

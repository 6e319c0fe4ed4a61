# A new cluster's admin secret replaced that of an earlier one

**Who found it.** An independent model testing the operator's commands.

**How it showed.** A folder had only `private/admin.secret` of an earlier cluster, as when the authority's key is kept elsewhere. `holdout init` overwrote it, although it promises to overwrite nothing.

**Cause.** It checked for `keys` and `private/authority.pem`, but not for the secret, which it also writes.

**Fix.** It refuses if any of the three exists.

**Test.** `TestFoundingOverwritesNoSecretOfAnEarlierCluster`.

**Cost.** None.

Index: availability | a new cluster's admin secret replaced that of an earlier one

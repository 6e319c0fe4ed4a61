# `recover` went ahead beside a leader

**How it showed.** The operator's machine reached only one follower, which named the leader. `holdout recover` began an era there all the same.

**Cause.** It asked each log only whether it led itself.

**Fix.** A log's word that it follows a leader refuses the recovery too. That word lapses by itself.

**Tests.** `TestNoRecoveryIsForcedWhileOnlyAFollowerHearsALeader`.

**Cost.** None.

## The attempt to break it

An independent review read the change, and found nothing. It ran no variation.

Index: the operator's commands | `recover` went ahead in a healthy cluster

# The role payments can make money through an UNLIMITED account

**Open.** No fix has been tried.

**Who found it.** A model that [walked through the manual](operator-walk.md) as an operator.

**How it shows.** A user with that role paid 5,000 out of an UNLIMITED account. The text that said that the role cannot make money was changed, and the guard was not.

**Cause.** The guard looks at the command alone, and not at the payer's account. A role covers all accounts.

**What a fix would take.** Refusing such payments would break every application that tops up from an UNLIMITED account under this role. Rights for single accounts would be a new feature.

**Test.** `TestTheRolePaymentsCannotMakeMoney` is expected to fail.

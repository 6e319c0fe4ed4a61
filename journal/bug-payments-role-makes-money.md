# The role payments could make money through an UNLIMITED account

**Who found it.** A model that [walked through the manual](operator-walk.md) as an operator.

**How it showed.** A user with that role paid 5,000 out of an UNLIMITED account. At first the text that said that the role cannot make money was changed, and the guard was not.

**Cause.** The guard looked at the command alone, and not at the payer's account.

**Fix.** The leader asks `mayDebit` wherever it checks funds: for a leg, for a HOLD or an ADJUST upwards, and on the short path of a plain payment. The answer is NOPERM, and the id stays unspent, so a user with more rights can send the same command. A repeat of a decided id still gets its first answer.
A refund and a draw on a hold stay allowed, since what was paid in or set aside bounds them. So does a negative floor, which only another role can set.

**A wrong first plan.** Treating an UNLIMITED account as if its floor were 0 would refuse less. But beside refunds it makes money without end: pay 100 in, take the 100 out, and then refund the first payment.

**Cost.** An application that tops up under this role needs a floor on the source, as the changelog says. The guard needs format 7, before which no command carries its user's role.

**Tests.** `TestTheRolePaymentsCannotMakeMoney`, and `TestEveryDoor` on real processes.

Index: availability | the role payments could make money through an UNLIMITED account

# A MULTI ran although one of its commands got NOPERM

Index: commands and scripts | a NOPERM that only the leader can see undoes the transaction too

**Who found it.** An independent model testing connectors and roles. Release 1.3.0 has it too.

**How it showed.** A user with the role `payments` sent a top-up out of an UNLIMITED account, its fee and a SET in one MULTI. The top-up got NOPERM in EXEC's array, but the fee was charged and the key was set.

**Cause.** The gateway discards a MULTI for what a command itself shows. Whether an account is UNLIMITED, or whose a hold is, shows only at the leader, where a transaction took NOPERM for any other refusal.

**Fix.** The engine undoes a transaction if any command's reply is a NOPERM, by the code that undoes a RESEND. It goes by the reply, so a later rule of rights cannot be forgotten, and a script that fails with NOPERM counts too. A script that catches the error goes on, as it does outside a MULTI.
EXEC answers NOPERM with the command's number. EXECABORT would have hidden the reason, since no earlier reply has it. The trail finds the refused command by that number.

**Test.** `TestAMULTIInWhichACommandGetsNOPERMHasNoEffect`. Three tests had expected the NOPERM inside an array, and now expect it from EXEC.

**Cost.** None in speed or format. A client that looked for NOPERM in the array gets it as EXEC's error.

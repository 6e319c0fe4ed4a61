# After READONLY, five commands that are promised to be linearizable gave stale replies

**Who found it.** An independent model testing the clients' commands.

**How it showed.** On a healthy demo, one client's SET was acknowledged. Another client, which had sent READONLY, then missed that key in 20 of 20 tries each with GETEX, TOUCH, EXPIRETIME and PEXPIRETIME. SETRANGE with an empty value took the same path.

**Cause.** The gateway chose local reads by opcode. The parser turns these five into GET, EXISTS, TTL, PTTL and STRLEN.

**Fix.** The session goes by the name that the client sent, and its list is that of the manual. A later alias is linearizable unless somebody lists it. New opcodes were rejected, since they would help only from format 8.

**Cost.** After READONLY these five take as long as any ordinary read. Such a connection compares each command's name with up to nine others. Other connections cost the same.

**Test.** `TestOnlyLocalReadsTakeOneTripToTheNearestSite` now has the five, and fails without the fix.

Index: availability | after READONLY, GETEX, TOUCH, EXPIRETIME, PEXPIRETIME and an empty SETRANGE gave stale replies

# A lost POST with over 50 later legs of ALL could not be resent

Index: the last copy | amounts that do not fit the record of an id lie in a record beside it

**Who found it.** The journal admitted the bound, and an independent model showed it on real programs.

**How it showed.** A sweep of 60 tills moved 7,770, and a forced recovery lost it. Its receipt had no `all`, so RESEND refused it. Sent unchanged after `resume-expiry`, it moved 67,770.

**Cause.** A repeat must give the same receipt, and the record of an id has room for 50 amounts. Beyond that the receipt silently had none.

**Fix.** Further amounts lie in a record under the id's name, in the namespace of the refunds of format 8, which no later payment uses. It is forgotten with the id, and backups keep it. A POST of over 51 legs fetches that key with its others, so there is no second round.

| option | why it lost |
|---|---|
| Refuse such a POST | It breaks programs that follow the manual |
| Give the amounts only in the first receipt | A client whose first reply was lost would never learn them |
| Read them from the postings | A short POST in a large MULTI would fetch a large block, so repeats would need metering and a second round |

**Tests.** `TestEveryReceiptOfASweepTellsWhatEachALLMoved`, up to 10,000 legs, alone, in a MULTI and in a script. `TestTheReceiptOfAPOSTTellsWhatEachALLMoved` had asserted that the pair is missing.

**Cost.** No format, since the build of format 9 keeps and sweeps the record without reading it. One more key is fetched for each POST of over 51 legs. Such a sweep stores up to 9 bytes a leg.
A receipt of format 8 still has no `all`, since a gateway of release 1.3.0 would overwrite that pair when it answers a retry.

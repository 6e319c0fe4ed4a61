# A memo became a formula where cells are split at semicolons

**Who found it.** An independent model testing the operator's tools.

**How it showed.** The memo `x;=1+1;` was exported as it is. A reader that splits at semicolons, as Excel does where the decimal mark is a comma, got the cell `=1+1`.

**The cause.** Only a value's first character was checked.

**The fix.** In CSV, a value with the start of a formula after a semicolon, a tab or a line break is written in base 64, which readers of an export already have to decode. The differences of a reconciliation use the same function.
Quoting does not help, because for such a reader the quote stands in the middle of a cell. An apostrophe after each separator would have changed the value for programs that follow the manual.

**The test** is `TestNoSeparatorLaysBareAFormula`.

**The cost.** A harmless memo such as `tea; -10%` is not legible in the CSV file. Parquet and JSON lines are unchanged.

Index: availability | a memo became a formula in a spreadsheet that splits at semicolons
